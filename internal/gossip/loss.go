package gossip

import (
	"cmp"
	"slices"
	"time"
)

const (
	// longestQuiet is the most time that a silent parent goes without a probe.
	longestQuiet = 500 * time.Millisecond
	// A node in need replaces a link whose answer is overdue by replaceAfter. The
	// neighbor may be well, and only the connection forgotten by a firewall.
	replaceAfter = 400 * time.Millisecond
	// ancestorsTurn is how long a node leaves it to its ancestors to mend a lane.
	ancestorsTurn = 700 * time.Millisecond
	// longestPenalty outweighs any toll.
	longestPenalty = 6 * time.Second
	// A queue in the node's own line that exceeds chokedAbove is remembered for chokeMemory.
	chokedAbove, chokeMemory = 30 * time.Millisecond, 2 * time.Second
	// The lanes of a choked node may be driftApart times as late as its best one.
	driftApart = 8
	// stallCost is how many times its length a stall counts against a parent.
	stallCost = 8
)

func (m *Machine) timeout(p *Peer) time.Duration {
	return clamp(m.policy.Timeout(&m.View, p), time.Millisecond, deadAfter)
}

// hear notes a sign of life.
func (m *Machine) hear(p *Peer) {
	if p.suspect {
		m.policy.Misjudged(&m.View, m.Now-p.probedAt-p.Distance)
	}
	p.heardAt, p.probedAt, p.suspect = m.Now, 0, false
}

// expect starts the wait for a sign of life.
func (m *Machine) expect(p *Peer) {
	if p.probedAt == 0 {
		p.probedAt = m.Now
	}
}

func (m *Machine) probe(p *Peer) {
	if p.probedAt == 0 {
		p.probedAt, p.probe = m.Now, true
		m.tell(p)
	}
}

// silent reports whether a neighbor's answer is overdue.
func (m *Machine) silent(p *Peer) bool {
	p.suspect = p.suspect || p.probedAt > 0 && m.reached(p.probedAt+m.timeout(p))
	return p.suspect
}

// dead reports whether a link should be closed.
func (m *Machine) dead(p *Peer, inNeed bool) bool {
	deaf := p.samples > 0 && m.wall-p.Status.Echo > 3*deadAfter // it talks, and hears nothing
	return m.Now-p.heardAt > deadAfter || deaf || m.silent(p) && inNeed && m.Now-p.probedAt > m.timeout(p)+replaceAfter
}

// moved notes that a lane's cursor has moved.
func (m *Machine) moved(l *lane) {
	if l.probes == 0 || l.parent != nil && m.Now-l.parent.since > m.Now-l.movedAt { // not the wait for another parent
		l.gaps.Add(min(m.Now-l.movedAt, longestQuiet))
		if l.dueAt > 0 {
			l.dueWaits.Add(min(m.Now-l.dueAt, longestQuiet))
		}
	}
	l.movedAt, l.dueAt, l.probes = m.Now, 0, 0
}

// isDue reports that a lane's next piece is known to exist, and has room.
func (m *Machine) isDue(l *lane) bool {
	t, next := l.track, firstIn(l.number, l.cursor)
	if l.parent != nil && m.starved(l) {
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
	return next <= m.head || l.parent != nil && l.parent.peer.holds(l)
}

// holds reports that a neighbor's Status claims a lane's next piece.
func (p *Peer) holds(l *lane) bool {
	for i := range p.Status.Offers {
		if r := &p.Status.Offers[i][l.number]; r.From <= l.cursor && r.Next.block() > firstIn(l.number, l.cursor) {
			return true
		}
	}
	return false
}

// watch is the loss timer. A parent is probed when a piece is overdue or the lane
// is quiet for longer than usual, each time twice as late. It is lost if it does
// not answer.
func (m *Machine) watch(l *lane) {
	if due := m.isDue(l); !due {
		l.dueAt = 0
	} else if l.dueAt == 0 {
		l.dueAt, l.patience = m.Now, m.jitter(ancestorsTurn)
	}
	if s := l.asked; s != nil && s.proving {
		m.awaitProof(l)
	} else if s != nil && (m.silent(s.peer) || m.reached(s.since+min(4*m.timeout(s.peer), 2*s.peer.Distance+longestQuiet))) {
		// Neighbors fail together, so ask them all who is left, not one after another.
		s.peer.refusedUntil[l.number] = m.Now + min(8*m.timeout(s.peer), maxLag)
		m.penalize(s.peer, m.overdue(l))
		m.unsubscribe(l, func(other *subscription) bool { return other == s })
		for _, p := range m.Peers {
			if m.Now-p.heardAt > longestQuiet/2 {
				m.probe(p)
			}
		}
	}
	if l.parent == nil {
		return
	}
	p := l.parent.peer
	wait := l.gaps.Timeout() + m.timeout(p)
	if l.dueAt > 0 {
		wait = min(wait, max(l.dueAt-p.heardAt, 0)+l.dueWaits.Timeout()+(m.timeout(p)-p.Distance)/2)
	}
	if p.probedAt == 0 && m.reached(p.heardAt+min(wait<<min(l.probes, 8), longestQuiet)) {
		l.probes++
		m.probe(p)
	}
	cutOff := p.Source && !p.holds(l) && len(p.Status.Offers) > 0 && !p.Status.Offers[0][0].Fed
	if lost := m.silent(p) || cutOff; lost != l.lost {
		l.lost, l.reviewAt, l.turnAt = lost, m.Now, 0
	}
	if !l.lost && m.stuck(l) && l.route.Fed {
		m.unfeed(l)
		m.blameAncestors(l)
	}
}

// blameAncestors keeps each node below a gateway from trying in turn the relay that failed it.
func (m *Machine) blameAncestors(l *lane) {
	for _, p := range m.Peers {
		if !p.Source && slices.Contains(l.route.Path, p.Name) && m.isLong(p) {
			p.penalty.raise(m.Now, float64(longAbove))
		}
	}
}

func (m *Machine) unfeed(l *lane) {
	if r := l.route; r.Fed {
		r.Fed = false
		m.setRoute(l, r)
	}
}

// stall returns for how long a lane's piece has been overdue.
func (m *Machine) stall(l *lane) time.Duration {
	if l.dueAt == 0 || l.parent == nil {
		return 0
	}
	p := l.parent.peer
	since := max(l.dueAt+min(l.dueWaits.Timeout(), 2*burst), l.parent.since+l.parent.behind)
	// However slow its answers have become, others are quicker.
	return max(m.Now-since-min(m.timeout(p), 2*p.Distance+longestQuiet/2)-m.leeway(p), 0)
}

// overdue returns what a lane's whole wait counts for, under however many parents.
func (m *Machine) overdue(l *lane) time.Duration {
	if l.dueAt == 0 {
		return 0
	}
	return urgency(m.Now - l.dueAt)
}

// stuck reports a stall that has gone on for so long that no child should join.
func (m *Machine) stuck(l *lane) bool { return l.dueAt > 0 && m.stall(l) > burst }

// lateness returns what a lane's delay adds to its parent's cost. The own part is
// the parent's fault or the link's. What all four lanes share is this node's own
// slowness, which no other parent would cure. The inherited part comes from
// further up, where it is for somebody else to mend first.
func (m *Machine) lateness(l *lane, q Quote) (own, inherited time.Duration) {
	excuse := m.leeway(l.parent.peer)
	if m.choked(l.track) { // its lanes drift apart, but none stays current
		excuse += driftApart * l.track.leastDelay()
	}
	own = urgency(max(min(l.debt.owed-l.track.commonDebt(), l.lag.owed)-excuse, 0))
	stall := m.stall(l)
	if stall > 0 { // it has had its turn, and the waits under other parents count too
		stall += max(l.parent.since-l.dueAt-l.dueWaits.Timeout(), 0)
	}
	if p := l.parent.peer; p.Source && q.Fed || p.holds(l) && p.statusAt > l.dueAt {
		return own + stallCost*stall, 0
	}
	return own, stallCost * max(stall-l.patience, 0)
}

// ownQueue returns the queue that the pieces of several parents all meet. It is
// in the node's own line or host, and a move would only add copies to it.
func (m *Machine) ownQueue(t *track) time.Duration {
	var first *Peer
	least, several := never, false
	for i := range t.lanes {
		if l := &t.lanes[i]; l.parent != nil && !m.starved(l) {
			p := l.parent.peer
			if m.Now-p.queueAt > longestQuiet+p.queue {
				return 0
			}
			// Neither a slow parent's large command nor a long link's lost packet is this node's doing.
			queue := p.queue - m.leeway(p) - 2*(p.Distance-m.Nearest)
			least, first = min(least, queue), cmp.Or(first, p)
			several = several || p != first
		}
	}
	if !several {
		return 0
	}
	return least - slices.Min(m.detours[:])
}

// choked reports that the node has a queue of its own. A long one is remembered,
// since each move hides it for a moment.
func (m *Machine) choked(t *track) bool {
	queue := m.ownQueue(t)
	if queue > chokedAbove {
		t.choke, t.chokedUntil = queue, m.Now+chokeMemory
	} else if m.Now > t.chokedUntil {
		t.choke = 0
	}
	return t.choke > 0 || queue >= m.tuning.Margin/2
}

func (t *track) foremostCursor() (foremost Position) {
	for i := range t.lanes {
		foremost = max(foremost, t.lanes[i].cursor)
	}
	return foremost
}

// penalize remembers that a neighbor was slow. The fault may lie in a long link,
// which those at the same distance are likely to share.
func (m *Machine) penalize(slow *Peer, by time.Duration) {
	most := longestPenalty
	if !m.isLong(slow) { // the past of those nearby must not count for more than the present
		most = longAbove
	}
	for _, p := range m.Peers {
		if p == slow {
			p.penalty.raise(m.Now, float64(min(time.Duration(p.penalty.now(m.Now))+by, most)))
		} else if 4*(p.Distance-slow.Distance).Abs() < slow.Distance-m.Nearest {
			p.penalty.raise(m.Now, float64(min(by, most)))
		}
	}
}

func (p *Peer) penaltyAt(now time.Duration) time.Duration {
	return time.Duration(max(p.penalty.now(now), p.empty.now(now)))
}

// leeway returns how long the stream's large commands may keep a neighbor busy,
// which is no fault of that neighbor.
func (m *Machine) leeway(p *Peer) time.Duration {
	return time.Duration(min(2*m.largest.now(m.Now)/float64(max(p.Status.Capacity, 1)), longestQuiet.Seconds()) * float64(time.Second))
}
