package retention

// Readers get no command before the trim point, though the log may hold some: it has yet to reach
// that decision, it was refilled from a checkpoint before it, or it has a leftover.

import (
	"sync/atomic"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Point is the machine's trim point, for any goroutine.
type Point struct {
	index atomic.Uint64
	found atomic.Pointer[foundBlock]
}

// foundBlock is the block that holds an index.
type foundBlock struct {
	index uint64
	block stream.Header
}

// Note is for the machine's goroutine. It reports whether the point has moved.
func (t *Point) Note(v *paxos.View) (moved bool) {
	index := v.TrimPoint()
	return t.index.Swap(index) != index
}

// Index returns it as last noted.
func (t *Point) Index() uint64 { return t.index.Load() }

// KnownOldest is Oldest without a read, which may hang. It goes by the log alone until Oldest has found the point's block.
func (t *Point) KnownOldest(log *store.Log) stream.Header { return t.oldest(log, false) }

// Oldest returns the first block of a log that readers may have.
func (t *Point) Oldest(log *store.Log) stream.Header { return t.oldest(log, true) }

func (t *Point) oldest(log *store.Log, mayRead bool) stream.Header {
	oldest, index := log.Oldest(), t.index.Load()
	if index <= oldest.FirstIndex {
		return oldest
	}
	found := t.found.Load()
	if found == nil || found.index != index {
		next := log.Last().NextIndex()
		if !mayRead && index < next {
			return oldest
		}
		block, err := log.OldestAfterTrim(index)
		if err != nil { // That block is being repaired.
			return stream.Header{Number: oldest.Number, FirstIndex: index}
		}
		found = &foundBlock{index, block}
		if index <= next {
			t.found.Store(found)
		}
	}
	if found.block.Number > oldest.Number {
		return found.block
	}
	return oldest
}
