package fleet

import (
	"sort"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
)

// overtime is how long after its scenario a fleet has to be on time again.
const overtime = 30 * time.Second

// StaysLate runs a scenario on past its end, with its last load and the faults that
// have no end. It reports whether the fleet fails to be on time for calmTime in a row,
// from some moment within overtime.
func StaysLate(s *scenario.Scenario, options Options) (bool, error) {
	longer := *s
	longer.Duration += overtime + calmTime
	options.LateUntil, options.FailFast, options.Why = longer.Duration, false, false
	f, err := newFleet(&longer, options)
	if err != nil {
		return false, err
	}
	lateAt := f.start + s.Duration
	for f.runUntil(lateAt); f.Now() < lateAt+calmTime; {
		if f.runUntil(f.Now() + sampleEvery); f.anyLate() {
			lateAt = f.Now()
		}
		if lateAt+calmTime > f.stop {
			return true, nil
		}
	}
	return false, nil
}

// anyLate reports that some receiver lacks an owed block that is past the promise.
func (f *fleet) anyLate() bool {
	for _, n := range f.nodes[len(f.cores):] {
		if next := n.nextBlock(); next != nil && !n.excused && f.Now()-max(next.at, n.graceUntil) > stream.DeliveryDeadline {
			return true
		}
	}
	return false
}

// nextBlock returns the first block that a receiver has not read, or nil.
func (n *node) nextBlock() *decided {
	blocks := n.fleet.blocks
	if i := sort.Search(len(blocks), func(i int) bool { return blocks[i].FirstIndex+blocks[i].Count > n.index }); i < len(blocks) {
		return &blocks[i]
	}
	return nil
}
