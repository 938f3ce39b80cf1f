package gossip

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

// fading is a value that fades to 1/e in fadeFor.
type fading struct {
	value float64
	at    time.Duration
}

const fadeFor = 10 * time.Second

func (f fading) now(now time.Duration) float64 {
	if f.value == 0 {
		return 0
	}
	return f.value * math.Exp(-float64(now-f.at)/float64(fadeFor))
}

// raise makes the value at least so much.
func (f *fading) raise(now time.Duration, value float64) { *f = fading{max(f.now(now), value), now} }

// A rate must hold for riseAfter to count at once. Otherwise it is a burst, and
// counts in a mean over the last steadyFor. An uneven stream never holds, so
// recentShare of its mean over recentFor counts too.
const (
	riseAfter              = 200 * time.Millisecond
	recentFor, recentShare = time.Second, 0.8
	steadyFor              = 6 * time.Second
)

// steadyRate is a rate that follows a step soon, and moves little for a burst.
type steadyRate struct {
	quick, recent, slow estimate.Rate
	held                estimate.Least // of quick, in bytes a second
}

func steadyAt(now time.Duration, perSecond float64) steadyRate {
	var r steadyRate
	r.quick.Memory, r.recent.Memory, r.slow.Memory = riseAfter/4, recentFor, steadyFor
	r.slow.Add(now, perSecond*steadyFor.Seconds())
	return r
}

func (r *steadyRate) add(now time.Duration, bytes float64) {
	r.quick.Add(now, bytes)
	r.recent.Add(now, bytes)
	r.slow.Add(now, bytes)
}

// perSecond must be called several times in riseAfter.
func (r *steadyRate) perSecond(now time.Duration) float64 {
	held := r.held.Add(now, time.Duration(r.quick.PerSecond(now)), riseAfter)
	return max(r.slow.PerSecond(now), recentShare*r.recent.PerSecond(now), float64(held))
}
