package spread_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
	"tidewater.example/tidewater/internal/stream"
)

// timedPeer returns a neighbor whose round trips alternate between two times.
func timedPeer(shortest, longest time.Duration) *gossip.Peer {
	p := &gossip.Peer{}
	p.Distance = shortest
	for range 20 {
		p.RoundTrips.Add(shortest)
		p.RoundTrips.Add(longest)
	}
	return p
}

func TestTheTimeoutCoversALinksRoundTripsAndLittleMore(t *testing.T) {
	policy, view := spread.New(), &gossip.View{Now: time.Hour}
	for _, shortest := range []time.Duration{time.Millisecond, 70 * time.Millisecond, 600 * time.Millisecond} {
		steady := policy.Timeout(view, timedPeer(shortest, shortest))
		if steady <= shortest || steady > shortest+stream.DeliveryDeadline/20 {
			t.Errorf("a steady link of %v gets %v", shortest, steady)
		}
		if longest := shortest + 50*time.Millisecond; policy.Timeout(view, timedPeer(shortest, longest)) <= longest {
			t.Errorf("a link of %v to %v gets %v", shortest, longest, policy.Timeout(view, timedPeer(shortest, longest)))
		}
	}
}

func TestFalseAlarmsTeachAPatienceThatFades(t *testing.T) {
	const pause = 200 * time.Millisecond
	policy, view, peer := spread.New(), &gossip.View{Now: time.Hour}, timedPeer(time.Millisecond, time.Millisecond)
	untaught, alarms := policy.Timeout(view, peer), 0
	for range 20 { // the neighbor pauses twice a second
		if view.Now += time.Second / 2; policy.Timeout(view, peer) < pause {
			policy.Misjudged(view, pause)
			alarms++
		}
	}
	if alarms == 0 || alarms > 6 {
		t.Errorf("20 pauses raised %d alarms", alarms)
	}
	if view.Now += 5 * time.Minute; policy.Timeout(view, peer) != untaught {
		t.Errorf("after 5 quiet minutes it is %v, and was %v at first", policy.Timeout(view, peer), untaught)
	}
}

func TestLongPausesNeverTeachAPatienceThatThreatensThePromise(t *testing.T) {
	policy, view, peer := spread.New(), &gossip.View{Now: time.Hour}, timedPeer(time.Millisecond, time.Millisecond)
	untaught := policy.Timeout(view, peer)
	if policy.Misjudged(view, time.Minute); policy.Timeout(view, peer) > 2*untaught {
		t.Errorf("one pause raised it from %v to %v", untaught, policy.Timeout(view, peer))
	}
	for range 100 {
		policy.Misjudged(view, time.Minute)
	}
	if got := policy.Timeout(view, peer); got > stream.DeliveryDeadline/3 {
		t.Errorf("many raised it to %v", got)
	}
}
