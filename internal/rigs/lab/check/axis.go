package check

import (
	"slices"
	"time"
)

const (
	// faultWindow is how long after an event the commands due count as hit by it.
	faultWindow = time.Second
	// maxSteps bounds the length of the series, and so the checker's memory.
	maxSteps = 200
)

// axis cuts the run into slots, so that each step of the series and each
// fault's window is a whole number of them. A wait is then counted only once.
type axis struct {
	step   time.Duration
	steps  int
	starts []time.Duration
}

func newAxis(duration time.Duration, faults []fault) axis {
	a := axis{step: (duration / maxSteps).Truncate(time.Second) + time.Second}
	for at := time.Duration(0); at < duration; at += a.step {
		a.starts = append(a.starts, at)
	}
	a.steps = len(a.starts)
	for _, f := range faults {
		a.starts = append(a.starts, max(f.from, 0), max(f.from+faultWindow, 0))
	}
	slices.Sort(a.starts)
	a.starts = slices.Compact(a.starts)
	return a
}

// slot returns -1 in the warm-up.
func (a axis) slot(at time.Duration) int {
	i, exact := slices.BinarySearch(a.starts, at)
	if exact {
		return i
	}
	return i - 1
}

// stepOf returns the step that holds a time, if any does.
func (a axis) stepOf(at time.Duration) (int, bool) {
	return int(at / a.step), at >= 0 && at/a.step < time.Duration(a.steps)
}

// slotted is a histogram for each slot.
type slotted []histogram

func (a axis) histograms() slotted { return make(slotted, len(a.starts)) }

func (s slotted) merge(other slotted) {
	for i := range s {
		s[i].merge(&other[i])
	}
}

// over merges the slots that start within a span.
func (a axis) over(s slotted, from, to time.Duration) *histogram {
	h := new(histogram)
	for i, start := range a.starts {
		if from <= start && start < to {
			h.merge(&s[i])
		}
	}
	return h
}
