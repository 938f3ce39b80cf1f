package tidewater_test

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// theft is a cluster, and a thief who runs a core of its own with earlier credentials. It is also the
// network of a caller who has both addresses, and is nearer to the thief.
type theft struct {
	transport.Network
	t             *testing.T
	honest, thief *coretest.Cluster
	addresses     []string
	// revoked says that the honest core knows, and is in reach.
	revoked atomic.Bool
	// taken, unless nil, is a further address that leads to the thief.
	taken atomic.Pointer[string]
}

func newTheft(t *testing.T) *theft {
	thief := coretest.Start(t)
	inventor := thief.Client()
	for range invented {
		if _, err := inventor.Submit(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(2 * time.Second) // An archive gets blocks only once they are in the log.
	honest := thief.StartAnother()
	return &theft{Network: thief.Network, t: t, honest: honest, thief: thief, addresses: append(thief.Addresses, honest.Addresses...)}
}

func (s *theft) Dial(ctx context.Context, address string) (net.Conn, error) {
	if taken := s.taken.Load(); taken != nil && address == *taken {
		address = s.thief.Addresses[0]
	}
	if address != s.honest.Addresses[0] {
		return s.Network.Dial(ctx, address)
	}
	if !s.revoked.Load() {
		return nil, errors.New("no route")
	}
	conn, err := s.Network.Dial(ctx, address)
	return farConn{conn}, err
}

type farConn struct{ net.Conn }

func (c farConn) Read(p []byte) (int, error) {
	defer time.Sleep(20 * time.Millisecond)
	return c.Conn.Read(p)
}

func revoke(t *testing.T, at *coretest.Cluster, name string, upTo time.Time) {
	t.Helper()
	pem, err := at.Revoke(name, upTo)
	operator := admin.Client{Credentials: at.Credentials(identity.Operator, "operator"), Network: at.Network}
	if err := errors.Join(err, operator.Revoke(t.Context(), at.Addresses, pem)[0].Err); err != nil {
		t.Fatal(err)
	}
}

// A call returns an index that its node has given it, if it gets one.
type call = func(context.Context) (uint64, error)

func (s *theft) client() *tidewater.Client {
	client, err := tidewater.Dial(s.t.Context(), s.honest.File(identity.Client, "app"), s.addresses, coretest.ClientOn(s))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(client.Close)
	return client
}

func (s *theft) subscriber() *tidewater.Subscriber {
	config := tidewater.SubscriberConfig{Credentials: s.honest.File(identity.Client, "app"), Addresses: s.addresses}
	subscriber, err := tidewater.NewSubscriber(config, coretest.SubscriberOn(s))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = subscriber.Close() })
	return subscriber
}

// invented is an index that only the thief's log has.
const invented = 5

func readInvented(ctx context.Context, r tidewater.Reader) (tidewater.Position, error) {
	for command, err := range r.Subscribe(ctx, tidewater.From(invented)) {
		return command.Next(), err
	}
	return tidewater.Position{}, io.EOF
}

func indexOf(read func(context.Context) (tidewater.Position, error)) call {
	return func(ctx context.Context) (uint64, error) {
		next, err := read(ctx)
		return next.Index, err
	}
}

var kindsOfCaller = map[string]func(*theft) call{
	"submit": func(s *theft) call {
		client := s.client()
		return func(ctx context.Context) (uint64, error) { return client.Submit(ctx, nil) }
	},
	"a client's read index":     func(s *theft) call { return indexOf(s.client().ReadIndex) },
	"a subscriber's read index": func(s *theft) call { return indexOf(s.subscriber().ReadIndex) },
	"subscribe": func(s *theft) call {
		reader := s.subscriber().Reader
		return indexOf(func(ctx context.Context) (tidewater.Position, error) { return readInvented(ctx, reader) })
	},
	"publish": func(s *theft) call {
		client := s.client()
		next, _ := readInvented(s.t.Context(), s.thief.Subscriber().Reader)
		return func(ctx context.Context) (uint64, error) {
			var snapshot tidewater.Snapshot
			var err error
			for tries := 0; tries < 20 && snapshot.Index == 0; tries++ { // each begins at a random core
				snapshot, err = client.PublishSnapshotFor(ctx, "app", next, strings.NewReader("state"))
			}
			return snapshot.Index, err
		}
	},
	"the archive's writer, as any command": func(s *theft) call {
		credentials := s.honest.Credentials(identity.Operator, "operator")
		revocation.Follow(s.t.Context(), credentials, s, s.addresses)
		cores := remote.New(s.t.Context(), credentials, s, s.addresses)
		return func(ctx context.Context) (uint64, error) {
			head, err := cores.Head(ctx, false)
			return head.Last.NextIndex(), err
		}
	},
}

func TestNoKindOfCallerBelievesARevokedCore(t *testing.T) {
	for kind, begin := range kindsOfCaller {
		for _, age := range []string{"old", "new"} {
			t.Run(kind+"/"+age, func(t *testing.T) {
				virtual.Test(t, func(t *testing.T) { testACallerOfARevokedCore(t, begin, age == "old") })
			})
		}
	}
}

func testACallerOfARevokedCore(t *testing.T, begin func(*theft) call, beginsBefore bool) {
	stolen, s := time.Now(), newTheft(t)
	var ask call
	expectBelief := func(want bool) {
		t.Helper()
		if ask == nil {
			ask = begin(s)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if index, err := ask(ctx); (err == nil && index >= invented) != want {
			t.Fatalf("got index %d and %v, and the thief is to be believed: %v", index, err, want)
		}
	}
	if beginsBefore {
		expectBelief(true)
	}
	revoke(t, s.honest, "core-1", stolen)
	s.revoked.Store(true)
	if beginsBefore {
		time.Sleep(revocation.AskEvery + time.Second)
	}
	expectBelief(false)
}

func TestASubscriberWithADeadStandbyAsksTheCoresForRevocations(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		stolen, s := time.Now(), newTheft(t)
		receiver, err := tidewater.StartReceiver(t.Context(), s.honest.ReceiverConfig("depot"), coretest.ReceiverOn(s.Network))
		_, submitErr := s.honest.Client().Submit(t.Context(), nil)
		if err := errors.Join(err, submitErr); err != nil {
			t.Fatal(err)
		}
		s.addresses = []string{receiver.Addr(), "127.0.0.1:1"}
		subscriber := s.subscriber()
		for _, err = range subscriber.Subscribe(t.Context(), tidewater.From(1)) {
			break
		}
		if err := errors.Join(err, receiver.Close()); err != nil {
			t.Fatal(err)
		}
		revoke(t, s.honest, "core-1", stolen)
		s.revoked.Store(true)
		s.taken.Store(&s.addresses[0])
		time.Sleep(revocation.AskEvery + time.Second)
		expectNothingInvented(t, subscriber)
	})
}

func expectNothingInvented(t *testing.T, subscriber *tidewater.Subscriber) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := readInvented(ctx, subscriber.Reader); err == nil {
		t.Error("it has delivered the thief's command")
	}
}

func TestASubscriberAsksItsCoresBeforeItBelievesItsOnlyNode(t *testing.T) { asksItsCoresFirst(t) }

func TestASubscriberAsksItsCoresIfItsStandbyIsDown(t *testing.T) { asksItsCoresFirst(t, "127.0.0.1:1") }

func asksItsCoresFirst(t *testing.T, standbys ...string) {
	virtual.Test(t, func(t *testing.T) {
		stolen, s := time.Now(), newTheft(t)
		revoke(t, s.honest, "core-1", stolen)
		s.revoked.Store(true)
		subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
			Credentials: s.honest.File(identity.Client, "app"), Addresses: slices.Concat(s.thief.Addresses, standbys), Cores: s.honest.Addresses,
		}, coretest.SubscriberOn(s))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = subscriber.Close() }()
		expectNothingInvented(t, subscriber)
	})
}
