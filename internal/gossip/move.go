package gossip

import "time"

func (m *Machine) newSubscription(l *lane, p *Peer) *subscription {
	m.lastID++
	m.expect(p)
	return &subscription{peer: p, id: m.lastID, since: m.Now, credit: l.room()}
}

func (m *Machine) ask(l *lane, c candidate, limit time.Duration) {
	l.asked = m.newSubscription(l, c.peer)
	l.asked.behind, l.asked.descendants = c.quote.Behind, m.descendants(l)
	m.rank(l, l.asked)
	m.out.Send(c.peer.conn, &Subscribe{
		ID: l.asked.id, Lane: l.number, From: l.cursor, Until: l.track.until, Credit: l.asked.credit,
		Descendants: l.asked.descendants, Weight: m.weight(l), Limit: clamp(limit, 0, maxSpan), Room: c.grade < strained,
	})
}

func (m *Machine) onVerdict(p *Peer, verdict *Verdict) {
	l, s := m.find(p, verdict.ID)
	switch {
	case s == nil:
	case !verdict.Accepted:
		// The first refusals come of old prices, which the Status before this has mended.
		// In another zone, a second try takes too long.
		if s == l.asked {
			l.refusals++
		}
		if l.refusals > Lanes || s != l.asked || p.Far {
			p.refusedUntil[l.number] = m.Now + m.jitter(2*pulseEvery+8*p.Distance)
		}
		m.endSubscription(l, s)
	case s == l.asked:
		s.since = m.Now
		if s.proving = m.canCompare(l); !s.proving {
			m.adopt(l)
		}
	}
}

// cancelMove keeps a parent that was taken for lost, and has answered before the neighbor that was asked
// in its place. When all lines slow down together every parent is overdue, and a move would mend nothing.
func (m *Machine) cancelMove(l *lane) {
	m.unsubscribe(l, l.asked)
	m.follow(l)
}

// canCompare reports that a lane has a parent that keeps it moving, which another
// should not replace unseen.
func (m *Machine) canCompare(l *lane) bool {
	return !l.orphaned() && !l.asked.urgent && m.IntakeRate > 0 && m.Now-l.movedAt < maxLag && m.stall(l) == 0
}

// awaitProof gives up on a new parent that does not send what the old one has sent.
func (m *Machine) awaitProof(l *lane) {
	s := l.asked
	switch {
	case !m.canCompare(l):
		m.adopt(l)
	case s.firstAt == 0 && l.movedAt > s.since:
		s.firstAt = l.movedAt
	case s.firstAt > 0 && m.Now-s.firstAt > 2*m.slack(s.peer)+s.peer.Distance+s.behind:
		m.penalize(s.peer, maxBehind)
		m.doubt(l, s)
		m.unsubscribe(l, s)
	}
}

// adopt makes the neighbor that has accepted a lane's parent.
func (m *Machine) adopt(l *lane) {
	s := l.asked
	if m.keepsImport(l) {
		m.unsubscribe(l, s)
		return
	}
	if l.parent != nil {
		m.leaveParent(l)
	}
	m.unsubscribe(l, l.parent)
	l.parent, l.asked, s.proving = s, nil, false
	l.unanswered = 0
	l.refusals, l.probes, l.mendedSince, l.cheaper, l.reviewAt = 0, 0, 0, false, m.Now+m.jitter(m.tuning.Review)
	m.follow(l)
}

// leaveParent notes a move to another parent, and remembers how the old one served.
func (m *Machine) leaveParent(l *lane) {
	p, why := l.parent.peer, "another is better"
	if m.stall(l) > 0 {
		m.doubt(l, l.parent)
	}
	slow := m.slowness(l)
	switch {
	case l.lost:
		why = "it stopped answering, or lost its own source"
	case slow > 0:
		why = "it was too slow"
		m.penalize(p, slow)
		if p.Far {
			l.track.keepsLinksUntil = m.Now + m.tuning.Doubt
		}
	case m.deserted(l):
		why = "it had nothing to send"
		p.refusedUntil[l.number] = m.Now + maxLag
	case p.Status.sheds(l.number):
		why = "it asked for that"
	}
	yielded := l.parent.bulk && slow > 0 // on a full line, it is slow under any parent
	if t := l.track; !l.lost && (yielded || m.fallsBehind(l)) {
		t.calmFor = clamp(2*t.calmFor, pulseEvery/2, 2*fadeFor)
		t.calmUntil = m.Now + t.calmFor
	}
	l.debt = debt{}
	m.counters.Switches++
	m.decide("left the parent "+p.title(), why)
}

// staysCalm reports that a track has moved so often in vain that it must wait, or that all hosts are short of time and
// the parent is not at fault. Each move costs a copy of all that is under way. Those that surely relieve a line may go ahead.
func (m *Machine) staysCalm(l *lane, present, best candidate) bool {
	if present.grade == gone {
		return false
	}
	hasNoTime := m.allAreShort() && m.isLate(l) && m.slowness(l) == 0 && !m.overfills(l, present.peer)
	if m.Now >= l.track.calmUntil && !hasNoTime {
		return false
	}
	relievesLink := present.peer.Far && !best.peer.Far
	relievesParent := present.peer.Status.overloaded() && best.grade < strained
	relievesSource := l.drawsRun() && !best.peer.Source
	return !relievesLink && !relievesParent && !relievesSource
}

// penalize remembers that a neighbor was slow.
func (m *Machine) penalize(p *Peer, by time.Duration) {
	p.penalty.raise(m.Now, min(p.penalty.now(m.Now)+float64(by), float64(maxBehind)))
}

// noteLinkQueue holds the queue on a link to another zone against all who are probably
// behind that link. A lost packet holds a piece up for a round trip or two, which is no queue.
func (m *Machine) noteLinkQueue(l *lane) {
	far := l.parent.peer
	if !far.Far || far.Status.overloaded() {
		return
	}
	queue := far.queue - 2*far.Distance - m.busyFor(far)
	if m.holdsBack(l) && m.slowness(l) > 0 && !m.isBehind(l.cursor) { // a laggard's backlog is no queue
		queue = max(queue, min(l.debt.delay, maxLag))
	}
	for _, p := range m.Peers {
		if queue > m.tuning.Slack && p.Far && sameLink(far, p) {
			p.penalty.raise(m.Now, float64(min(queue, maxLag)))
		}
	}
}

// unsubscribe ends a lane's subscription, unless that is nil, and tells the neighbor.
func (m *Machine) unsubscribe(l *lane, s *subscription) {
	if s != nil {
		m.out.Send(s.peer.conn, &Unsubscribe{s.id})
		m.endSubscription(l, s)
	}
}

func (m *Machine) unsubscribeAll(l *lane) {
	m.unsubscribe(l, l.pulled)
	m.unsubscribe(l, l.asked)
	m.unsubscribe(l, l.parent)
}

func (m *Machine) endSubscription(l *lane, s *subscription) {
	switch s {
	case l.pulled:
		l.pulled = nil
	case l.asked:
		l.asked = nil
		if l.orphaned() {
			l.reviewAt = m.Now
		}
	case l.parent:
		l.parent, l.lost, l.reviewAt = nil, false, m.Now
	}
}

// doubt remembers a relay that answers, and has sent nothing of what it says it has.
func (m *Machine) doubt(l *lane, s *subscription) {
	if p := s.peer; !p.Source && !p.suspect && m.holds(p, l) && p.pieceAt < max(s.since, l.dueAt) {
		p.doubtedUntil = m.Now + m.tuning.Doubt
	}
}
