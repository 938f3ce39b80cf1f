package intake

import (
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// search has the log searched for repeats that the core's cache could not answer. A holder
// has one search at a time, and what a client misses meanwhile is joined into its next.
func (in *Intake) search(h *holder, miss sequencer.Outcome) {
	for i := range h.misses {
		if waiting := &h.misses[i]; waiting.Client == miss.Client && waiting.Turn == miss.Turn {
			end := max(waiting.Seq+waiting.Count, miss.Seq+miss.Count)
			waiting.Seq = min(waiting.Seq, miss.Seq)
			waiting.Count, waiting.Block = end-waiting.Seq, max(waiting.Block, miss.Block)
			return
		}
	}
	h.misses = append(h.misses, miss)
	if !h.searching {
		h.searching = true
		go in.runSearches(h)
	}
}

func (in *Intake) runSearches(h *holder) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for len(h.misses) > 0 {
		miss := h.misses[0]
		h.misses = h.misses[1:]
		if len(in.listeners[miss.Client]) == 0 {
			continue
		}
		var found []sequencer.Outcome
		in.unlocked(func() { found = sequencer.Search(miss, in.readUnlessClosed) })
		if in.isClosed() { // which may have cut the search short
			return
		}
		in.tell(found)
	}
	h.searching = false
}

func (in *Intake) readUnlessClosed(number uint64) (stream.Block, error) {
	if in.isClosed() {
		return stream.Block{}, errClosing
	}
	return in.core.ReadBlock(number)
}

func (in *Intake) isClosed() bool {
	select {
	case <-in.closed:
		return true
	default:
		return false
	}
}
