package gossip_test

import (
	"slices"
	"testing"
	"time"
)

func TestTheHostDelayShowsAShortageButNoSinglePause(t *testing.T) {
	const ms = time.Millisecond
	// stalls returns the samples of a host that is found stalled once in so many.
	stalls := func(wait time.Duration, every int) []time.Duration {
		return slices.Repeat(append([]time.Duration{wait}, make([]time.Duration, every-1)...), 32/every)
	}
	for name, c := range map[string]struct {
		waits       []time.Duration
		least, most time.Duration
	}{
		"one long pause":                 {[]time.Duration{time.Minute}, 0, 0},
		"a shortage that has just begun": {[]time.Duration{20 * ms, 20 * ms, 20 * ms}, 20 * ms, 20 * ms},
		"long stalls now and then":       {stalls(200*ms, 8), 15 * ms, 25 * ms},
		"short stalls now and then":      {stalls(10*ms, 4), 0, 0},
		"a shortage that is over":        {append(stalls(time.Second, 1), make([]time.Duration, 32)...), 0, 0},
	} {
		r := newRig(t, 0)
		for _, wait := range c.waits {
			r.source.NoteHostDelay(wait)
		}
		if delay := r.source.Fleet().OwnDelay; delay < c.least || delay > c.most {
			t.Errorf("%s: the delay is %v", name, delay)
		}
	}
}
