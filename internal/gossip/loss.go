package gossip

import "time"

// moved notes that a lane's cursor has moved.
func (m *Machine) moved(l *lane) {
	sameParent := l.probes == 0 || (l.parent != nil && l.parent.since < l.movedAt)
	if l.pulled == nil && sameParent {
		l.gaps.Add(min(m.Now-l.movedAt, longestQuiet))
		if l.dueAt > 0 {
			l.dueWaits.Add(min(m.Now-l.dueAt, longestQuiet))
		}
	}
	l.movedAt, l.dueAt, l.probes, l.pulls = m.Now, 0, 0, 0
}

// isDue reports that a lane's next piece is known to exist, and has room.
func (m *Machine) isDue(l *lane) bool {
	t, next := l.track, firstIn(l.number, l.cursor)
	if m.starved(l) {
		return false
	}
	if b := m.cache.blocks[t.frontier]; b != nil && l.cursor.block() <= t.frontier {
		if part := int((uint64(l.number) - t.frontier) % Lanes); part < len(b.pieces) {
			return true
		}
	}
	if t.until < maxNumber {
		return next < t.until
	}
	return next <= m.head || (l.parent != nil && m.holds(l.parent.peer, l))
}

// holds reports that a neighbor has advertised a lane's next piece.
func (m *Machine) holds(p *Peer, l *lane) bool {
	if !m.isBehind(l.cursor) && p.has[l.number].block() > firstIn(l.number, l.cursor) {
		return true
	}
	for i := range p.Status.Offers {
		if r := &p.Status.Offers[i][l.number]; r.From <= l.cursor && r.Next.block() > firstIn(l.number, l.cursor) {
			return true
		}
	}
	return false
}

// unanswered reports that a Subscribe's answer is overdue. After several such, the fault
// may be a queue on the node's own line, so the wait doubles.
func (m *Machine) unanswered(l *lane) bool {
	s := l.asked
	if l.unanswered >= 2 && !m.clogged(s.peer) {
		return m.reached(s.since + min(m.timeout(s.peer)<<min(l.unanswered-1, 3), 4*s.peer.Distance+2*longestQuiet))
	}
	return m.silent(s.peer) || m.reached(s.since+min(4*m.timeout(s.peer), 2*s.peer.Distance+m.tuning.Slack))
}

// watch is the loss timer. A parent is probed when a piece is overdue or the lane
// is quiet for longer than usual, each time twice as late. It is lost if it does
// not answer.
func (m *Machine) watch(l *lane) {
	if due := m.isDue(l); !due {
		l.dueAt = 0
	} else if l.dueAt == 0 {
		l.dueAt, l.patience = m.Now, 0.5+m.random.Float64()
	}
	if s := l.asked; s != nil && s.proving {
		m.awaitProof(l)
	} else if s != nil && m.unanswered(l) {
		l.unanswered++
		s.peer.refusedUntil[l.number] = m.Now + m.timeout(s.peer)
		m.unsubscribe(l, s)
		m.rollCall(s.peer)
	}
	if l.parent == nil {
		return
	}
	p := l.parent.peer
	wait := l.gaps.Timeout() + m.timeout(p)
	if l.dueAt > 0 {
		wait = min(wait, max(l.dueAt-p.heardAt, 0)+l.dueWaits.Timeout()+(m.timeout(p)-p.Distance)/2)
	}
	if p.probedAt == 0 && !m.trustsSilence(l) && m.reached(p.heardAt+min(wait<<min(l.probes, 8), longestQuiet)) {
		l.probes++
		m.probe(p)
	}
	cutOff := p.Source && !m.holds(p, l) && len(p.Status.Offers) > 0 && !p.Status.Offers[0][0].Fed
	if lost := (m.silent(p) && !m.mended(l)) || cutOff; lost != l.lost {
		l.lost, l.reviewAt = lost, m.Now
		if !lost && !p.suspect {
			m.cancelMove(l)
		}
	}
	if !l.lost && m.stuck(l) {
		m.unfeed(l)
	}
}

// stall returns for how long a lane's piece has been overdue.
func (m *Machine) stall(l *lane) time.Duration {
	if l.dueAt == 0 || l.parent == nil {
		return 0
	}
	p := l.parent.peer
	since := max(l.dueAt+min(l.dueWaits.Timeout(), m.tuning.Trouble), l.parent.since+l.parent.behind)
	// However slow its answers have become, others are quicker.
	return max(m.Now-since-min(m.timeout(p), 2*p.Distance+longestQuiet/2)-m.busyFor(p), 0)
}

// stuck reports a stall that has gone on for so long that no child should join.
func (m *Machine) stuck(l *lane) bool { return l.dueAt > 0 && m.stall(l) > m.tuning.Slack }

// deserted reports that a lane has had nothing of use from its parent for so long that
// the nodes above it have had their turn to mend that, the highest first.
func (m *Machine) deserted(l *lane) bool {
	t := &m.tuning
	if l.mendedSince > 0 && m.Now-l.mendedSince > t.Patience {
		return true
	}
	wait := time.Duration(l.patience * float64(t.Patience))
	if l.route.Fed || l.dueAt-l.movedAt <= maxLag { // or else they had their turn while nothing was known to be due
		wait += min(2*l.route.Delay+time.Duration(len(l.route.Path))*t.Slack/2, 3*t.Patience/2)
	}
	return m.stall(l) > 0 && !m.isWorkedFor(l) && (m.Now-l.dueAt > wait || m.pressed(l) || l.parent.peer.doubtedUntil > m.Now)
}

// pressed reports a lane that has stood still for so long that the next try must work, and not
// so long that the promise is lost anyway. Its piece may have been known to exist only lately.
func (m *Machine) pressed(l *lane) bool {
	still := m.Now - l.movedAt
	return l.dueAt > 0 && still > time.Duration((0.5+l.patience)*float64(maxLag/4)) && still < maxLag
}

func (t *track) foremostCursor() (foremost Position) {
	for i := range t.lanes {
		foremost = max(foremost, t.lanes[i].cursor)
	}
	return foremost
}

// busyFor returns how long the stream's large commands may keep a neighbor busy,
// which is no fault of that neighbor.
func (m *Machine) busyFor(p *Peer) time.Duration {
	return time.Duration(min(2*m.largest.now(m.Now)/float64(max(p.Status.Capacity, 1)), longestQuiet.Seconds()) * float64(time.Second))
}

// slack returns the delay from a neighbor that is no sign of trouble.
func (m *Machine) slack(p *Peer) time.Duration { return m.tuning.Slack + m.busyFor(p) }
