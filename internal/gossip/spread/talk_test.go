package spread_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

const thinUplink = 16 << 10

// talk has the node say so many bytes a second, and returns the steps of thrift that it goes through.
func (r *relay) talk(uplink, rate float64, d time.Duration) (steps []gossip.Thrift) {
	const pulse = 50 * time.Millisecond
	r.view.TalkedBytes = int(rate * pulse.Seconds())
	for range d / pulse {
		r.run(uplink, pulse)
		steps = append(steps, r.tuning.Thrift)
	}
	return slices.Compact(steps)
}

func TestTalkBeyondItsShareOfTheUplinkIsCutStepByStep(t *testing.T) {
	steps := []gossip.Thrift{gossip.Talkative, gossip.Terse, gossip.Reserved, gossip.Mute}
	for _, uplink := range []float64{thinUplink, 10 * thinUplink} {
		r := newRelay(1e4)
		r.run(uplink, 3*time.Second)
		if got := r.talk(uplink, uplink/16, 10*time.Second); !slices.Equal(got, steps[:1]) {
			t.Errorf("within its budget, it goes through %v", got)
		}
		if got := r.talk(uplink, uplink, time.Minute); !slices.Equal(got, steps) || !r.tuning.Overlay.Content {
			t.Errorf("beyond its budget, it goes through %v to %+v", got, r.tuning.Overlay)
		}
		r.talk(uplink, 0, 4*time.Second)
		if r.tuning.Thrift != gossip.Talkative || r.tuning.Overlay.Content {
			t.Errorf("after 4 s of silence, it has %+v", r.tuning)
		}
	}
}

func TestAThinUplinkKeepsFewerLinks(t *testing.T) {
	thin, wide := newRelay(1e4), newRelay(1e4)
	thin.run(thinUplink, 3*time.Second)
	wide.run(typicalUplink, 3*time.Second)
	if a, b := thin.tuning.Overlay, wide.tuning.Overlay; a.Near <= gossip.Lanes || a.Near >= b.Near || 2*a.Most > b.Most {
		t.Errorf("a thin one wants %+v, and a wide one %+v", a, b)
	}
}

func TestASourceTurnsNobodyAway(t *testing.T) {
	r := newRelay(1e4)
	r.view.Source = true
	if got := r.talk(thinUplink, thinUplink, 10*time.Second); !slices.Equal(got, []gossip.Thrift{gossip.Talkative}) {
		t.Errorf("it goes through %v", got)
	}
}
