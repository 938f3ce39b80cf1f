package receiver_test

import (
	"context"
	"net"
	"sync/atomic"

	"tidewater.example/tidewater/internal/network/transport"
)

// wall is the network of a depot behind NAT and a firewall, which drops what it does not allow.
type wall struct {
	transport.Network
	// routes has, for each address that may be dialed, where the call ends up.
	routes map[string]string
	// moves counts the changes of the public address.
	moves atomic.Int32
	// shut drops every call while it is set.
	shut atomic.Bool
}

func wallAround(network transport.Network, allowed ...string) *wall {
	w := &wall{Network: network, routes: map[string]string{}}
	for _, address := range allowed {
		w.routes[address] = address
	}
	return w
}

func (w *wall) Dial(ctx context.Context, address string) (net.Conn, error) {
	if w.routes[address] == "" || w.shut.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := w.Network.Dial(ctx, w.routes[address])
	if err != nil {
		return nil, err
	}
	return &flow{Conn: conn, wall: w, moves: w.moves.Load()}, nil
}

// flow is a connection that dies without a word when the address changes.
type flow struct {
	net.Conn
	wall  *wall
	moves int32
}

func (f *flow) dead() bool { return f.moves != f.wall.moves.Load() }

func (f *flow) Write(p []byte) (int, error) {
	if f.dead() {
		return len(p), nil
	}
	return f.Conn.Write(p)
}

func (f *flow) Read(p []byte) (int, error) {
	for {
		n, err := f.Conn.Read(p)
		if err != nil || !f.dead() {
			return n, err
		}
	}
}
