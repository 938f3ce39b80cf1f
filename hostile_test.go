package tidewater_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/node"
	"tidewater.example/tidewater/internal/server/rpc"
)

// naysayer ends every subscription with one error.
type naysayer struct {
	tidewaterv1connect.UnimplementedSubscribeServiceHandler
	err error
}

func (n naysayer) Subscribe(context.Context, *connect.Request[v1.SubscribeRequest], *connect.ServerStream[v1.SubscribeResponse]) error {
	return subscribe.ToConnect(n.err)
}

// readerOfNaysayer commits a command, and returns a reader whose only receiver denies it.
func readerOfNaysayer(t *testing.T, answer error) tidewater.Reader {
	cluster := coretest.Start(t)
	_, submitErr := cluster.Client().Submit(t.Context(), nil)
	n, err := node.New(node.Config{Credentials: cluster.Credentials(identity.Receiver, "depot"), Network: cluster.Network, Listen: "127.0.0.1:0"})
	if err := errors.Join(submitErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	path, handler := tidewaterv1connect.NewSubscribeServiceHandler(naysayer{err: answer})
	n.Mount(path, handler, rpc.Access{Roles: identity.Roles(), MaxCalls: 1024})
	current.Mount(n, func(context.Context) (current.Index, error) { return current.Index{}, nil })
	n.Serve()
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: cluster.File(identity.Client, "app"), Addresses: []string{n.Address()}, Cores: cluster.Addresses,
	}, coretest.SubscriberOn(cluster.Network))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = subscriber.Close() })
	return subscriber.Reader
}

func firstError(t *testing.T, r tidewater.Reader) (err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for _, err = range r.Subscribe(ctx, tidewater.From(1)) {
		break
	}
	return err
}

func TestASubscriberIsToldThatItsNodesStayFull(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		if err := firstError(t, readerOfNaysayer(t, subscribe.ErrTooMany)); !errors.Is(err, tidewater.ErrTooManySubscriptions) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAReceiversUnsignedWordDecidesNothing(t *testing.T) {
	const title = "A hostile receiver can fake a read index, a trim, a loss or an undo"
	virtual.Test(t, func(t *testing.T) {
		reader := readerOfNaysayer(t, &tidewater.TrimmedError{Index: 1, Oldest: 2})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var stale, trimmed error
		if next, err := reader.ReadIndex(ctx); err == nil && next.Index < 2 {
			stale = fmt.Errorf("the read index %+v misses an acknowledged command", next)
		}
		knownbug.Always(t, title, stale)
		if err, is := errors.AsType[*tidewater.TrimmedError](firstError(t, reader)); is {
			trimmed = err
		}
		knownbug.Always(t, title, trimmed)
	})
}
