package spool

// Writing all of a fast stream would cost more than relaying it does. So each block lingers in memory, where gossip
// holds it anyway, and is written only if a worker is behind by then. A slow stream is written in any case, since
// an application without a name comes back too.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// A worker is behind once it has left a block for overdueAfter. Blocks linger for longer, so that
	// some before its place are written too: it may have been sent more than it has stored.
	chooseEvery  = stream.DeliveryDeadline / 8
	overdueAfter = 2 * chooseEvery
	lingerFor    = 3 * chooseEvery
	// partsWithin is how long a block waits for its next piece.
	partsWithin = 15 * stream.DeliveryDeadline
	// maxLingeringBytes and maxDueBytes bound the blocks that linger, and those that wait for the disk.
	maxLingeringBytes, maxDueBytes = 64 << 20, 64 << 20
	// Beyond crowdedBytes, as when a reader catches up, blocks are chosen at once, and no more than roomyBytes linger on.
	crowdedBytes, roomyBytes = 48 << 20, 32 << 20
	// A stream is slow while it is at most slowBurst bytes ahead of slowRate, in bytes a second. What
	// a fast one has sent beyond that is forgotten, but for slowRelapse.
	slowRate, slowBurst, slowRelapse = 256 << 10, 8 << 20, 1 << 20
)

// block is the pieces that have come of one.
type block struct {
	number, firstIndex, nextIndex uint64
	pieces                        []Entry // by part
	missing, bytes                int
	// cameAt is when its last piece did, and slow says that the stream was so then.
	cameAt time.Time
	slow   bool
}

func releaseBlocks(blocks []*block) {
	for _, b := range blocks {
		b.release()
	}
}

func (b *block) release() {
	for _, e := range b.pieces {
		if e.Piece != nil {
			e.Release()
		}
	}
}

// arrivals are the blocks that linger. The spool's mutex guards it.
type arrivals struct {
	byNumber map[uint64]*block
	bytes    int
	// completed has the numbers of recent whole blocks, so that a late copy of a piece begins no other.
	completed [1024]uint64
	// ahead is how many bytes the stream was ahead of slowRate at a time.
	ahead   float64
	aheadAt time.Time
	// timer is nil unless a choice is to come. hurried says that it has been brought forward.
	timer   *time.Timer
	hurried bool
}

// isSlow counts the bytes that have come, and reports whether the stream is slow even so.
func (a *arrivals) isSlow(now time.Time, bytes int) bool {
	a.ahead = min(max(a.ahead-slowRate*now.Sub(a.aheadAt).Seconds(), 0)+float64(bytes), slowBurst+slowRelapse)
	a.aheadAt = now
	return a.ahead <= slowBurst
}

// drop releases the blocks that match.
func (a *arrivals) drop(match func(*block) bool) {
	for _, b := range a.byNumber {
		if match(b) {
			a.remove(b)
			b.release()
		}
	}
}

func (a *arrivals) remove(b *block) {
	delete(a.byNumber, b.number)
	a.bytes -= b.bytes
}

// Offer hands over any checked piece of the stream that has come, in any order.
func (s *Spool) Offer(e Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := &s.arrivals
	b, completed := a.byNumber[e.Number], &a.completed[e.Number%uint64(len(a.completed))]
	unwanted := s.closed || e.Count == 0 || *completed == e.Number || a.bytes >= maxLingeringBytes
	if unwanted || b != nil && (e.Parts != len(b.pieces) || b.pieces[e.Part].Piece != nil) {
		e.Release()
		return
	}
	if b == nil {
		b = &block{number: e.Number, firstIndex: e.FirstIndex, nextIndex: e.NextIndex(), pieces: make([]Entry, e.Parts), missing: e.Parts}
		a.byNumber[e.Number] = b
	}
	b.pieces[e.Part], b.cameAt = e, time.Now()
	b.bytes, a.bytes = b.bytes+costOf(e), a.bytes+costOf(e)
	if b.missing--; b.missing == 0 {
		*completed, b.slow = e.Number, a.isSlow(b.cameAt, b.bytes)
	}
	switch {
	case a.timer == nil:
		a.timer = time.AfterFunc(chooseEvery, s.review)
	case a.bytes > crowdedBytes && !a.hurried:
		a.hurried = a.timer.Stop()
		if a.hurried {
			a.timer.Reset(0)
		}
	}
}

// review has a goroutine of its own, so that a disk that hangs keeps no block in memory that nobody wants.
func (s *Spool) review() {
	slowest, unknown := s.config.Workers()
	s.mu.Lock()
	defer s.mu.Unlock()
	a := &s.arrivals
	if !s.closed {
		s.choose(slowest, unknown, overdueAfter)
	}
	if a.timer, a.hurried = nil, false; len(a.byNumber) > 0 && !s.closed {
		a.timer = time.AfterFunc(chooseEvery, s.review)
	}
}

// choose hands the writer the blocks to keep, and releases those that have lingered in vain. The caller holds the mutex.
func (s *Spool) choose(slowest uint64, unknown bool, patience time.Duration) {
	a, now := &s.arrivals, time.Now()
	var whole []*block
	for _, b := range a.byNumber {
		if b.missing == 0 {
			whole = append(whole, b)
		}
	}
	slices.SortFunc(whole, func(a, b *block) int { return cmp.Compare(a.number, b.number) })
	switch {
	case !unknown:
		s.floor = slowest
	case len(whole) > 0: // That worker is where it was last seen, or else it is new.
		s.floor = min(s.floor, slowest, whole[len(whole)-1].nextIndex)
	}
	crowded, from := a.bytes > crowdedBytes, s.firstOwed(whole, now.Add(-patience))
	for i, b := range whole {
		switch {
		case b.slow || i >= from:
			a.remove(b)
			s.queue(b)
		case b.nextIndex >= s.floor: // A worker may yet want it, or its proof names it.
		case s.floor == math.MaxUint64 || now.Sub(b.cameAt) >= lingerFor || crowded && a.bytes > roomyBytes:
			a.remove(b)
			b.release()
		}
	}
	a.drop(func(b *block) bool {
		age := now.Sub(b.cameAt)
		return b.missing > 0 && (age >= partsWithin || crowded && age >= lingerFor)
	})
}

// firstOwed returns from which of some sorted blocks on to write for the workers: none,
// unless one lacks a block that had come by a time, or too many to linger.
func (s *Spool) firstOwed(blocks []*block, by time.Time) int {
	from, bytes, overdue := len(blocks), 0, false
	for from > 0 && blocks[from-1].nextIndex > s.floor {
		from--
		bytes, overdue = bytes+blocks[from].bytes, overdue || !blocks[from].cameAt.After(by)
	}
	if !overdue && bytes <= roomyBytes {
		return len(blocks)
	}
	for from > 0 && blocks[from-1].nextIndex == blocks[from].firstIndex {
		from--
	}
	return from
}

// queue takes over a block. A disk that is too slow loses the oldest, since gossip holds many of the newest anyway.
func (s *Spool) queue(b *block) {
	if b.nextIndex <= s.oldestIndex || s.extentOf(b.firstIndex) != nil {
		b.release()
		return
	}
	for s.dueBytes >= maxDueBytes {
		s.dropFirstDue()
	}
	s.due, s.dueBytes = append(s.due, b), s.dueBytes+b.bytes
	s.wake.Raise()
}

func (s *Spool) dropFirstDue() {
	s.due[0].release()
	s.due[0], s.due, s.dueBytes = nil, s.due[1:], s.dueBytes-s.due[0].bytes
}
