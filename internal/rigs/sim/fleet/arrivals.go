package fleet

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	// commandOverhead is what a block holds for each command besides its payload.
	commandOverhead = 6
	// The load is drawn, and capacities are reckoned, in steps of usualBlockBytes
	// and at most slowestBlocks.
	usualBlockBytes = 160 << 10
	slowestBlocks   = 20 * time.Millisecond
)

// arrivals draws the load. It has random numbers of its own, so that a seed offers
// the same commands to any protocol, and to Feasible.
type arrivals struct {
	load       *scenario.Load
	blockBytes int
	random     *rand.Rand
}

func newArrivals(s *scenario.Scenario, options Options) arrivals {
	return arrivals{&s.Load, cmp.Or(options.BlockBytes, usualBlockBytes), rand.New(rand.NewPCG(uint64(s.Seed), 3))}
}

// meanInterval returns the time from one block to the next at a rate of commands.
func (a arrivals) meanInterval(rate float64) time.Duration {
	return min(slowestBlocks, time.Duration(float64(a.blockBytes)/max(rate*a.load.MeanBytes(), 1)*float64(time.Second)))
}

// streamRate returns the bytes of blocks a second at a rate of commands.
func (a arrivals) streamRate(rate float64) float64 {
	return rate*(a.load.MeanBytes()+commandOverhead) + signatureBytes*min(rate, 1/a.meanInterval(rate).Seconds())
}

// next draws the interval that starts at t, counted from the end of the warm-up. It
// appends the sizes of its commands, and returns its length and their sum.
func (a arrivals) next(t time.Duration, sizes []int) (_ []int, interval time.Duration, bytes int) {
	rate := a.load.RateAt(t)
	interval = time.Duration((0.5 + a.random.Float64()) * float64(a.meanInterval(rate)))
	shares := 0.0
	for _, size := range a.load.Sizes {
		shares += size.Share
	}
	for _, size := range a.load.Sizes {
		for range int(math.Floor(rate*interval.Seconds()*size.Share/shares + a.random.Float64())) {
			sizes, bytes = append(sizes, size.Bytes+commandOverhead), bytes+size.Bytes+commandOverhead
		}
	}
	return sizes, interval, bytes
}
