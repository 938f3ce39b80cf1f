package fleet

import (
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// The stand-in for compression leaves what the scenario's yardstick does, and costs what package compress's benchmark measures.
const (
	compressCostPerKiB   = 4 * time.Microsecond
	decompressCostPerKiB = 1100 * time.Nanosecond
)

// compressedShare returns what compression leaves of the commands that are due now.
func (f *fleet) compressedShare() float64 {
	return f.scenario.Load.CompressedShareAt(f.Now() - f.start)
}

func (f *fleet) compressed(bytes int) int { return int(float64(bytes) * f.compressedShare()) }

// chargeCompression charges a node for each KiB of a block, if that is compressed.
func (n *node) chargeCompression(block *decided, perKiB time.Duration) {
	if block.saved > 0 {
		n.charge(perKiB * time.Duration(block.Size+block.saved) >> 10)
	}
}

// peakShare returns the stream's highest rate, as a share of the highest that it would have without compression.
func peakShare(load *scenario.Load) (share float64) {
	for i, step := range load.Rate {
		highest := step.PerS
		if i > 0 && step.Ramp > 0 {
			highest = max(highest, load.RateAt(step.At))
		}
		share = max(share, highest/max(load.PeakRate(), 1e-9)*load.CompressedShareAt(step.At))
	}
	return share
}
