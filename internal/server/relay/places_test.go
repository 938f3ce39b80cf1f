package relay_test

import (
	"context"
	"iter"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

func TestOneHolderCannotTakeEverySubscription(t *testing.T) {
	virtual.Test(t, testOneHolderCannotTakeEverySubscription)
}

func testOneHolderCannotTakeEverySubscription(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(1, 1)
	r := f.receiver()
	greedy := f.api(r.Addr(), connect.WithGRPC())
	for i := range subscribe.MaxSubscriptions + 1 {
		call, err := greedy.Subscribe(f.ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: 1}))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = call.Close() }()
		if served := call.Receive(); served != (i < subscribe.MaxSubscriptions) || !served && connect.CodeOf(call.Err()) != connect.CodeResourceExhausted {
			t.Fatalf("subscription %d is served: %t, with the error %v", i+1, served, call.Err())
		}
	}
	if _, err := f.api(r.Addr(), connect.WithGRPC()).Read(f.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: 1})); err != nil {
		t.Fatalf("another holder's read: %v", err)
	}
	f.app(r, tidewater.From(1)).readTo(1, 1)
}

func TestProvingItsPositionTakesASubscriptionNoSecondPlace(t *testing.T) {
	virtual.Test(t, testProvingItsPositionTakesASubscriptionNoSecondPlace)
}

func testProvingItsPositionTakesASubscriptionNoSecondPlace(t *testing.T) {
	c := coretest.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r, err := tidewater.StartReceiver(ctx, c.ReceiverConfig("depot"), coretest.ReceiverOn(c.Network))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = r.Close() }()
	const last = subscribe.MaxSubscriptions - 1
	client, from := c.Client(), tidewater.From(1)
	for i := range subscribe.MaxSubscriptions {
		if i == 0 || i == last {
			if _, err := client.Submit(ctx, []byte("one block")); err != nil {
				t.Fatal(err)
			}
		}
		next, stop := iter.Pull2(r.Subscribe(ctx, from))
		defer stop()
		command, err, _ := next()
		if err != nil {
			t.Fatalf("subscription %d, from %+v: %v", i+1, from, err)
		}
		if i == last-1 { // so that the last one's proof is in the block before its first command
			from = command.Next()
		}
	}
}

// It would wait for that for ever, and keep the first from others.
func TestProvingItsPositionTakesASubscriberNoSecondPlace(t *testing.T) {
	virtual.Test(t, testProvingItsPositionTakesASubscriberNoSecondPlace)
}

func testProvingItsPositionTakesASubscriberNoSecondPlace(t *testing.T) {
	c := coretest.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	client, subscriber := c.Client(), c.Subscriber()
	var stored tidewater.Position
	if _, err := client.Submit(ctx, []byte("before")); err != nil {
		t.Fatal(err)
	}
	for range subscribe.MaxSubscriptions - 1 {
		next, stop := iter.Pull2(subscriber.Subscribe(ctx, tidewater.From(1)))
		defer stop()
		command, err, _ := next()
		if err != nil {
			t.Fatal(err)
		}
		stored = command.Next()
	}
	next, stop := iter.Pull2(subscriber.Subscribe(ctx, stored))
	defer stop()
	for range 2 { // the second comes after the proof, by another call
		index, err := client.Submit(ctx, []byte("after"))
		if err != nil {
			t.Fatal(err)
		}
		if command, err, _ := next(); err != nil || command.Index != index {
			t.Fatalf("got index %d and the error %v, want %d", command.Index, err, index)
		}
	}
}
