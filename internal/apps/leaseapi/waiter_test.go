package leaseapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// mortal is a network, and its one listener, on which the first caller's machine can die.
type mortal struct {
	transport.Network
	net.Listener
	accepted, dead atomic.Bool
}

func (m *mortal) Listen(address string) (_ net.Listener, err error) {
	m.Listener, err = m.Network.Listen(address)
	return m, err
}

func (m *mortal) Accept() (net.Conn, error) {
	conn, err := m.Listener.Accept()
	if err != nil || m.accepted.Swap(true) {
		return conn, err
	}
	return mortalConn{conn, &m.dead}, nil
}

type mortalConn struct {
	net.Conn
	dead *atomic.Bool
}

func (mortalConn) Probe() {}

func (c mortalConn) Unanswered() (since time.Duration, open bool) {
	if c.dead.Load() {
		since = 5 * time.Second
	}
	return since, true
}

func TestAWaiterWhoseMachineHasDiedGetsNoLease(t *testing.T) {
	virtual.Test(t, testAWaiterWhoseMachineHasDiedGetsNoLease)
}

func testAWaiterWhoseMachineHasDiedGetsNoLease(t *testing.T) {
	cluster := coretest.Start(t)
	network := &mortal{Network: cluster.Network}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	receiver, startErr := tidewater.StartReceiver(ctx, cluster.ReceiverConfig("depot"), coretest.ReceiverOn(cluster.Network))
	n, err := node.New(node.Config{Credentials: cluster.Credentials(identity.Receiver, "front"), Network: network, Listen: "127.0.0.1:0"})
	if err := errors.Join(startErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close(); _ = receiver.Close() })
	s := New(Config{
		Credentials: cluster.File(identity.Client, "leases"), Cores: cluster.Addresses, Logger: slog.New(slog.DiscardHandler),
	})
	s.Mount(n, cluster.Network, nil)
	n.Serve()
	tasks.Go(func() { s.Run(ctx, receiver) })
	acquire := func(holder string, ttl time.Duration) error {
		line := transport.HTTPClientUntil(ctx, cluster.Credentials(identity.Client, holder), cluster.Network, identity.Receiver)
		request := &v1.AcquireRequest{Name: "dock", Holder: holder, Ttl: durationpb.New(ttl), Wait: durationpb.New(10 * time.Second)}
		_, err := tidewaterv1connect.NewLeaseServiceClient(line, "https://"+n.Address()).Acquire(ctx, connect.NewRequest(request))
		return err
	}
	held := `{"lease":"acquire","name":"dock","holder":"ada","ttl_ms":8000}`
	if _, err := cluster.Client().SubmitKeyed(ctx, "tidewater/lease/dock", []byte(held)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(3 * time.Second)
	tasks.Go(func() { _ = acquire("bob", time.Hour) })
	time.Sleep(time.Second)
	network.dead.Store(true)
	if err := acquire("carl", time.Hour); err != nil {
		t.Errorf("the next in line got %v", err)
	}
}
