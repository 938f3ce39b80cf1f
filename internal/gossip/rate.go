package gossip

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/estimate"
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
// counts in a mean over the last steadyFor.
const (
	riseAfter = 200 * time.Millisecond
	steadyFor = 6 * time.Second
)

// steadyRate is a rate that follows a step soon, and hardly moves for a burst.
type steadyRate struct {
	quick, slow estimate.Rate
	held        estimate.Least // of quick, in bytes a second
}

func steadyAt(now time.Duration, perSecond float64) steadyRate {
	r := steadyRate{quick: estimate.Rate{Memory: riseAfter / 4}, slow: estimate.Rate{Memory: steadyFor}}
	r.slow.Add(now, perSecond*steadyFor.Seconds())
	return r
}

func (r *steadyRate) add(now time.Duration, bytes float64) {
	r.quick.Add(now, bytes)
	r.slow.Add(now, bytes)
}

// perSecond must be called several times in riseAfter.
func (r *steadyRate) perSecond(now time.Duration) float64 {
	return max(r.slow.PerSecond(now), float64(r.held.Add(now, time.Duration(r.quick.PerSecond(now)), riseAfter)))
}
