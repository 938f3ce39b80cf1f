package relay_test

import (
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/subscribe"
)

func TestOneHolderCannotTakeEverySubscription(t *testing.T) {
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
