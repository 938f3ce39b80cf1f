package replica

import (
	"io"
	"time"
)

const (
	// samples is how often a state must write the same bytes, before a change and after it. One whose bytes
	// vary by chance does so, with other bytes afterwards, less than once in 4^samples tries.
	samples = 16
	// sampleGap spreads the later samples over more than a second, so that a clock in the bytes shows.
	sampleGap = 100 * time.Millisecond
)

// watchForChange returns a function that reports whether a state has since changed beyond doubt.
// Nothing asks a state to write the same bytes each time, so one that does not is taken at its word.
func watchForChange(snapshot func(io.Writer) error) (changed func() bool) {
	before := tallyOf(snapshot)
	if !keepsWriting(snapshot, before, 0) {
		return func() bool { return false }
	}
	return func() bool {
		after := tallyOf(snapshot)
		return after != before && keepsWriting(snapshot, after, sampleGap)
	}
}

func keepsWriting(snapshot func(io.Writer) error, want tally, gap time.Duration) bool {
	for range samples - 1 {
		time.Sleep(gap)
		if tallyOf(snapshot) != want {
			return false
		}
	}
	return true
}

// tally counts each value among the bytes written to it. Unlike a hash, it is the same in whichever
// order a map is written.
type tally [256]uint64

func (t *tally) Write(p []byte) (int, error) {
	for _, b := range p {
		t[b]++
	}
	return len(p), nil
}

func tallyOf(snapshot func(io.Writer) error) (t tally) {
	_ = snapshot(&t) // one that fails does so each time
	return t
}
