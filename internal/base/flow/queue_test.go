package flow

import (
	"testing"
	"time"
)

func TestOnlyAQueueThatAllMessagesMeetStands(t *testing.T) {
	const ms, offset = time.Millisecond, -time.Hour
	for name, c := range map[string]struct {
		delay             func(i int) time.Duration
		count             int
		standing, longest time.Duration
	}{
		"a full link":                    {func(int) time.Duration { return 30 * ms }, 50, 30 * ms, 30 * ms},
		"one stalled connection of four": {func(i int) time.Duration { return time.Duration(i%4/3) * 300 * ms }, 50, 0, 300 * ms},
		"a short stall of all":           {func(int) time.Duration { return 30 * ms }, 10, 0, 30 * ms},
		"a longer route":                 {func(int) time.Duration { return 30 * ms }, 1000, 0, 0},
	} {
		var q Queue
		var now time.Duration
		for i := range 100 + c.count {
			transit := offset
			if now += 2 * ms; i >= 100 {
				transit += c.delay(i)
			}
			q.Add(now, transit, 30*ms, 500*ms)
		}
		if standing, longest := q.Recent(now); standing != c.standing || longest != c.longest {
			t.Errorf("%s: %v stands, and the longest is %v", name, standing, longest)
		}
		if _, longest := q.Recent(now + time.Second); longest != 0 {
			t.Errorf("%s: %v are left on an idle link", name, longest)
		}
	}
}
