package spread_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
)

// The node is 20 ms from two relays that are 2 ms from each other, and 38 ms from one like itself.
// So it may as well be in their zone, on a slow line.
func TestLinksThatFillTogetherAreOneLink(t *testing.T) {
	const ms = time.Millisecond
	peer := func(distance, nearest, height time.Duration) *gossip.Peer {
		p := &gossip.Peer{Status: gossip.Status{Nearest: nearest, Height: height, Load: 400, Most: 800}}
		p.Distance = distance
		return p
	}
	a, b, mate := peer(20*ms, 2*ms, 0), peer(20*ms, 2*ms, 0), peer(38*ms, 20*ms, 18*ms)
	v, policy := &gossip.View{Now: time.Hour, Nearest: 20 * ms, Peers: []*gossip.Peer{a, b, mate}}, spread.New()
	expect := func(when string, far bool, queued ...*gossip.Peer) {
		t.Helper()
		v.Now += time.Second
		for _, p := range queued {
			p.LiveQueue, p.LiveQueueAt = 40*ms, v.Now
		}
		policy.Tune(v)
		if policy.Far(v, a) != far || policy.Far(v, b) != far || policy.Far(v, mate) {
			t.Errorf("%s, the relays must be far: %v, and the other near", when, far)
		}
	}
	expect("with no queue", false)
	expect("with a queue from one", false, a)
	expect("with a queue from the other, later", false, b)
	b.Status.Load = 900
	expect("with a queue in a full uplink", false, a, b)
	b.Status.Load = 400
	expect("with a queue from both", true, a, b)
	v.Now += 30 * time.Second
	expect("once the queue has gone", true)
	v.Now += time.Minute
	expect("much later", false)
	mate.Status.Most = 120
	expect("among nodes that cannot feed each other", false, a, b)
}
