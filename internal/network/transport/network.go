// Package transport carries frames between nodes over mutual TLS.
//
// A Network yields plain connections. A wire sits between such a connection and
// TLS and turns many records into one system call. A Conn sits above TLS, and
// adds frames and a send queue that never blocks its caller. A Parcel is
// encrypted once for many Conns.
//
// The reasons are in journal/decisions: 0031.
package transport

import (
	"context"
	"net"
)

// Network makes the plain connections below TLS. The lab replaces it to put
// links under set conditions.
type Network interface {
	// Dial connects to a host:port. It looks the name up on every call.
	Dial(ctx context.Context, addr string) (net.Conn, error)
	// Listen accepts connections on a host:port.
	Listen(addr string) (net.Listener, error)
}
