package subscriptions_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestLocateByHeadsFollowsATrimAndARestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d, began := newDepot(t), time.Now().Truncate(time.Millisecond)
		d.commit(60, 10, time.Second)
		d.start()
		d.Restore(40)
		restored := time.Now().Truncate(time.Millisecond)
		d.commit(60, 10, time.Second)
		d.Trim(20)
		d.TellOfTrim(201)
		time.Sleep(time.Minute) // so that the receiver holds no block
		for name, locate := range d.locators(1001) {
			for since, want := range map[time.Time]uint64{
				began.Add(30 * time.Second): 301, began.Add(50 * time.Second): 401, restored.Add(10 * time.Second): 501, time.Now(): 1001,
			} {
				if index, err := locate(since); index != want {
					t.Errorf("%s finds %d and %v in place of %d", name, index, err, want)
				}
			}
			if index, err := locate(began.Add(10 * time.Second)); err == nil || !strings.Contains(err.Error(), "trimmed") {
				t.Errorf("%s finds %d and %v for a trimmed command", name, index, err)
			}
		}
	})
}

// A node dates a worker's position in this way, and gives up after 2 s.
func TestBriefLooksForAHeadGetPastCoresThatHang(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const hung = 3
		d := newDepot(t)
		d.commit(10, 10, 0)
		var cores []string
		for range hung {
			listener, err := d.Network.Listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = listener.Close() })
			cores = append(cores, listener.Addr().String())
		}
		own := d.Credentials(identity.Receiver, "depot")
		heads := &subscribe.Heads{
			HTTP: transport.HTTPClientUntil(t.Context(), own, d.Network, identity.Core), Credentials: own,
			Cores: func() []string { return slices.Concat(cores, d.Addresses) },
		}
		for range hung + 1 {
			ctx, cancel := context.WithTimeout(t.Context(), stream.DeliveryDeadline)
			head, err := heads.At(ctx, 50)
			cancel()
			if err == nil && head.FirstIndex == 41 {
				return
			}
		}
		t.Error("no look has reached the core that answers")
	})
}
