package spread_test

import (
	"testing"
	"time"
)

func TestASwampedRelayShedsChildrenAndLaterTakesThemBack(t *testing.T) {
	r := newRelay(1e6)
	ample := r.run(3*typicalUplink, 3*time.Second)
	r.view.Load, r.view.Swamped = 1200, true
	r.run(3*typicalUplink, time.Second)
	if r.tuning.Most >= r.view.Load || r.tuning.Most < r.view.Load/2 {
		t.Errorf("it is swamped with a load of %d, and says that it can feed %d", r.view.Load, r.tuning.Most)
	}
	r.view.Load, r.view.Swamped = 600, false
	if share := r.run(3*typicalUplink, time.Second); share > 10 {
		t.Errorf("a second later it wants %.1f lanes again", share)
	}
	if share := r.run(3*typicalUplink, 20*time.Second); !about(share, ample) {
		t.Errorf("in the end it wants %.1f lanes, and at first it wanted %.1f", share, ample)
	}
}
