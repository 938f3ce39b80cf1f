package gossip

// Only sources have all blocks. A node that reaches none, and needs a block that no neighbor offers, sends one
// of them on an errand. That neighbor opens a reader in the same place, so that it fetches and offers the blocks
// as it would its own. An errand lasts while it is repeated, and never leads to another.

import (
	"slices"
	"time"
)

const (
	// A reader sends an Errand once it has waited for errandAfter, in which a source would have answered a call.
	// It repeats that each errandEvery, and tries another neighbor after errandPatience.
	errandAfter, errandEvery, errandPatience = maxLag, 4 * pulseEvery, maxBehind
	// maxErrands leaves a place in a Status for the node's own live stream.
	maxErrands = maxOffers - 1
)

// errand is what a reader has asked of a neighbor.
type errand struct {
	runner *Peer
	// servedAt is when it was first sent, or the reader last had parents.
	sentAt, servedAt time.Duration
}

// tendErrand starts, repeats or ends the errand of one of the node's own readers.
func (m *Machine) tendErrand(r *reader) {
	e := &r.errand
	if !m.needsRunner(r) {
		*e = errand{servedAt: m.Now}
		return
	}
	if !r.waiting || !m.orphaned(r) {
		e.servedAt = m.Now
	}
	if stranded := m.Now - max(e.servedAt, r.movedAt); stranded > errandPatience || stranded > errandAfter && e.runner == nil {
		*e = errand{runner: m.pickRunner(e.runner), servedAt: m.Now}
	}
	if slices.Contains(m.Peers, e.runner) && m.Now-e.sentAt >= errandEvery {
		e.sentAt = m.Now
		m.out.Send(e.runner.conn, &Errand{Reader: r.id, Index: r.index, Number: r.placedNumber(), Until: r.until})
	}
}

// needsRunner reports a reader of the past, on a node that hears of the stream and reaches no source.
func (m *Machine) needsRunner(r *reader) bool {
	return m.inThePast(r) && m.Now-m.freshAt < maxLag && !slices.ContainsFunc(m.Peers, func(p *Peer) bool { return p.Source })
}

func (m *Machine) inThePast(r *reader) bool { return r.index < m.tick.NextIndex && r.number < r.until }

// ReadsThePast reports that a reader has yet to get a run, or a block that is older than the last tick.
// That may be an empty one, which it has missed in a quiet time and no neighbor has kept.
func (m *Machine) ReadsThePast() bool {
	needs := func(r *reader) bool { return m.inThePast(r) || r.waiting && r.placed && r.number <= m.tick.Number }
	return slices.ContainsFunc(m.readers, needs) || slices.ContainsFunc(m.errands, needs)
}

// pickRunner returns a neighbor at random, and the former one only if there is no other. It may return nil.
func (m *Machine) pickRunner(former *Peer) *Peer {
	for _, i := range m.random.Perm(len(m.Peers)) {
		if p := m.Peers[i]; p != former && m.responsive(p) {
			return p
		}
	}
	return former
}

func (r *reader) placedNumber() uint64 {
	if !r.placed {
		return 0
	}
	return r.number
}

// onErrand opens a reader for a neighbor, or moves it to where that neighbor's is now.
func (m *Machine) onErrand(p *Peer, e *Errand) {
	if !m.mayRun(e) {
		return
	}
	i := slices.IndexFunc(m.errands, func(r *reader) bool { return r.sender == p && r.id == e.Reader })
	if i < 0 && len(m.errands) == maxErrands {
		return
	}
	if i < 0 {
		i, m.errands = len(m.errands), append(m.errands, &reader{})
	}
	r := m.errands[i]
	if m.Now-r.readAt < errandEvery/2 {
		return
	}
	if r.until != e.Until || e.Number < r.placedNumber() || e.Number == 0 && e.Index != r.index {
		*r = reader{id: e.Reader, sender: p, index: e.Index, until: e.Until, waiting: true}
	}
	if r.readAt = m.Now; e.Number > 0 {
		r.number, r.placed = e.Number, true
	}
	if m.place(r); r.track != nil {
		r.track.release(m.Now, r.number)
	}
	m.tell(p)
}

// mayRun reports an errand that cannot take the place of the node's own live stream, being a run or behind that.
// One that leaps leaves a track behind, so it must leave room for those of the node's own readers too.
func (m *Machine) mayRun(e *Errand) bool {
	if len(m.tracks) == 0 || len(m.tracks) >= 2*maxOffers {
		return false
	}
	if live := m.tracks[0]; !m.onStream(live) || !live.standing && !m.isOwn(live) {
		return false
	}
	if e.Number >= FirstRunNumber {
		return e.Number < e.Until && e.Until < maxNumber
	}
	return e.Until == maxNumber && e.Number < m.tracks[0].frontier && e.Index < m.tick.NextIndex
}

// runErrands ends those that are no longer repeated, and keeps the others fetching.
func (m *Machine) runErrands() {
	m.errands = slices.DeleteFunc(m.errands, func(r *reader) bool { return m.Now-r.readAt > errandAfter })
	for _, r := range m.errands {
		m.place(r)
	}
}
