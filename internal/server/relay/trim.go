package relay

// Ticks tell of the trim point, so that a receiver takes no new reader for commands that it still
// has in memory. One that is under way reads on: a tick may overtake the blocks before a trim at the head.

import (
	"errors"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// SetTrimmed tells a core's relay of the trim point, for which History.Oldest
// already allows. It is cheap and never blocks.
func (r *Relay) SetTrimmed(before uint64) {
	if r.source.trimmedBefore.Swap(before) != before {
		r.source.wake.Raise()
	}
}

// SetArchive tells a core's relay where readers may find what is trimmed.
func (r *Relay) SetArchive(location string) {
	r.lock()
	defer r.unlock()
	r.trim.Archive = location
}

// tellOfArchive adds the archive's location to an error that says "trimmed".
func (r *Relay) tellOfArchive(err error) {
	if trimmed, is := errors.AsType[*subscribe.TrimmedError](err); is {
		r.lock()
		defer r.unlock()
		trimmed.Archive = r.trim.Archive
	}
}

// keptBefore returns the trim point if this core's log begins after it, as it may after an upgrade. Most
// cores then have the commands between. Otherwise it is 0.
func (s *source) keptBefore(oldest uint64) uint64 {
	if point := s.trimmedBefore.Load(); point < oldest {
		return point
	}
	return 0
}

// goneBefore returns the first index that a trim leaves. Cores keep the whole block at its index.
func goneBefore(t stream.Trim) uint64 { return min(t.Before, t.Oldest) }

// hearTrim takes a tick's word, unless its core is behind. The caller holds the mutex, as for all below.
func (r *Relay) hearTrim(t stream.Tick) {
	if goneBefore(t.Trim) >= goneBefore(r.trim) {
		r.trim, r.trimTick = t.Trim, t
		r.trimSpool()
	}
}

func (c *cursor) refuseTrimmed(at subscribe.Position, oldest uint64) error {
	c.abandon(at)
	return &subscribe.TrimmedError{Index: at.Index, Oldest: oldest}
}
