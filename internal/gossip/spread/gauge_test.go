package spread_test

import (
	"math"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/gossip"
)

// fill sends pieces at a rate for a second, to some children in turn, of which each meets its own queue.
func (r *relay) fill(rate float64, waited time.Duration, queues ...time.Duration) {
	const gap = 10 * time.Millisecond
	var ledger flow.Ledger
	for turn := range int(time.Second / gap) {
		i := turn % len(queues)
		child, bytes := r.view.Peers[i], int(rate*gap.Seconds())
		child.Name = gossip.Name(1 + i)
		r.view.Now += gap
		ledger.Add(r.view.Now, bytes)
		r.policy.Acked(&r.view, child, gossip.Delivery{
			Sample: flow.Sample{Queue: queues[i], FlightBytes: bytes}, Need: gossip.Need{Subscribed: true, Waited: waited},
			Shared: r.shared, Ahead: ledger, Bytes: bytes, ArrivedAt: r.view.Now + time.Duration(i)*time.Minute,
		})
		r.tuning = r.policy.Tune(&r.view)
	}
}

func TestOnlyAFullUplinkIsTakenForWhatItCarries(t *testing.T) {
	const long, carried = 50 * time.Millisecond, 0.8 * typicalUplink
	for name, c := range map[string]struct {
		queues         []time.Duration
		shared, waited time.Duration
		full           bool
	}{
		"all children meet a queue": {queues: []time.Duration{long, long, long}, full: true},
		"one meets none":            {queues: []time.Duration{long, long, 0}},
		"there is only one":         {queues: []time.Duration{long}},
		"their own lines are full":  {queues: []time.Duration{long, long, long}, shared: long / 2},
		"they are catching up":      {queues: []time.Duration{long, long, long}, waited: time.Minute},
	} {
		r := newRelay(1e6)
		r.run(typicalUplink, 3*time.Second)
		want := r.capacity()
		if c.full {
			want = carried
		}
		r.shared = c.shared
		r.fill(carried, c.waited, c.queues...)
		if math.Abs(r.capacity()/want-1) > 0.02 {
			t.Errorf("%s: it takes its uplink for %.0f bytes a second, not %.0f", name, r.capacity(), want)
		}
	}
}
