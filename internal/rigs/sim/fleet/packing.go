package fleet

import (
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// The stand-in for packing leaves what the scenario's yardstick does, and costs what package pack's benchmark measures.
const (
	packCostPerKiB   = 4 * time.Microsecond
	unpackCostPerKiB = 1100 * time.Nanosecond
)

// packedShare returns what packing leaves of the commands that are due now.
func (f *fleet) packedShare() float64 { return f.scenario.Load.PackedShareAt(f.Now() - f.start) }

func (f *fleet) packed(bytes int) int { return int(float64(bytes) * f.packedShare()) }

// chargePacking charges a node for each KiB of a block, if that is packed.
func (n *node) chargePacking(block *decided, perKiB time.Duration) {
	if block.saved > 0 {
		n.charge(perKiB * time.Duration(block.Size+block.saved) >> 10)
	}
}

// peakShare returns the stream's highest rate, as a share of the highest that it would have without packing.
func peakShare(load *scenario.Load) (share float64) {
	for i, step := range load.Rate {
		highest := step.PerS
		if i > 0 && step.Ramp > 0 {
			highest = max(highest, load.RateAt(step.At))
		}
		share = max(share, highest/max(load.PeakRate(), 1e-9)*load.PackedShareAt(step.At))
	}
	return share
}
