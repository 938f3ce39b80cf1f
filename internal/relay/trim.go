package relay

// Ticks tell of an operator's trim, so that a receiver takes no new reader for commands that it still
// has in memory. One that is under way reads on: a tick may overtake the blocks before a trim at the head.

import (
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
)

// SetTrimmed tells a core's relay of the operators' furthest trim, for which History.Oldest
// already allows. It is cheap and never blocks.
func (r *Relay) SetTrimmed(before uint64) {
	if r.source.trimmedBefore.Swap(before) != before {
		r.source.wake.Raise()
	}
}

// SetKeptElsewhere tells a core's relay of the first index that another core has, or of 0. It is cheap and never blocks.
func (r *Relay) SetKeptElsewhere(first uint64) { r.source.elsewhere.Store(first) }

// keptBefore returns the first index that another core has and no operator has trimmed, if that is before oldest. Otherwise it is 0.
func (s *source) keptBefore(oldest uint64) uint64 {
	first := s.elsewhere.Load()
	if kept := max(first, s.trimmedBefore.Load()); first > 0 && kept < oldest {
		return kept
	}
	return 0
}

// SetKeptApart tells a core's relay what other cores have whose logs end before its own begins. It is cheap and never blocks.
func (r *Relay) SetKeptApart(runs []stream.Indexes) { r.source.apart.Store(&runs) }

// keptApart returns what no operator has trimmed of that.
func (s *source) keptApart() (runs []stream.Indexes) {
	if told := s.apart.Load(); told != nil {
		for _, run := range *told {
			if run.First = max(run.First, s.trimmedBefore.Load()); run.First < run.Next {
				runs = append(runs, run)
			}
		}
	}
	return runs
}

// goneBefore returns the first index that a trim leaves. Cores keep the whole block at its index.
func goneBefore(t stream.Trim) uint64 { return min(t.Before, t.Oldest) }

// hearTrim takes a tick's word, unless its core is behind. The caller holds the mutex, as for all below.
func (r *Relay) hearTrim(t stream.Trim) {
	if goneBefore(t) >= goneBefore(r.trim) {
		r.trim = t
		r.trimSpool()
	}
}

func (c *cursor) refuseTrimmed(at subscribe.Position, oldest uint64) error {
	c.abandon(at)
	return &subscribe.TrimmedError{Index: at.Index, Oldest: oldest}
}
