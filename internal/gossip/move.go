package gossip

import "time"

func (m *Machine) ask(l *lane, p *Peer, behind, limit time.Duration) {
	m.lastID++
	l.asked = &subscription{peer: p, id: m.lastID, since: m.Now, behind: behind, credit: l.room()}
	m.expect(p)
	m.out.Send(p.conn, &Subscribe{
		ID: l.asked.id, Lane: l.number, From: l.cursor, Until: l.track.until, Credit: l.asked.credit,
		Weight: m.weight(l), Limit: clamp(limit, 0, maxSpan),
	})
}

func (m *Machine) onVerdict(p *Peer, verdict *Verdict) {
	l, s := m.find(p, verdict.ID)
	switch {
	case s == nil:
	case !verdict.Accepted:
		// The first refusals come of old prices, which the Status before this has mended.
		// On a long link, a second try takes too long.
		if l.refusals++; l.refusals > Lanes || s == l.parent || m.isLong(p) {
			p.refusedUntil[l.number] = m.Now + m.jitter(2*pulseEvery+8*p.Distance)
		}
		m.endSubscriptions(l, func(other *subscription) bool { return other == s })
	case s == l.asked:
		s.since = m.Now
		if s.proving = m.canCompare(l) && l.parent.peer != p; !s.proving {
			m.adopt(l)
		}
	}
}

// canCompare reports that a lane has a parent that keeps it moving, which another
// should not replace unseen.
func (m *Machine) canCompare(l *lane) bool {
	return l.parent != nil && !l.lost && m.IntakeRate > 0 && m.Now-l.movedAt < maxLag &&
		m.stall(l) == 0 && l.asked.gain < maxSpan/2
}

// prove judges a new parent by the queue that its first piece met.
func (m *Machine) prove(l *lane, queue time.Duration) {
	if excess := queue - l.debt.delay; excess > min(l.asked.gain, burst)+m.tuning.Margin && m.canCompare(l) && l.lag.delay < 2*burst {
		m.reject(l, excess)
	} else {
		m.adopt(l)
	}
}

// awaitProof gives up on a new parent that does not send what the old one has sent.
func (m *Machine) awaitProof(l *lane) {
	s := l.asked
	switch {
	case !m.canCompare(l):
		m.adopt(l)
	case s.firstAt == 0 && l.movedAt > s.since:
		s.firstAt = l.movedAt
	case s.firstAt > 0 && m.Now-s.firstAt > 2*burst+s.peer.Distance+s.behind:
		m.reject(l, m.Now-s.firstAt)
		s.peer.empty.raise(m.Now, float64(emptyPenalty))
	}
}

func (m *Machine) reject(l *lane, by time.Duration) {
	s := l.asked
	m.penalize(s.peer, max(urgency(by), s.gain))
	m.unsubscribe(l, func(other *subscription) bool { return other == s })
}

// adopt makes the neighbor that has accepted a lane's parent.
func (m *Machine) adopt(l *lane) {
	s := l.asked
	if old := l.parent; old != nil && old.peer != s.peer {
		m.leaveParent(l)
	}
	m.unsubscribe(l, func(other *subscription) bool { return other != s })
	l.parent, l.asked, s.proving = s, nil, false
	l.refusals, l.probes, l.turnAt, l.tempted, l.reviewAt = 0, 0, 0, false, m.Now+m.jitter(m.tuning.Review)
	m.follow(l)
}

// leaveParent notes a move to another parent, and remembers how the old one served.
func (m *Machine) leaveParent(l *lane) {
	p, why := l.parent.peer, "another is cheaper"
	if own, _ := m.lateness(l, m.parentRoute(l)); l.lost {
		why = "it stopped answering, or lost its own source"
		m.penalize(p, max(own, m.overdue(l)))
	} else if own > m.tuning.Margin {
		why = "it was too slow"
		if m.penalize(p, own); l.parent.received == 0 {
			p.empty.raise(m.Now, float64(emptyPenalty))
		}
	} else if l.dueAt > 0 && m.Now-l.dueAt > behindAfter { // or the lane would go round those that all wait
		why = "it had nothing to send"
		m.penalize(p, m.overdue(l))
	}
	common := l.track.commonDebt()
	l.debt = debt{owed: common}
	m.counters.Switches++
	m.decide("left the parent "+p.Address, why)
}

// unsubscribe ends the subscriptions of a lane that match, and tells their parents.
func (m *Machine) unsubscribe(l *lane, match func(*subscription) bool) {
	m.endSubscriptions(l, func(s *subscription) bool {
		if !match(s) {
			return false
		}
		m.out.Send(s.peer.conn, &Unsubscribe{s.id})
		return true
	})
}

// endSubscriptions forgets the subscriptions of a lane that match.
func (m *Machine) endSubscriptions(l *lane, match func(*subscription) bool) {
	if l.asked != nil && match(l.asked) {
		if l.asked = nil; l.parent == nil || l.lost {
			l.reviewAt = m.Now
		}
	}
	if l.parent != nil && match(l.parent) {
		l.parent, l.lost, l.reviewAt = nil, false, m.Now
	}
}
