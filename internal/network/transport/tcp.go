package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
)

// keepAlive finds a peer that vanished from an idle connection. The protocols
// notice silence much sooner; this only frees what they no longer watch.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 5 * time.Second, Count: 3}

// TCP is the real Network. It asks for BBR on every socket, and keeps little
// unsent data in the kernel, so that a backlog shows in the send queue.
type TCP struct{}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := DialAsking(ctx, net.Dialer{Control: tune, KeepAliveConfig: keepAlive}, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return newSocket(c)
}

// Listen implements Network. Accepted sockets inherit the listener's options.
func (TCP) Listen(addr string) (net.Listener, error) {
	lc := net.ListenConfig{Control: tuneListener, KeepAliveConfig: keepAlive}
	lc.SetMultipathTCP(false) // it would ignore some of the options
	l, err := lc.Listen(context.Background(), "tcp", addr)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("another program already listens on %s; stop it or choose another address: %w", addr, syscall.EADDRINUSE)
	}
	if err != nil {
		return nil, err
	}
	return socketListener{l.(*net.TCPListener)}, nil
}

type socketListener struct{ *net.TCPListener }

// Close frees the port at once. Closing the descriptor alone would not, while the
// program starts another: the child holds a copy of it until it has been loaded.
func (l socketListener) Close() error {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(stopListening) // fails only if closed already
	}
	return l.TCPListener.Close()
}

func (l socketListener) Accept() (net.Conn, error) {
	c, err := l.TCPListener.Accept()
	if err != nil {
		return nil, err
	}
	return newSocket(c)
}

func tune(_, _ string, raw syscall.RawConn) error { return raw.Control(tuneSocket) }

// tuneListener gives up on a peer that takes no data as soon as on an idle one
// that answers no probe. A node does not watch its clients, and TCP alone would
// keep a vanished one's place for up to 20 minutes. Whoever dials watches for
// itself, and may be pushed back on for longer than this.
func tuneListener(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		tuneSocket(fd)
		giveUpAfter(fd, silenceLimit)
	})
}
