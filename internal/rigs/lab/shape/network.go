package shape

import (
	"context"
	"net"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/transport"
)

// Network returns the network as the endpoint id sees it. Whatever connects to
// one of its listeners must do so through a Network too.
func (t *Table) Network(id ID) transport.Network {
	return &network{table: t, id: id, under: transport.TCP{}}
}

type network struct {
	table *Table
	id    ID
	under transport.Network
}

// Dial takes a round trip, and hangs while either direction is cut or the other end cannot be dialed.
func (n *network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	raw, err := n.under.Dial(ctx, addr)
	if err != nil {
		// Nobody says who refused, so the news takes the longest way.
		_ = wake.After(ctx, n.longestRoundTrip())
		return nil, err
	}
	c := newConn(n, raw)
	if err := c.connect(ctx); err != nil {
		_ = raw.Close()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: raw.RemoteAddr(), Err: err}
	}
	return c, nil
}

func (c *conn) connect(ctx context.Context) error {
	stop := context.AfterFunc(ctx, func() { _ = c.Conn.Close() })
	err := c.readGreeting()
	if !stop() {
		return ctx.Err()
	}
	if err == nil {
		err = c.getThrough(ctx)
	}
	if err != nil {
		return err
	}
	c.greet = func() error { return nil }
	return c.sendGreeting()
}

// getThrough waits as long as TCP's handshake would take.
func (c *conn) getThrough(ctx context.Context) error {
	for c.out.cut() || c.in.cut() || c.network.table.endpoints[c.out.to].undialable.Load() {
		if err := wake.After(ctx, dialRetry); err != nil {
			return err
		}
	}
	return wake.After(ctx, 2*c.out.delay()+c.out.jitter()+c.in.jitter())
}

func (n *network) longestRoundTrip() time.Duration {
	self := &n.table.endpoints[n.id]
	var rtt int64
	for region := range n.table.header.regions {
		rtt = max(rtt, n.table.link(self.region, region).rtt.Load())
	}
	return time.Duration(rtt + 2*self.delay.Load())
}

// Listen implements transport.Network.
func (n *network) Listen(addr string) (net.Listener, error) {
	l, err := n.under.Listen(addr)
	if err != nil {
		return nil, err
	}
	return &listener{Listener: l, network: n}, nil
}

type listener struct {
	net.Listener
	network *network
}

// Accept does not wait for the peer: the first Read or Write greets it.
func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(l.network, raw), nil
}
