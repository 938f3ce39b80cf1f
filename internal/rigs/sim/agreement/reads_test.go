package agreement

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The cores stand 2/3/2, and each has a majority within a round trip of 30 or 40 ms.
func TestAReadTakesAboutOneRoundTripToAMajority(t *testing.T) {
	t.Parallel()
	const longestTrip = 40 * time.Millisecond
	w := &world{rng: rand.New(rand.NewPCG(1, 0)), loaded: true}
	err := w.guard(func() {
		w.startThin(Layout{East, East, Central, Central, Central, West, West})
		w.shape.leastBytes, w.shape.sendEvery = 0, w.shape.sendEvery/8
		for _, w.loaded = range []bool{true, false} {
			w.RunUntil(w.Now() + 2*time.Second)
			var waits []time.Duration
			for i := range 10 * len(w.cores) {
				p, began := w.cores[i%len(w.cores)].process, w.Now()
				p.do(func() { p.reads = append(p.reads, read{p.node.Read(), w.check.highestIndex, began}) })
				for len(p.reads) > 0 && w.Now()-began < time.Second {
					w.RunUntil(w.Now() + 100*time.Microsecond)
				}
				waits = append(waits, w.Now()-began)
			}
			wait := quantilesOf(waits)
			t.Logf("under load %v: %+v", w.loaded, wait)
			if wait.P99 > longestTrip*3/2 {
				t.Error("a read takes over one and a half round trips")
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
