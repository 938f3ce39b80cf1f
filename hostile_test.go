package tidewater_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/stream"
)

// liar is a receiver that ends every subscription with one error, and replays the first read index that it gets.
type liar struct {
	tidewaterv1connect.UnimplementedSubscribeServiceHandler
	claim error
	// shows, unless nil, is what a core has signed.
	shows *stream.Tick
	// alone says that its reader knows no core, and unsigned that it asks for no signature on the read index.
	alone, unsigned bool
	// second says that its reader also reads at the cores.
	second bool

	evidence *v1.Evidence
	core     tidewaterv1connect.IndexServiceClient
	first    atomic.Pointer[v1.ReadIndexResponse]
}

func (l *liar) Subscribe(context.Context, *connect.Request[v1.SubscribeRequest], *connect.ServerStream[v1.SubscribeResponse]) error {
	told, _ := errors.AsType[*connect.Error](subscribe.ToConnect(l.claim))
	return rpc.WithDetail(told, l.evidence)
}

func (l *liar) ReadIndex(ctx context.Context, r *connect.Request[v1.ReadIndexRequest]) (*connect.Response[v1.ReadIndexResponse], error) {
	if l.unsigned {
		r.Msg.Challenge = nil
	}
	answer, err := l.core.ReadIndex(ctx, connect.NewRequest(r.Msg))
	if err != nil {
		return nil, err
	}
	l.first.CompareAndSwap(nil, answer.Msg)
	return connect.NewResponse(l.first.Load()), nil
}

// reader commits a command, and returns a reader whose only receiver is the liar.
func (l *liar) reader(t *testing.T, cluster *coretest.Cluster) tidewater.Reader {
	_, submitErr := cluster.Client().Submit(t.Context(), nil)
	own := cluster.Credentials(identity.Receiver, "depot")
	n, err := node.New(node.Config{Credentials: own, Network: cluster.Network, Listen: "127.0.0.1:0"})
	core := cluster.Core(0)
	warrant, warrantErr := core.Warrant(core.StreamSigner().ID)
	if err := errors.Join(submitErr, err, warrantErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	if l.evidence = (&v1.Evidence{Warrant: warrant}); l.shows != nil {
		l.evidence.Tick = stream.SignTick(core.StreamSigner(), *l.shows).Append(nil)
	}
	l.core = tidewaterv1connect.NewIndexServiceClient(transport.HTTPClientUntil(t.Context(), own, cluster.Network, identity.Core), "https://"+cluster.Addresses[0])
	access := rpc.Access{Roles: identity.Roles(), MaxCalls: 1024}
	path, handler := tidewaterv1connect.NewSubscribeServiceHandler(l)
	n.Mount(path, handler, access)
	path, handler = tidewaterv1connect.NewIndexServiceHandler(l)
	n.Mount(path, handler, access)
	n.Serve()
	time.Sleep(stream.DeliveryDeadline) // for a tick in the latest format
	config := tidewater.SubscriberConfig{Credentials: cluster.File(identity.Client, "app"), Addresses: []string{n.Address()}}
	if !l.alone {
		config.Cores = cluster.Addresses
	}
	if l.second {
		config.Addresses = append(config.Addresses, cluster.Addresses...)
	}
	subscriber, err := tidewater.NewSubscriber(config, coretest.SubscriberOn(cluster.Network))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = subscriber.Close() })
	return subscriber.Reader
}

// firstError returns nil for a subscription that is still trying after a minute.
func firstError(t *testing.T, r tidewater.Reader, from tidewater.Position) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, err := range r.Subscribe(ctx, from) {
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func TestASubscriberIsToldThatItsNodesStayFull(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		reader := (&liar{claim: subscribe.ErrTooMany}).reader(t, coretest.Start(t))
		if err := firstError(t, reader, tidewater.From(1)); !errors.Is(err, tidewater.ErrTooManySubscriptions) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAReceiversUnsignedWordDecidesNothing(t *testing.T) {
	trimmed, lost := &tidewater.TrimmedError{Oldest: 9}, &tidewater.LostError{Next: 9}
	undone := &tidewater.EpochError{Epoch: 8, FirstIndex: 1}
	earlier, own, restored := stream.Epoch{Number: 6}, stream.Epoch{Number: 7}, stream.Epoch{Number: 8, Parent: 7, FirstIndex: 3}
	for name, scene := range map[string]struct {
		claim error
		shows *stream.Tick
		want  error
	}{
		"a trim":                     {trimmed, nil, nil},
		"a loss":                     {lost, nil, nil},
		"an undo":                    {undone, nil, nil},
		"a trim of other commands":   {trimmed, &stream.Tick{Epoch: own, Trim: stream.Trim{Oldest: 5}}, nil},
		"a trim before a restore":    {trimmed, &stream.Tick{Epoch: earlier, Trim: stream.Trim{Oldest: 9}}, nil},
		"a loss of other commands":   {lost, &stream.Tick{Epoch: own, Lost: stream.Indexes{First: 6, Next: 9}}, nil},
		"an undo in the same epoch":  {undone, &stream.Tick{Epoch: own}, nil},
		"an undo by an earlier tick": {undone, &stream.Tick{Epoch: earlier}, nil},
		"a longer trim":              {trimmed, &stream.Tick{Epoch: own, Trim: stream.Trim{Oldest: 6}}, &tidewater.TrimmedError{Index: 5, Oldest: 6}},
		"a longer loss":              {lost, &stream.Tick{Epoch: own, Lost: stream.Indexes{First: 5, Next: 6}}, &tidewater.LostError{Index: 5, Next: 6}},
		"a longer undo":              {undone, &stream.Tick{Epoch: restored}, &tidewater.EpochError{Was: 7, Epoch: 8, FirstIndex: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				reader := (&liar{claim: scene.claim, shows: scene.shows}).reader(t, coretest.Start(t))
				if err := firstError(t, reader, tidewater.Position{Index: 5, Epoch: 7}); fmt.Sprint(err) != fmt.Sprint(scene.want) {
					t.Errorf("got %v, want %v", err, scene.want)
				}
			})
		})
	}
}

func TestALiarKeepsNoOtherNodeFromJudgingAPosition(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		l := &liar{claim: &tidewater.EpochError{}, shows: &stream.Tick{Epoch: stream.Epoch{Number: 7}}, second: true}
		err := firstError(t, l.reader(t, coretest.Start(t)), tidewater.Position{Index: 5, Epoch: 7})
		if _, undone := errors.AsType[*tidewater.EpochError](err); !undone {
			t.Errorf("a position past the end, in another history, gets %v", err)
		}
	})
}

// staleIndex returns an error if the liar's reader takes a read index that misses a command.
func (l *liar) staleIndex(t *testing.T) error {
	cluster := coretest.Start(t)
	reader := l.reader(t, cluster)
	for last := uint64(1); last <= 2; last++ {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		next, err := reader.ReadIndex(ctx)
		cancel()
		if err == nil && next.Index <= last {
			return fmt.Errorf("the read index %+v misses an acknowledged command", next)
		}
		if _, submitErr := cluster.Client().Submit(t.Context(), nil); submitErr != nil || (last == 1 && !l.unsigned && err != nil) {
			t.Fatal(err, submitErr)
		}
	}
	return nil
}

func TestASubscriberTakesNoOldReadIndex(t *testing.T) {
	for name, l := range map[string]*liar{"signed": {}, "signed, and no core known": {alone: true}, "unsigned": {unsigned: true}} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				if err := l.staleIndex(t); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestALoneReceiverCannotPoseAsAnOldOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		if err := (&liar{alone: true, unsigned: true}).staleIndex(t); err != nil {
			t.Error(err)
		}
	})
}

func TestALoneReceiversUnsignedWordDecidesNothing(t *testing.T) {
	for name, claim := range map[string]error{
		"a trim":  &tidewater.TrimmedError{Oldest: 9},
		"a loss":  &tidewater.LostError{Next: 9},
		"an undo": &tidewater.EpochError{Epoch: 8, FirstIndex: 1},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			reader := (&liar{claim: claim, alone: true}).reader(t, coretest.Start(t))
			if err := firstError(t, reader, tidewater.Position{Index: 5, Epoch: 7}); err != nil {
				t.Errorf("the reader believes %v", err)
			}
		})
	}
}
