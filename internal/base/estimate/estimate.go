// Package estimate holds the estimators that policies share. They are pure: the
// caller passes in the time, as a duration since any fixed moment.
package estimate

import (
	"math"
	"slices"
	"time"
)

// Window gives quantiles of the latest samples.
type Window struct {
	ring   []time.Duration // in order of arrival; next is the oldest once full
	sorted []time.Duration // the same samples, rising
	next   int
}

// NewWindow returns a Window of the latest size samples.
func NewWindow(size int) *Window {
	return &Window{ring: make([]time.Duration, 0, size), sorted: make([]time.Duration, 0, size)}
}

// Add records a sample.
func (w *Window) Add(d time.Duration) {
	if len(w.ring) < cap(w.ring) {
		w.ring = append(w.ring, d)
	} else {
		i, _ := slices.BinarySearch(w.sorted, w.ring[w.next])
		w.sorted = slices.Delete(w.sorted, i, i+1)
		w.ring[w.next] = d
		w.next = (w.next + 1) % len(w.ring)
	}
	i, _ := slices.BinarySearch(w.sorted, d)
	w.sorted = slices.Insert(w.sorted, i, d)
}

// Len returns the number of samples held.
func (w *Window) Len() int { return len(w.sorted) }

// Quantile returns the q-quantile, for q from 0 to 1, or 0 without samples.
func (w *Window) Quantile(q float64) time.Duration {
	if len(w.sorted) == 0 {
		return 0
	}
	return w.sorted[min(int(q*float64(len(w.sorted))), len(w.sorted)-1)]
}

// Rate is an amount per second, with the past fading exponentially.
type Rate struct {
	// Memory is the time in which the past fades to 1/e.
	Memory time.Duration

	sum float64
	at  time.Duration
}

// Add records an amount.
func (r *Rate) Add(now time.Duration, amount float64) {
	r.sum, r.at = r.faded(now)+amount, now
}

// PerSecond returns the rate.
func (r *Rate) PerSecond(now time.Duration) float64 { return r.faded(now) / r.Memory.Seconds() }

func (r *Rate) faded(now time.Duration) float64 {
	return r.sum * math.Exp(-float64(max(now-r.at, 0))/float64(r.Memory))
}

// Least is the least sample of late.
type Least struct {
	// least is of the samples since the time since, and before of those earlier.
	least, before, since time.Duration
	started              bool
}

// Add records a sample, and returns the least of the last one to two memories.
func (l *Least) Add(now, sample, memory time.Duration) time.Duration {
	switch {
	case !l.started || now-l.since >= 2*memory:
		*l = Least{least: sample, before: sample, since: now, started: true}
	case now-l.since >= memory:
		l.least, l.before, l.since = sample, l.least, now
	default:
		l.least = min(l.least, sample)
	}
	return min(l.least, l.before)
}

// Lift takes the samples so far to have been at least a floor.
func (l *Least) Lift(floor time.Duration) {
	l.least, l.before = max(l.least, floor), max(l.before, floor)
}

// Awake is a clock that stands still while its node is stalled, so that a node
// does not blame others for a silence that it slept through.
type Awake struct {
	last, awake time.Duration
}

// Advance returns the time spent awake. The node meant to look at the clock
// again within step; whatever passed beyond that counts as a stall.
func (a *Awake) Advance(now, step time.Duration) time.Duration {
	a.awake += min(max(now-a.last, 0), step)
	a.last = now
	return a.awake
}
