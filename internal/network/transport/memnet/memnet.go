// Package memnet is a TCP network in memory, for tests in virtual time. Under testing/synctest the clock moves only
// while every goroutine waits for another or for the clock, so it stands still for one that waits for a real socket.
//
// The network keeps what nodes rely on in TCP: addresses that are taken or refuse, a short and uneven delay, writers
// that are pushed back on, and deadlines. It is one machine, and it looks up no names.
package memnet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// firstPort is the first that is given out to a caller who leaves the choice, as on Linux.
const firstPort = 32768

var loopback = netip.MustParseAddr("127.0.0.1")

// Network implements transport.Network. The zero value is ready, and belongs to the bubble that first uses it.
type Network struct {
	// Seed decides the delays. Each direction of a connection draws its own, so traffic on one changes no other's.
	Seed uint64

	mu        sync.Mutex // guards all below
	listeners map[netip.AddrPort]*listener
	conns     map[*conn]struct{}
	ports     int    // how many were given out
	streams   uint64 // of random numbers, likewise
	closed    bool
}

// Listen accepts connections on an IP address and a port. No address is all of them, and port 0 is a new one.
func (n *Network) Listen(address string) (net.Listener, error) {
	at, err := parse(address)
	if err != nil {
		return nil, failed("listen", nil, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return nil, failed("listen", nil, net.ErrClosed)
	}
	if at.Port() == 0 {
		at = netip.AddrPortFrom(at.Addr(), n.newPort())
	}
	for taken := range n.listeners {
		if covers(taken, at) || covers(at, taken) {
			return nil, failed("listen", net.TCPAddrFromAddrPort(at), syscall.EADDRINUSE)
		}
	}
	if n.listeners == nil {
		n.listeners, n.conns = map[netip.AddrPort]*listener{}, map[*conn]struct{}{}
	}
	l := &listener{network: n, at: at, changed: sync.NewCond(&n.mu)}
	n.listeners[at] = l
	return l, nil
}

// Dial connects to a listener, which need not have accepted yet. It takes a round trip, even if it is refused.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	to, err := parse(address)
	if err != nil {
		return nil, failed("dial", nil, err)
	}
	remote := net.TCPAddrFromAddrPort(to)
	there, back := n.newStreams()
	select {
	case <-time.After(delay(there) + delay(back)):
	case <-ctx.Done():
		return nil, failed("dial", remote, ctx.Err())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for at, l := range n.listeners {
		if covers(at, to) {
			local := net.TCPAddrFromAddrPort(netip.AddrPortFrom(loopback, n.newPort()))
			up, down := newPipe(there), newPipe(back)
			near := &conn{network: n, in: down, out: up, local: local, remote: remote}
			far := &conn{network: n, in: up, out: down, local: remote, remote: local}
			n.conns[near], n.conns[far] = struct{}{}, struct{}{}
			l.backlog = append(l.backlog, far)
			l.changed.Signal()
			return near, nil
		}
	}
	return nil, failed("dial", remote, syscall.ECONNREFUSED)
}

// Close closes every listener and connection for good, so that whoever waits on one returns.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	for _, l := range n.listeners {
		l.close()
	}
	for c := range n.conns {
		c.close()
	}
}

func (n *Network) newStreams() (there, back *rand.Rand) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.streams += 2
	return rand.New(rand.NewPCG(n.Seed, n.streams-1)), rand.New(rand.NewPCG(n.Seed, n.streams))
}

func (n *Network) newPort() uint16 {
	port := firstPort + n.ports%(1<<16-firstPort)
	n.ports++
	return uint16(port)
}

func parse(address string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	if host == "" {
		host = "::"
	}
	_, err = netip.ParseAddr(host)
	if err != nil {
		return netip.AddrPort{}, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	return netip.ParseAddrPort(net.JoinHostPort(host, port))
}

// covers reports whether a listener at one address gets the calls to another.
func covers(at, to netip.AddrPort) bool {
	return at == to || (at.Addr().IsUnspecified() && at.Port() == to.Port())
}

func failed(op string, address net.Addr, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Addr: address, Err: err}
}

// listener is guarded by its network's mutex.
type listener struct {
	network *Network
	at      netip.AddrPort
	changed *sync.Cond
	backlog []*conn
	closed  bool
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, failed("accept", l.Addr(), net.ErrClosed)
		}
		l.changed.Wait()
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.closed {
		return failed("close", l.Addr(), net.ErrClosed)
	}
	l.close()
	return nil
}

func (l *listener) close() {
	delete(l.network.listeners, l.at)
	for _, c := range l.backlog {
		c.close()
	}
	l.backlog, l.closed = nil, true
	l.changed.Broadcast()
}
