package record

import (
	"cmp"
	"hash/fnv"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Step is a leader's word that some time has passed since all earlier values were
// proposed. Values of formats 1 and 2, and those that fill a gap, have none.
type Step struct {
	// After is the trail of the values that the leader took to be the earlier ones. It is not 0.
	After  uint64
	Micros uint64
}

// append appends the trail that s follows (8), and its microseconds.
func (s Step) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendFixed(b, s.After), s.Micros)
}

func readStep(r *codec.Reader) Step { return Step{After: r.Fixed(), Micros: r.Uint()} }

// Trail returns the running FNV-1a hash of a run of values that ends with v. It is 0 before the first Step.
// It leaves out the branch, which a leader may change after a blackout.
func (v Value) Trail(before uint64) uint64 {
	if before == 0 && v.Step == (Step{}) {
		return 0
	}
	v.Branch = 0
	digest := fnv.New64a()
	_, _ = digest.Write(v.Append(codec.AppendFixed(make([]byte, 0, 128), before)))
	return max(digest.Sum64(), 1)
}

// BatchesAfter returns the batches that v orders if it is decided after the values with this trail.
// It orders none if its leader took others to be the earlier ones, since those may have the same batches.
func (v Value) BatchesAfter(trail uint64) []BatchID {
	if max(v.Step.After, 1) != max(trail, 1) {
		return nil
	}
	return v.Batches
}

// Move returns the clock of leases once v is decided. The first Step sets it to the
// stream's time before v, by which all leases were counted until then.
func (v Value) Move(clock stream.LeaseClock, timeBefore stream.Time) stream.LeaseClock {
	switch {
	case v.Step == (Step{}):
	case clock.Time == 0:
		clock.Time = cmp.Or(timeBefore, v.Time, 1)
	case v.Step.After == clock.Trail:
		clock.Time += stream.Time(v.Step.Micros)
	}
	clock.Trail = v.Trail(clock.Trail)
	return clock
}
