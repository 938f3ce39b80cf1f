package store

import (
	"math"

	"tidewater.example/tidewater/internal/stream"
)

// Lacks reports whether a block is trimmed or damaged, with the Number and FirstIndex of the next that may be good.
func (l *Log) Lacks(number uint64) (next stream.Header, lacks bool) {
	gap, lacks := l.GapAt(number)
	return stream.Header{Number: gap.NextBlock, FirstIndex: gap.Next}, lacks && gap.NextBlock != math.MaxUint64
}
