package subscriptions_test

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// readLive has a reader with gRPC's frames and some window take 12 MB of the live stream. It returns the node's writes, and the sum of the waits.
func readLive(t *testing.T, windowBytes int) (writes int64, waited time.Duration) {
	const blocks, commands = 100, 120
	d := newDepot(t)
	d.start()
	d.commit(1, 1, 0)
	client := d.client()
	settings := client.Transport.(*http.Transport).HTTP2
	settings.MaxReadFrameSize, settings.MaxReceiveBufferPerStream = 16<<10, windowBytes
	call, err := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+d.receiver.Addr(), connect.WithGRPC()).
		Subscribe(t.Context(), connect.NewRequest(&v1.SubscribeRequest{}))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = call.Close() }()
	before, next := d.line.writes.Load(), uint64(1)
	for block := range uint64(blocks) {
		began := time.Now()
		d.commit(1, commands, 0)
		for next <= 1+(block+1)*commands {
			if !call.Receive() {
				t.Fatal(call.Err())
			}
			next = d.follow(next, call.Msg().GetCommands())
		}
		waited += time.Since(began)
	}
	return d.line.writes.Load() - before, waited
}

func TestLargeResponsesTakeFewWritesAndNoReaderWaitsForThat(t *testing.T) {
	// Without gathering they take 1,500 writes or more, and 23, 47 and 350 ms. To meet the timer with each block would add 500.
	for name, c := range map[string]struct {
		windowBytes int
		writes      int64
		waited      time.Duration
	}{
		"a wide window":       {4 << 20, 200, 100 * time.Millisecond},
		"the first window":    {1<<16 - 1, 700, 150 * time.Millisecond},
		"a very small window": {8 << 10, 2500, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				writes, waited := readLive(t, c.windowBytes)
				if writes > c.writes || waited > c.waited {
					t.Errorf("%d writes, and waits of %v in all", writes, waited)
				}
			})
		})
	}
}
