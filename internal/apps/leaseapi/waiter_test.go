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

// served is a lease service. Its tasks end with the test.
type served struct {
	*Server
	cluster *coretest.Cluster
	network *mortal
	address string
	tasks   sync.WaitGroup
}

func serve(t *testing.T) *served {
	cluster := coretest.Start(t)
	s := &served{cluster: cluster, network: &mortal{Network: cluster.Network}}
	receiver, startErr := tidewater.StartReceiver(t.Context(), cluster.ReceiverConfig("depot"), coretest.ReceiverOn(cluster.Network))
	n, err := node.New(node.Config{Credentials: cluster.Credentials(identity.Receiver, "front"), Network: s.network, Listen: "127.0.0.1:0"})
	if err := errors.Join(startErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.tasks.Wait(); n.Close(); _ = receiver.Close() })
	s.Server = New(Config{
		Credentials: cluster.File(identity.Client, "leases"), Cores: cluster.Addresses, Network: cluster.Network,
		Logger: slog.New(slog.DiscardHandler),
	})
	s.Mount(n)
	n.Serve()
	s.address = n.Address()
	s.tasks.Go(func() { s.Run(t.Context(), receiver) })
	return s
}

// acquire waits 10 s for the name "dock", on a connection of its own.
func (s *served) acquire(ctx context.Context, holder, id string) (*connect.Response[v1.AcquireResponse], error) {
	line := transport.HTTPClientUntil(ctx, s.cluster.Credentials(identity.Client, holder), s.cluster.Network, identity.Receiver)
	request := &v1.AcquireRequest{Name: "dock", Holder: holder, Id: id, Ttl: durationpb.New(time.Hour), Wait: durationpb.New(10 * time.Second)}
	return tidewaterv1connect.NewLeaseServiceClient(line, "https://"+s.address).Acquire(ctx, connect.NewRequest(request))
}

// holdFor8s has ada take the name "dock", and returns 3 s later.
func (s *served) holdFor8s(t *testing.T) {
	held := `{"lease":"acquire","name":"dock","holder":"ada","ttl_ms":8000}`
	if _, err := s.cluster.Client().SubmitKeyed(t.Context(), "tidewater/lease/dock", []byte(held)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(3 * time.Second)
}

func TestAWaiterWhoseMachineHasDiedGetsNoLease(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := serve(t)
		s.holdFor8s(t)
		s.tasks.Go(func() { _, _ = s.acquire(t.Context(), "bob", "") })
		time.Sleep(time.Second)
		s.network.dead.Store(true)
		if _, err := s.acquire(t.Context(), "carl", ""); err != nil {
			t.Errorf("the next in line got %v", err)
		}
	})
}

// The service ends all calls as it does in an outage, and the second waiter is the quicker to ask again.
func TestACallThatTheServiceEndsKeepsItsPlace(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := serve(t)
		s.holdFor8s(t)
		began := time.Now()
		var granted [2]bool
		var waiters sync.WaitGroup
		for place, holder := range []string{"bob", "carl"} {
			waiters.Go(func() {
				if _, err := s.acquire(t.Context(), holder, holder); connect.CodeOf(err) != connect.CodeUnavailable {
					t.Errorf("the first call of %s ends with %v", holder, err)
				}
				time.Sleep(time.Until(began.Add(time.Duration(6-place) * time.Second)))
				_, err := s.acquire(t.Context(), holder, holder)
				granted[place] = err == nil
			})
			time.Sleep(time.Second)
		}
		s.begin(nil, errors.New("the receiver is cut off"))
		if waiters.Wait(); granted != [2]bool{true, false} {
			t.Errorf("of the first and the second waiter, these are granted: %v", granted)
		}
	})
}
