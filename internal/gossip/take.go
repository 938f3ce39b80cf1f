package gossip

import (
	"slices"
	"time"
)

// take accepts a piece if a lane is waiting for it, and reports whether it kept it.
func (m *Machine) take(from *Peer, envelope Envelope, queue time.Duration, piece Piece) bool {
	m.learnHead(piece.Number)
	from.has, from.rate, from.blockRate = envelope.Has, envelope.Rate, envelope.BlockRate
	from.pieceAt, from.doubtedUntil = m.Now, 0
	l, s := m.find(from, envelope.Subscription)
	if s != nil && s.bulk {
		from.bulkAt = m.Now
	}
	if s != nil {
		m.carried(l, s, envelope, queue, &piece)
	}
	wanted := slices.ContainsFunc(m.tracks, func(t *track) bool {
		l := &t.lanes[piece.lane()]
		return piece.follows(l.cursor) && piece.Number < t.until && l.aheadBytes < maxAheadBytes/2
	})
	if !wanted {
		return false
	}
	h := m.keep(piece, m.wall)
	if h == nil {
		return false
	}
	m.notePiece(&piece)
	if piece.Parts > 1 && piece.Part == 0 {
		m.largest.raise(m.Now, float64(piece.Size*piece.Parts))
	}
	h.age = min(envelope.Age+queue, maxSpan)
	m.intake.add(m.Now, float64(piece.Size))
	m.flood(h, from)
	for _, t := range m.tracks {
		m.advance(t)
	}
	if s != nil && s == l.pulled {
		m.pulledIn(l, &piece)
	}
	m.wakeReaders(piece.Number)
	m.makeRoom(never)
	return true
}

// carried notes a piece that a subscription has brought, new or not.
func (m *Machine) carried(l *lane, s *subscription, envelope Envelope, queue time.Duration, piece *Piece) {
	switch s.received += int64(piece.cost()); {
	case piece.lane() != l.number || piece.from() > l.cursor: // it has left something out
		if s == l.pulled {
			m.penalize(s.peer, m.tuning.Trouble)
		}
		m.unsubscribe(l, s)
	case s == l.parent:
		racing := m.pace(l) > m.tuning.RacingPace
		l.debt.add(m.Now, envelope.Waited+queue, racing || m.starved(l))
		l.lag.add(m.Now, envelope.Age+queue, racing)
		l.flowed += min(m.Now-l.movedAt, pulseEvery/2)
		l.queue = l.queues.Add(l.flowed, queue, s.peer.Distance+2*pulseEvery)
		if m.wasCurrent(l.track) && m.holdsBack(l) {
			s.peer.LiveQueue, s.peer.LiveQueueAt = l.queue, m.Now
		}
		if m.cache.next(l.number, piece.after()) == nil {
			m.endPull(l)
		}
	case s.proving:
		m.adopt(l)
	}
}

// advance moves a track over all that the node holds.
func (m *Machine) advance(t *track) {
	for i := range t.lanes {
		l, steps := &t.lanes[i], 0
		for h := m.cache.next(i, l.cursor); h != nil && h.Number < t.until; h = m.cache.next(i, l.cursor) {
			l.cursor, l.ahead, l.aheadBytes = h.after(), append(l.ahead, aheadPiece{h.Number, h.cost()}), l.aheadBytes+h.cost()
			l.taken.Add(m.Now, float64(h.Size))
			m.spoolPiece(h)
			steps++
		}
		if steps > 0 {
			m.moved(l)
		}
		if steps > 1 { // the parent must not send what was held already
			m.grant(l, true)
		}
	}
	for t.frontier < t.until && m.cache.whole(t.frontier) {
		t.frontier++
	}
	for i := range t.lanes { // a whole block has nothing more for any lane, and the cores may trim it
		t.lanes[i].cursor = max(t.lanes[i].cursor, at(t.frontier, 0))
	}
	if t.standing {
		t.release(m.Now, t.frontier)
	}
}

// lose notes that a piece is no longer held. A track that still needs it goes back.
func (m *Machine) lose(t *track, piece *Piece) {
	l := &t.lanes[piece.lane()]
	switch after := piece.after(); {
	case after <= l.oldest || after > l.cursor:
	case piece.Number < t.base:
		l.oldest = after
	default:
		l.cursor, t.frontier = max(piece.from(), l.oldest), min(t.frontier, piece.Number)
		for len(l.ahead) > 0 && l.ahead[len(l.ahead)-1].number >= piece.Number {
			l.aheadBytes, l.ahead = l.aheadBytes-l.ahead[len(l.ahead)-1].cost, l.ahead[:len(l.ahead)-1]
		}
		m.unsubscribeAll(l)
	}
}
