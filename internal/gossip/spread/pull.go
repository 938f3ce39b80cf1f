package spread

// The pull's wait decides when a second neighbor is asked for a piece.
//
// Signal: pulls that proved needless, because the parent's copy came right after.
// Action: each lengthens the wait by a factor, and each block of the stream shortens it a little.
// Bound: leastPullWait and mostPullWait.
// It settles where wastedShare of the blocks come twice, since a longer wait wastes fewer.

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

const (
	leastPullWait, firstPullWait, mostPullWait = 4 * time.Millisecond, 30 * time.Millisecond, 500 * time.Millisecond
	pullWaitFactor                             = 1.25
	wastedShare                                = 0.004
)

type pullWait struct {
	wait, at time.Duration
	wasted   int
}

func (w *pullWait) tune(v *gossip.View) time.Duration {
	if w.at > 0 && v.IntakeRate > 0 {
		w.scale(-wastedShare * v.BlockRate * (v.Now - w.at).Seconds())
	}
	w.at = v.Now
	return w.wait
}

func (w *pullWait) scale(steps float64) {
	w.wait = min(max(time.Duration(float64(w.wait)*math.Pow(pullWaitFactor, steps)), leastPullWait), mostPullWait)
}

// Wasted implements gossip.Policy.
func (p *Policy) Wasted(*gossip.View) {
	p.pull.wasted++
	p.pull.scale(1)
}
