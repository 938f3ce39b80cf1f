package hosts

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
)

const (
	// clockProbes is how many round trips the first measurement takes.
	clockProbes = 20
	// Two clocks drift apart by less than one part in steadiness.
	steadiness = 10_000
)

// Clock relates another machine's clock to this one's.
type Clock struct {
	// Offset is how far this machine's clock was ahead of the other's, At a time.
	Offset time.Duration
	At     time.Time
	// Error bounds how wrong Offset can be: at most half a round trip.
	Error time.Duration
}

// Refine returns what c and a later reading say together. Each confines the
// offset to a range, so a reading that queued in one direction still bounds it
// from the other side. If they disagree a clock was set, and the later one holds.
func (c Clock) Refine(later Clock) Clock {
	doubt := c.Error + later.At.Sub(c.At)/steadiness
	low, high := max(c.Offset-doubt, later.Offset-later.Error), min(c.Offset+doubt, later.Offset+later.Error)
	if c.At.IsZero() || low > high {
		return later
	}
	return Clock{Offset: (low + high) / 2, At: later.At, Error: (high - low) / 2}
}

// MeasureClock compares this machine's clock with h's, over several round trips.
// It waits for h's beacon until ctx ends.
func MeasureClock(ctx context.Context, h Host, run string) (Clock, error) {
	var clock Clock
	for probes := 0; probes < clockProbes; {
		_, reading, err := Ask(ctx, h, run)
		switch {
		case err == nil:
			clock = clock.Refine(reading)
			probes++
		case ctx.Err() != nil && probes > 0:
			return clock, nil
		case ctx.Err() != nil:
			return Clock{}, fmt.Errorf("no lab with the same scenario, hosts and start time answers at %s (UDP): %w", h.Address(0), err)
		case !errors.Is(err, os.ErrDeadlineExceeded):
			time.Sleep(answerWait / 10)
		}
	}
	return clock, nil
}
