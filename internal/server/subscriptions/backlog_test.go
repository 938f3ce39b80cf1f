package subscriptions_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// A core reads its log a block at a time, so the next block of a backlog is never at hand.
func TestAReaderOfACoresLogDoesNotTakeTurnsWithACrowd(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const crowd, backlog, live = 100, 500, 400
		d := newDepot(t)
		d.commit(backlog, 1, 0)
		d.Stop() // so that only the log has them
		d.Resume()
		var readers sync.WaitGroup
		defer readers.Wait()
		follow := func(from uint64) *atomic.Uint64 {
			client := transport.HTTPClientUntil(t.Context(), d.Credentials(identity.Client, "app"), d.Network, identity.Core)
			api, next := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+d.Addresses[0]), new(atomic.Uint64)
			next.Store(from)
			readers.Go(func() {
				call, err := api.Subscribe(t.Context(), connect.NewRequest(&v1.SubscribeRequest{FromIndex: from}))
				if err != nil {
					t.Error(err)
					return
				}
				defer func() { _ = call.Close() }()
				for next.Load() <= backlog+live && call.Receive() {
					next.Store(d.follow(next.Load(), call.Msg().GetCommands()))
				}
			})
			return next
		}
		for range crowd {
			follow(backlog + 1)
		}
		d.commit(live/4, 1, time.Millisecond)
		late := follow(1)
		d.commit(3*live/4, 1, time.Millisecond)
		if next := late.Load(); next <= backlog {
			t.Errorf("while the stream grew by %d blocks, it read %d", 3*live/4, next-1)
		}
	})
}
