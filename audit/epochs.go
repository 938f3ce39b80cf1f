package main

import "sync"

// epochs has the indexes that readers have got in each epoch of one record. A record
// has several if the cores had a blackout.
type epochs struct {
	mu     sync.Mutex // guards ranges
	ranges map[uint64]indexRange
}

type indexRange struct{ first, last uint64 }

// note reports whether a command's epoch fits what other readers got: epochs rise with the index.
func (e *epochs) note(index, epoch uint64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for other, r := range e.ranges {
		if other < epoch && r.last >= index || other > epoch && r.first <= index {
			return false
		}
	}
	r, seen := e.ranges[epoch]
	if !seen {
		r.first = index
	}
	if e.ranges == nil {
		e.ranges = map[uint64]indexRange{}
	}
	e.ranges[epoch] = indexRange{min(r.first, index), max(r.last, index)}
	return true
}

// upTo returns the highest index, up to a limit, whose epoch is known, or two zeros.
func (e *epochs) upTo(limit uint64) (index, epoch uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for number, r := range e.ranges {
		if r.first <= limit && number > epoch {
			index, epoch = min(r.last, limit), number
		}
	}
	return index, epoch
}

// noteEpoch takes a command that a reader has got, unless it is from before the record's restore.
func (w *workload) noteEpoch(reader string, index, epoch uint64) {
	if epoch > w.parent && !w.epochs.note(index, epoch) {
		w.trouble("%s got index %d in epoch %d, and others did not", reader, index, epoch)
	}
}
