package main

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// epochs has the indexes that readers have got in each epoch of one record. A record
// has several if the cores had a blackout.
type epochs struct {
	mu     sync.Mutex // guards ranges
	ranges map[uint64]indexRange
}

type indexRange struct{ first, last uint64 }

// note returns the stretch of indexes that a command shows to have two epochs, or the zero one: epochs rise with the index.
func (e *epochs) note(index, epoch uint64) (both history.Renaming) {
	e.mu.Lock()
	defer e.mu.Unlock()
	first, last := index, index
	for other, r := range e.ranges {
		if other < epoch && r.last >= index {
			last = max(last, r.last)
			both = history.Renaming{First: first, Last: last}
		} else if other > epoch && r.first <= index {
			first = min(first, r.first)
			both = history.Renaming{First: first, Last: last}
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
	return both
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
func (w *workload) noteEpoch(index, epoch uint64) {
	if epoch <= w.parent {
		return
	}
	if both := w.epochs.note(index, epoch); both.First > 0 {
		w.write(func(h *history.History) { h.Renamings = append(h.Renamings, both) })
	}
}

// mustBeUnprovable follows the refusal of a position whose commands all come again. With a proof, that is right only if the last is trimmed.
func (w *workload) mustBeUnprovable(who string, at tidewater.Position) {
	trimmed := func(core string) bool {
		_, code := w.readAt(core, tidewater.From(at.Index-1))
		return code == "out_of_range"
	}
	if at.Proof != "" && !slices.ContainsFunc(w.cores, trimmed) {
		w.trouble("%s got a false EpochError at %+v", who, at)
	}
}

// mustBeRenamed follows the refusal of a bare position. That is right only if its last command has a later epoch now.
func (w *workload) mustBeRenamed(who string, index, epoch uint64) {
	w.eventually("a reason for the refusal of "+who, func() error {
		for _, core := range w.cores {
			var page struct {
				Epoch uint64 `json:",string"`
			}
			code := w.api.call(w.ctx, time.Second, core, "SubscribeService/Read", map[string]uint64{"fromIndex": index, "limit": 1}, &page)
			if page.Epoch > epoch {
				w.noteEpoch(index, page.Epoch)
				return nil
			} else if _, later := w.epochs.upTo(index); code == "out_of_range" && later > epoch {
				return nil
			}
		}
		return fmt.Errorf("index %d is still in epoch %d", index, epoch)
	})
}
