package paxos

import (
	"testing"
	"time"
)

func TestStepsKeepToTheirTicks(t *testing.T) {
	for name, c := range map[string]struct{ last, every, phase, want time.Duration }{
		"on time":              {100, 10, 0, 10},
		"late":                 {103, 10, 0, 7},
		"just before a tick":   {109, 10, 0, 11},
		"a phase that is past": {100, 10, -36, 4},
		"one that is ahead":    {100, 10, 1004, 4},
		"no wait":              {100, 0, 5, 0},
	} {
		if got := untilTick(c.last, c.every, c.phase); got != c.want {
			t.Errorf("%s: the next step is due after %v, want %v", name, got, c.want)
		}
	}
}
