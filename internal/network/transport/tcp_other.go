//go:build !linux

package transport

import (
	"net"
	"time"
)

func newSocket(c net.Conn) (net.Conn, error) { return c, nil }

func tuneSocket(uintptr) {}

func stopListening(uintptr) {}

func giveUpAfter(uintptr, time.Duration) {}

// BBR reports whether the system grants BBR to this process's sockets.
func BBR() bool { return false }
