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
		"a thin uplink":       {6 * largest, largest, 1, 800*time.Millisecond - tolerated},
		"two blocks":          {6 * largest, largest, 2, 1600*time.Millisecond - tolerated},
		"the thinnest uplink": {1, largest, 1, LongestWait - tolerated},
	} {
		var g Gate
		g.SetUplinks(c.uplink, c.uplink)
		for range c.blocks {
			g.Committed(now, c.blockBytes, 0.5)
		}
		if got := g.Due(now, largest) - now; (got - c.want).Abs() > time.Millisecond {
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
		g.SetUplinks(1<<30, random.IntN(1<<random.IntN(32)))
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

// The gaps of 100 Mbit/s leave no room for four of the largest commands a second, which that uplink carries with ease.
func TestASteadyLoadSoonWaitsLittle(t *testing.T) {
	const every, largest = 250 * time.Millisecond, stream.MaxCommandBytes
	var g Gate
	var now time.Duration
	for cameAt := time.Duration(0); cameAt < time.Minute; cameAt += every {
		uplink := 100_000_000 / 8
		if cameAt < time.Second {
			uplink = 1000 // a first guess
		}
		g.SetUplinks(uplink, uplink)
		now = max(now, g.Due(cameAt, largest))
		g.Released(now, largest)
		g.Committed(now, largest, 0.5)
		if cameAt > 20*time.Second && now > cameAt {
			t.Fatalf("the command that came at %v waited for %v", cameAt, now-cameAt)
		}
	}
}
