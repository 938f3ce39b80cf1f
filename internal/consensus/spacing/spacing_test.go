package spacing

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

func TestTheGapFollowsTheUplink(t *testing.T) {
	const now, largest = time.Minute, stream.MaxCommandBytes
	for name, c := range map[string]struct {
		uplink, blockBytes, blocks int
		want                       time.Duration
	}{
		"no receivers":        {0, largest, 1, 0},
		"a roomy uplink":      {32e6, largest, 100, 0},
		"a small block":       {1000, LargeBytes, 100, 0},
		"a thin uplink":       {6 * largest, largest, 1, 800 * time.Millisecond},
		"two blocks":          {6 * largest, largest, 2, 1600 * time.Millisecond},
		"the thinnest uplink": {1, largest, 100, LongestWait},
	} {
		g := Gate{uplink: c.uplink}
		for range c.blocks {
			g.Committed(now, c.blockBytes, 0.5)
		}
		if got := g.Due(now, largest) - now; got != c.want {
			t.Errorf("%s: the next waits for %v, not %v", name, got, c.want)
		}
	}
}

func TestAnyWaitIsBounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var g Gate
	var now time.Duration
	for range 100_000 {
		now += time.Duration(random.Int64N(int64(time.Second)))
		g.uplink = random.IntN(1 << random.IntN(32))
		if bytes := random.IntN(3 * stream.MaxCommandBytes); random.IntN(2) == 0 {
			g.Committed(now, bytes, random.Float64())
		} else {
			g.Released(now, bytes)
		}
		if due := g.Due(now, MostHeldBytes); due < now || due > now+LongestWait || g.Due(now, MostHeldBytes+1) != now {
			t.Fatalf("at %v, %+v says %v", now, g, due)
		}
	}
}
