package check

import (
	"sort"
	"time"
)

// Clock is how a machine's clock stood to the first machine's, oldest first.
type Clock []Offset

// Offset says that adding By to a machine's time At, in nanoseconds since 1970,
// gives the first machine's.
type Offset struct {
	At int64
	By time.Duration
}

// correct returns the first machine's time. Between two offsets the clock is taken
// to drift evenly.
func (c Clock) correct(at int64) int64 {
	if len(c) == 0 {
		return at
	}
	i := sort.Search(len(c), func(i int) bool { return c[i].At > at })
	before, after := c[max(i-1, 0)], c[min(i, len(c)-1)]
	if before == after {
		return at + int64(before.By)
	}
	return at + int64(before.By) + int64(float64(after.By-before.By)*float64(at-before.At)/float64(after.At-before.At))
}

// runClock counts a machine's times from the end of the warm-up.
type runClock struct {
	Clock
	// origin is that end on the first machine's clock.
	origin int64
}

func (c runClock) read(at int64) time.Duration { return time.Duration(c.correct(at) - c.origin) }
