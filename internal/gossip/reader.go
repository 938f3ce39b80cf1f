package gossip

import (
	"cmp"
	"slices"
	"time"
)

// trimmedAfter is how long a reader looks for its block, so that several sources
// have been called, before it believes that all have trimmed it.
const trimmedAfter = time.Second

// reader is a position in the stream, or in a run.
type reader struct {
	id Reader
	// index is the first command that it has not been given, or 0 in a run.
	index uint64
	// number is its next block, or 0 while that is unknown. It is only a hint until
	// placed. until is the first block that it does not want.
	number, until uint64
	placed        bool
	// first is the first block that it was given, or 0.
	first uint64
	// brief says that it will be closed after a few blocks.
	brief bool
	// track fetches for it. A reader that has all it needs may have none.
	track *track
	// waiting says that it was turned away, and is owed a Wake.
	waiting bool
	// movedAt is when it was opened or last got a block, and readAt when it last asked for one.
	movedAt, readAt time.Duration
	// searchAt is when it may next send a Find, and searches counts them.
	searchAt time.Duration
	searches int
	err      error
	errand   errand
	// sender is the neighbor whose errand this reader is, if any.
	sender *Peer
}

// OpenReader starts a reader at an index, on a node that is not a source.
func (m *Machine) OpenReader(now time.Duration, id Reader, index uint64) {
	m.open(now, readerAt(id, index, false))
}

// OpenBriefReader is OpenReader for one that will take only a few blocks.
func (m *Machine) OpenBriefReader(now time.Duration, id Reader, index uint64) {
	m.open(now, readerAt(id, index, true))
}

// Holds reports whether the block of an index is in memory.
func (m *Machine) Holds(index uint64) bool { return m.cache.whole(m.cache.find(index)) }

func readerAt(id Reader, index uint64, brief bool) *reader {
	r := &reader{id: id, index: max(index, 1), until: maxNumber, brief: brief}
	if r.index == 1 {
		r.number, r.placed = 1, true
	}
	return r
}

// OpenRun starts a reader of count blocks from the number first, which is at
// least FirstRunNumber. After the last of them, Next has nothing more.
func (m *Machine) OpenRun(now time.Duration, id Reader, first, count uint64) {
	m.open(now, &reader{id: id, number: first, until: first + count, placed: true})
}

func (m *Machine) open(now time.Duration, r *reader) {
	m.begin(now)
	m.CloseReader(r.id)
	r.movedAt, r.readAt = m.Now, m.Now
	m.readers, m.readersByID[r.id] = append(m.readers, r), r
	m.place(r)
	m.settle()
}

// CloseReader ends a reader.
func (m *Machine) CloseReader(id Reader) {
	if r := m.readersByID[id]; r != nil {
		m.leaveBookmark(r)
	}
	delete(m.readersByID, id)
	m.readers = slices.DeleteFunc(m.readers, func(r *reader) bool { return r.id == id })
}

// SkipEmpty has a reader look for the block that holds its index, and pass over any without commands before that.
func (m *Machine) SkipEmpty(now time.Duration, id Reader) {
	i := slices.IndexFunc(m.readers, func(r *reader) bool { return r.id == id })
	if i < 0 || !m.readers[i].placed || m.readers[i].index == 0 {
		return
	}
	m.begin(now)
	r := m.readers[i]
	r.number, r.placed, r.track = 0, false, nil
	if m.place(r); m.cache.whole(r.number) {
		m.wake(r)
	}
	m.settle()
}

// Next appends a reader's next block to buffer, and moves past it. The first
// block may begin before the reader's index. If nothing is appended and err is
// nil, Wake will follow. The only error is a *TrimmedError.
func (m *Machine) Next(now time.Duration, id Reader, buffer Block) (block Block, err error) {
	r := m.readersByID[id]
	if r == nil {
		return buffer, nil
	}
	m.begin(now)
	r.readAt = m.Now
	for r.number < r.until && m.cache.whole(r.number) {
		block = m.cache.block(buffer, r.number)
		if !r.placed && !m.confirm(r, block[len(buffer):]) {
			continue
		}
		if r.index > 0 {
			r.index = block[len(buffer)].FirstIndex + block[len(buffer)].Count
		}
		r.waiting, r.err, r.movedAt, r.first = false, nil, m.Now, cmp.Or(r.first, r.number)
		m.step(r)
		return block, nil
	}
	r.waiting = true
	if r.track == nil || m.starving(r.track) {
		m.place(r)
		m.settle()
	}
	return buffer, r.err
}

func (m *Machine) step(r *reader) {
	if r.number++; r.track != nil {
		r.track.release(m.Now, r.number)
	}
}

// starving reports that a track should grant credit without waiting for another event.
func (m *Machine) starving(t *track) bool {
	return slices.ContainsFunc(t.lanes[:], func(l lane) bool {
		return l.parent != nil && 2*(l.parent.credit-l.parent.received) < l.room()
	})
}

// confirm checks a hint against the signed block, and reports whether the reader
// starts there. An index that was yet to come is found by reading on.
func (m *Machine) confirm(r *reader, block Block) bool {
	switch {
	case block.covers(r.index):
		r.placed = true
	case block[0].FirstIndex <= r.index && r.number+uint64(m.blockRate()*maxBehind.Seconds()) >= m.head:
		m.step(r)
	default:
		r.number, r.track = 0, nil
	}
	return r.placed
}

// place finds a reader's block, and then its track.
func (m *Machine) place(r *reader) {
	if r.number == 0 {
		if r.number = m.cache.find(r.index); r.number == 0 && m.tick.Stamp > 0 && r.index >= m.tick.NextIndex {
			r.number = m.tick.Number + 1
		}
	}
	if r.number == 0 {
		m.search(r)
		return
	}
	missing := r.number
	for m.cache.whole(missing) {
		missing++
	}
	if r.track != nil && r.track.frontier == missing || missing >= r.until {
		return
	}
	r.track = nil
	if i := slices.IndexFunc(m.tracks, func(t *track) bool { return t.frontier == missing && t.until == r.until }); i >= 0 {
		r.track = m.tracks[i]
	} else if !r.waiting && missing > r.number {
		return // it may never get that far
	} else if len(m.tracks) < maxTracks || m.freeTrack(m.isLive(missing, r.until)) {
		r.track = m.openTrack(r.number, r.until, r.brief)
	}
	if t := r.track; t != nil {
		t.brief = t.brief && r.brief
		if t.release(m.Now, r.number); r.sender == nil {
			t.standing, t.usedAt, t.ownedAt = false, m.Now, m.Now
		}
	}
}

// isLive reports that a block is at the head of the stream.
func (m *Machine) isLive(number, until uint64) bool {
	return until == maxNumber && number+2*Lanes > m.head
}

// freeTrack closes a track to make room for another, and reports whether it could.
// One that has fetched all it may goes first, since its readers have blocks to go on
// with. Otherwise readers take turns, except those of the live stream.
func (m *Machine) freeTrack(forLive bool) bool {
	var oldest *track
	for _, t := range m.tracks {
		if m.isLive(t.frontier, t.until) || t.currentAt > 0 && m.Now-t.currentAt < aheadFor {
			continue
		}
		if t.base < t.frontier && !slices.ContainsFunc(t.lanes[:], func(l lane) bool { return !m.starved(&l) }) {
			m.closeTrack(t)
			return true
		}
		if oldest == nil || t.openedAt < oldest.openedAt {
			oldest = t
		}
	}
	if oldest == nil || !forLive && m.Now-oldest.openedAt <= lingerFor {
		return false
	}
	m.closeTrack(oldest)
	return true
}

func (m *Machine) wakeReaders(number uint64) {
	if m.cache.whole(number) {
		for _, r := range m.readers {
			if r.number == number {
				m.wake(r)
			}
		}
	}
}

func (m *Machine) wake(r *reader) {
	if r.waiting && r.sender == nil {
		r.waiting, r.readAt = false, m.Now
		m.out.Wake(r.id)
	}
}

// awaits reports whether a block is held for a reader.
func (m *Machine) awaits(number uint64) bool {
	for _, t := range m.tracks {
		if number >= t.base && number <= t.foremostCursor().block() {
			return true
		}
	}
	return m.isMarked(number) || slices.ContainsFunc(m.readers, func(r *reader) bool {
		return r.track != nil && m.Now-r.readAt < lingerFor && r.number <= number && number < r.track.frontier
	})
}

func (m *Machine) tendReaders() {
	if len(m.tracks) == maxTracks { // the next turn goes to whoever has waited longest
		slices.SortStableFunc(m.readers, func(a, b *reader) int { return cmp.Compare(a.movedAt, b.movedAt) })
	}
	for _, r := range m.readers {
		if m.tendErrand(r); !r.waiting {
			if m.Now-r.readAt > stalledAfter {
				r.track = nil
			}
			continue
		}
		if !r.placed && r.track != nil && m.orphaned(r) && m.Now-r.searchAt >= trimmedAfter/2 {
			r.number, r.track = 0, nil // nobody has the block, so the hint may be wrong
		}
		if r.placed && r.index > 0 && m.orphaned(r) && m.trimmedAround(r) {
			r.number, r.placed, r.track = 0, false, nil
		}
		if m.place(r); m.cache.whole(r.number) {
			m.wake(r)
		}
		if oldest := m.oldestIndex(); r.index > 0 && r.index < oldest && r.err == nil && m.Now-r.movedAt >= trimmedAfter && m.orphaned(r) {
			r.err = &TrimmedError{Oldest: oldest}
			m.wake(r)
		}
	}
}

// orphaned reports that no neighbor can go on with a reader.
func (m *Machine) orphaned(r *reader) bool {
	return r.track == nil || slices.ContainsFunc(r.track.lanes[:], func(l lane) bool { return l.orphanSince > 0 })
}

// trimmedAround reports that a source has a reader's index, but no longer its next
// block. The blocks in between then hold no command.
func (m *Machine) trimmedAround(r *reader) bool {
	return slices.ContainsFunc(m.Peers, func(p *Peer) bool {
		s := &p.Status
		return p.Source && len(s.Offers) > 0 && s.Offers[0][0].From.block() > r.number && 0 < s.OldestIndex && s.OldestIndex <= r.index
	})
}

// oldestIndex returns the oldest index that any neighboring source has or knows another to have, or 0.
func (m *Machine) oldestIndex() (oldest uint64) {
	for _, p := range m.Peers {
		if told := cmp.Or(p.Status.Elsewhere, p.Status.OldestIndex); p.Source && told > 0 {
			oldest = min(cmp.Or(oldest, told), told)
		}
	}
	return oldest
}

// search asks which block holds a reader's index: the sources, and two others in turn.
func (m *Machine) search(r *reader) {
	if m.Now < r.searchAt {
		return
	}
	r.searches++
	r.searchAt = m.Now + 2*pulseEvery
	for i, p := range m.Peers {
		if p.Source || (i+2*r.searches)%len(m.Peers) < 2 {
			m.out.Send(p.conn, &Find{r.index})
		}
	}
}

// onFound takes a hint. A source's replaces any other.
func (m *Machine) onFound(p *Peer, found *Found) {
	for _, r := range slices.Concat(m.readers, m.errands) {
		if !r.placed && (r.number == 0 || p.Source) && r.index == found.Index && found.Number > 0 && found.Number <= m.head {
			r.number = found.Number
			if m.place(r); m.cache.whole(r.number) {
				m.wake(r)
			}
		}
	}
}
