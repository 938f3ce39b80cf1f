package core_test

import (
	"context"
	"iter"
	"net"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// deafNetwork breaks each connection that reads anything while deaf is set.
type deafNetwork struct {
	transport.Network
	deaf *atomic.Bool
}

func (n deafNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return deafConn{conn, n.deaf}, nil
}

func (n deafNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return deafListener{listener, n.deaf}, err
}

type deafListener struct {
	net.Listener
	deaf *atomic.Bool
}

func (l deafListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return deafConn{conn, l.deaf}, nil
}

type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.deaf.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

// The reader has had the lost command, and lacks only the blocks without commands that were lost after it.
func TestAReaderGoesOnFromTheEndOfALoss(t *testing.T) {
	virtual.Test(t, testAReaderGoesOnFromTheEndOfALoss)
}

func testAReaderGoesOnFromTheEndOfALoss(t *testing.T) {
	c := newCluster(t, 1)
	client, network := c.dial(), deafNetwork{Network: c.net, deaf: new(atomic.Bool)}
	depot, err := tidewater.StartReceiver(c.ctx, tidewater.ReceiverConfig{
		Credentials: c.authority.File(identity.Receiver, "depot"), Seeds: c.addresses, Listen: "127.0.0.1:0",
	}, coretest.ReceiverOn(network))
	c.must(err)
	defer func() { c.must(depot.Close()) }()
	next, stop := iter.Pull2(depot.Subscribe(c.ctx, tidewater.From(1)))
	defer stop()
	expect := func(index uint64) {
		if command, err, _ := next(); err != nil || command.Index != index {
			t.Fatalf("got index %d and the error %v, want %d", command.Index, err, index)
		}
	}
	name, from := c.logEnd()
	c.submit(client, 1, 77)
	expect(1)
	network.deaf.Store(true)
	_, to := c.logEnd()
	c.submit(client, 1, 77)
	c.logEnd()
	c.restartAll()
	for at := from; at < to; at++ {
		c.disks[0].Spoil(dataDir+"/"+name, at)
	}
	network.deaf.Store(false)
	expect(2)
}
