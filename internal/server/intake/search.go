package intake

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// A search waits for a block that is damaged or not yet written, until no core seems to have it.
const (
	rereadEvery = stream.DeliveryDeadline / 20
	mostRereads = 300
)

// ErrComing says that a block is in a hole which another core may fill.
var ErrComing = errors.New("the block has yet to come from another core")

// search has the log searched for repeats that the core's cache could not answer. A holder
// has one search at a time, and what a client misses meanwhile is joined into its next.
func (in *Intake) search(holder sequencer.Holder, miss sequencer.Outcome) {
	misses, searching := in.misses[holder]
	for i := range misses {
		if waiting := &misses[i]; waiting.Client == miss.Client && waiting.Turn == miss.Turn {
			end := max(waiting.Seq+waiting.Count, miss.Seq+miss.Count)
			waiting.Seq = min(waiting.Seq, miss.Seq)
			waiting.Count, waiting.Block = end-waiting.Seq, max(waiting.Block, miss.Block)
			return
		}
	}
	in.misses[holder] = append(misses, miss)
	if !searching {
		go in.runSearches(holder)
	}
}

func (in *Intake) runSearches(holder sequencer.Holder) {
	in.mu.Lock()
	defer in.mu.Unlock()
	defer delete(in.misses, holder)
	for len(in.misses[holder]) > 0 {
		miss := in.misses[holder][0]
		in.misses[holder] = in.misses[holder][1:]
		if len(in.listeners[miss.Client]) == 0 {
			continue
		}
		var found []sequencer.Outcome
		in.unlocked(func() { found = sequencer.Search(miss, in.readPatiently) })
		if in.isClosed() { // which may have cut the search short
			return
		}
		in.tell(found)
	}
}

func (in *Intake) readPatiently(number uint64) (stream.Block, error) {
	for tries := 0; !in.isClosed(); tries++ {
		block, err := in.core.ReadBlock(number)
		if errors.Is(err, ErrComing) {
			tries = 0
		}
		if err == nil || errors.Is(err, store.ErrTrimmed) || tries == mostRereads {
			return block, err
		}
		select {
		case <-time.After(rereadEvery):
		case <-in.closed:
		}
	}
	return stream.Block{}, errClosing
}

func (in *Intake) isClosed() bool {
	select {
	case <-in.closed:
		return true
	default:
		return false
	}
}
