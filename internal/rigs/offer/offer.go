// Package offer paces a load in an open loop, for the lab and the benchmarks: each
// command is due at a time that no answer can move.
package offer

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"
)

// longestSleep bounds how long a loop overlooks the end of its context. Waiting on
// the context instead would make all clients contend for its lock.
const longestSleep = 100 * time.Millisecond

// Arrivals is a Poisson process.
type Arrivals struct {
	Random   *rand.Rand
	From, To time.Duration
	// PerSecond is the highest rate. Share, if set, gives the part of it at a time.
	PerSecond float64
	Share     func(at time.Duration) float64
}

// All yields the times at which commands are due.
func (a Arrivals) All() iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for seconds := a.From.Seconds(); a.PerSecond > 0; {
			if seconds += a.Random.ExpFloat64() / a.PerSecond; seconds >= a.To.Seconds() {
				return
			}
			due := time.Duration(seconds * float64(time.Second))
			if (a.Share == nil || a.Random.Float64() < a.Share(due)) && !yield(due) {
				return
			}
		}
	}
}

// Clock waits for arrivals, which count from Origin.
type Clock struct {
	Origin time.Time
	// WakeAt, if set, gives a later time at which to send what is due, so that one
	// wake-up serves many. Sleep, if set, replaces time.Sleep.
	WakeAt func(due time.Duration) time.Duration
	Sleep  func(time.Duration)
}

// Pace yields each arrival once it is due. A caller that is pushed back falls
// behind and then hurries, and must count its waits from the time yielded. Once ctx
// has ended, only what is due already still comes.
func (c Clock) Pace(ctx context.Context, arrivals Arrivals) iter.Seq[time.Duration] {
	if c.Sleep == nil {
		c.Sleep = time.Sleep
	}
	return func(yield func(time.Duration) bool) {
		for due := range arrivals.All() {
			at := due
			if c.WakeAt != nil {
				at = c.WakeAt(due)
			}
			for wait := at - time.Since(c.Origin); wait > 0; wait = at - time.Since(c.Origin) {
				if ctx.Err() != nil {
					return
				}
				c.Sleep(min(wait, longestSleep))
			}
			if !yield(due) {
				return
			}
		}
	}
}
