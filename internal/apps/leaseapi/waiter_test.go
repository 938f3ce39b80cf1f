package leaseapi

import (
	"context"
	"errors"
	"fmt"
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
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/lease"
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

// client has a connection of its own.
func (s *served) client(ctx context.Context, name string) tidewaterv1connect.LeaseServiceClient {
	line := transport.HTTPClientUntil(ctx, s.cluster.Credentials(identity.Client, name), s.cluster.Network, identity.Receiver)
	return tidewaterv1connect.NewLeaseServiceClient(line, "https://"+s.address)
}

// acquire waits 10 s for the name "dock".
func (s *served) acquire(ctx context.Context, holder, id string) (*connect.Response[v1.AcquireResponse], error) {
	request := &v1.AcquireRequest{Name: "dock", Holder: holder, Id: id, Ttl: durationpb.New(time.Hour), Wait: durationpb.New(10 * time.Second)}
	return s.client(ctx, holder).Acquire(ctx, connect.NewRequest(request))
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

// Bob's connection goes on answering, as one from a forwarder does. He renews the lease only if he lives.
func TestAWaiterKeepsItsLeaseOnlyByACallOfItsOwn(t *testing.T) {
	for _, lives := range []bool{false, true} {
		t.Run(fmt.Sprint("lives: ", lives), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) { testAWaiterKeepsItsLeaseOnlyByACallOfItsOwn(t, lives) })
		})
	}
}

func testAWaiterKeepsItsLeaseOnlyByACallOfItsOwn(t *testing.T, lives bool) {
	s := serve(t)
	s.holdFor8s(t)
	var carl error
	var waiting sync.WaitGroup
	waiting.Go(func() {
		time.Sleep(2 * time.Second)
		_, carl = s.acquire(t.Context(), "carl", "")
	})
	asked := time.Now()
	bob, err := s.acquire(t.Context(), "bob", "")
	if err != nil {
		t.Fatal(err)
	}
	if safe := asked.Add(bob.Msg.GetSafeFor().AsDuration()); safe.After(bob.Msg.GetLease().GetExpires().AsTime()) {
		t.Errorf("bob may work until %v: %v", safe, bob.Msg)
	}
	if lives {
		time.Sleep(3 * time.Second)
		renewal := &v1.RenewRequest{Name: "dock", Token: bob.Msg.GetLease().GetToken(), Ttl: durationpb.New(time.Hour)}
		if _, err := s.client(t.Context(), "bob").Renew(t.Context(), connect.NewRequest(renewal)); err != nil {
			t.Error("bob renews:", err)
		}
	}
	if waiting.Wait(); lives && connect.CodeOf(carl) != connect.CodeAlreadyExists || !lives && carl != nil {
		t.Errorf("behind a waiter who lives (%v), the next gets %v", lives, carl)
	}
}

func TestAShortWaitGetsItsWholeTimeToLive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := serve(t)
		s.holdFor8s(t)
		time.Sleep(4 * time.Second)
		if bob, err := s.acquire(t.Context(), "bob", ""); err != nil || bob.Msg.GetSafeFor().AsDuration() < lease.SafeFor(time.Hour) {
			t.Errorf("got %v, %v", bob, err)
		}
	})
}

func TestDeadWaitersBehindAForwarderCostOneTurnInAll(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		s := serve(t)
		s.holdFor8s(t)
		freed := time.Now().Add(5 * time.Second)
		for _, dead := range []string{"bob", "carl"} {
			s.tasks.Go(func() { _, _ = s.acquire(t.Context(), dead, "") })
			time.Sleep(time.Second / 2)
		}
		request := &v1.AcquireRequest{Name: "dock", Holder: "dora", Ttl: durationpb.New(time.Hour), Wait: durationpb.New(time.Minute)}
		if _, err := s.client(t.Context(), "dora").Acquire(t.Context(), connect.NewRequest(request)); err != nil {
			t.Fatal(err)
		}
		if delay := time.Since(freed); delay > 3*time.Second {
			failure = fmt.Errorf("two of them cost %v", delay)
		}
	})
	knownbug.Always(t, "Each dead waiter behind a forwarder delays a lease by 4 s", "two of them cost <=9s", failure)
}
