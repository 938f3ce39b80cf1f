package gossip

// A lane's parent is chosen in order, and not by a sum: it must be fed, then have
// room, then lie in the node's own zone, and only then be cheap.

import (
	"cmp"
	"slices"
	"time"
)

// grade is what comes before any price. The lowest is the best.
type grade int

const (
	// near has room, in the node's zone; far has room, in another.
	near grade = iota
	far
	// strained delivers, but is full or slow.
	strained
	// gone delivers nothing, or soon will not.
	gone
)

// candidate is a possible parent, or the present one.
type candidate struct {
	peer  *Peer
	grade grade
	// price is what the neighbor itself can check, and cost adds what only the child knows.
	price, cost time.Duration
	quote       Quote
}

func (c candidate) compare(other candidate) int {
	return cmp.Or(cmp.Compare(c.grade, other.grade), cmp.Compare(c.cost, other.cost))
}

// tendLane runs after every event: it watches a lane's parent, renews its credit,
// and looks for another when one is needed or due.
func (m *Machine) tendLane(l *lane) {
	if l.done() {
		m.unsubscribe(l, func(*subscription) bool { return true })
		l.orphanSince = 0
		m.unfeed(l)
		return
	}
	m.watch(l)
	m.tendPull(l)
	m.grant(l, false)
	if l.asked != nil {
		return
	}
	due := l.reviewAt <= m.Now // a review of a working parent can wait for the next event
	if l.orphaned() {
		due = m.reached(l.reviewAt)
	}
	if due {
		m.review(l)
		if l.upstream() == nil {
			m.unfeed(l)
		}
	}
}

func (l *lane) orphaned() bool { return l.parent == nil || l.lost }

// review asks the best neighbor, if that is better than the parent.
func (m *Machine) review(l *lane) {
	present := m.present(l)
	best, second := m.candidates(l, present)
	l.reviewAt = m.Now + m.jitter(m.tuning.Review)
	if m.troubled(present) {
		l.reviewAt = min(l.reviewAt, m.Now+m.jitter(pulseEvery))
	}
	noneNear := present.grade > near && best.grade > near
	surcharge := present.cost - m.price(Quote{Route: present.quote.Route}, m.weight(l))
	if noneNear || surcharge > m.tuning.Slack || m.lacksRelays() {
		m.canvass(l, best.peer)
	}
	if present.grade < gone || best.grade < gone {
		l.orphanSince = 0
	} else if l.orphanSince == 0 {
		l.orphanSince = m.Now
	}
	if present.grade == gone && !l.orphaned() {
		m.doubt(l, l.parent)
	}
	if !m.prefers(l, present, best) || m.staysCalm(l, present, best) {
		return
	}
	if m.mayBeFar(best.peer) {
		if turn := m.importTurn(l, present, best.peer); turn > m.Now {
			l.reviewAt = min(l.reviewAt, turn)
			return
		}
	}
	m.ask(l, best, m.priceLimit(l, present, best, second))
	l.asked.urgent = present.grade == gone || m.slowness(l) > 0
	if l.orphaned() {
		m.follow(l)
	}
}

// prefers reports that a neighbor has a better grade than the parent, or is cheaper: by a
// margin twice in a row, or by far. It notes what it saw, for the next review.
func (m *Machine) prefers(l *lane, present, best candidate) bool {
	saving := present.cost - best.cost - m.tuning.Margin - min(best.cost/4, 2*m.tuning.Slack)
	wasCheaper := l.cheaper
	l.cheaper = best.grade == present.grade && best.grade < gone && saving > 0
	if l.cheaper {
		return wasCheaper || saving > m.tuning.Slack
	}
	return best.grade < present.grade
}

// priceLimit returns the most that a lane offers. The neighbor's price may have risen since its Status.
// It says yes only while it is still the best, within a slack that grows with each round trip lost.
func (m *Machine) priceLimit(l *lane, present, best, second candidate) time.Duration {
	limit := maxSpan
	if second.grade == best.grade {
		limit = second.cost + (m.tuning.Margin+2*best.peer.Distance)<<min(l.refusals, 10)
	}
	if present.grade == best.grade {
		limit = min(limit, present.cost-m.tuning.Margin)
	}
	return limit - (best.cost - best.price)
}

// troubled reports a parent that calls for a review at every pulse.
func (m *Machine) troubled(present candidate) bool {
	lagging := present.cost > 0 && present.quote.Lag > 2*m.tuning.Slack
	return present.grade > near || lagging
}

// weight is what the policy makes of a lane, or 0 while it is catching up.
func (m *Machine) weight(l *lane) int {
	if m.isBehind(l.cursor) {
		return 0
	}
	return clamp(m.policy.Weight(&m.View, l.number, m.descendants(l)), 1, maxWeight)
}

// weigh grades and prices a neighbor by its own word, and by how it has served.
func (m *Machine) weigh(p *Peer, q Quote, weight int) candidate {
	c := candidate{peer: p, quote: q, price: m.price(q, weight)}
	q.Distance, q.Far = p.Distance, p.Far
	c.cost = m.price(q, weight)
	switch {
	case weight > 0 && (q.Lag >= maxLag || q.Behind > maxLag/4): // it has given up on the stream, or is catching up
		c.grade = strained
	case weight > 0 && p.Far:
		c.grade = far
	}
	return c
}

// present weighs a lane's parent.
func (m *Machine) present(l *lane) candidate {
	if l.orphaned() {
		return candidate{grade: gone}
	}
	p := l.parent.peer
	q := p.quote(m.parentRoute(l), l.number, 0)
	c, slow := m.weigh(p, q, m.weight(l)), m.slowness(l)
	switch m.stateOf(l, q, slow) {
	case deserted:
		c.grade = gone
	case slowed, shed:
		c.grade, c.cost = strained, c.cost+slow
	case unbeatable:
		c.grade, c.cost = near, 0
	case served:
	}
	return c
}

// ailing reports a parent that is in trouble other than by its uplink, as all below it then are.
func (c candidate) ailing(slack time.Duration) bool {
	return (c.grade == gone && !c.quote.Closing) || (c.grade == strained && c.quote.Lag > slack)
}

// candidates returns the two best neighbors but the parent.
func (m *Machine) candidates(l *lane, present candidate) (best, second candidate) {
	best.grade, second.grade = gone, gone
	for _, p := range m.Peers {
		q, ok := m.usable(p, l)
		if !ok {
			continue
		}
		q = m.withOwnFeeds(p, l, q)
		if !m.mayTurnTo(l, present, p, q) {
			continue
		}
		c := m.candidate(l, present, p, q)
		if c.compare(best) < 0 {
			best, second = c, best
		} else if c.compare(second) < 0 {
			second = c
		}
	}
	return best, second
}

// mayTurnTo reports whether a lane may leave its parent for a neighbor, whatever the price.
func (m *Machine) mayTurnTo(l *lane, present candidate, p *Peer, q Quote) bool {
	switch {
	case l.belowParent(q) && present.ailing(m.slack(l.parent.peer)):
		return false
	case present.grade == gone:
		return true
	case p.doubtedUntil > m.Now:
		return false
	case p.Far:
		return m.mayImport(l, present, candidate{peer: p, quote: q})
	case l.route.Imported:
		return m.givesWay(l, q, p)
	}
	return true
}

// belowParent reports a route that leads through the lane's parent.
func (l *lane) belowParent(q Quote) bool {
	return l.parent != nil && slices.Contains(q.Path, l.parent.peer.Name)
}

// candidate weighs a neighbor's route against the parent.
func (m *Machine) candidate(l *lane, present candidate, p *Peer, q Quote) candidate {
	if present.grade < gone && l.belowParent(q) {
		q.Lag = max(q.Lag, present.quote.Lag) // whatever it says, it is no sooner than the parent
	}
	c := m.weigh(p, q, m.weight(l))
	penalty := time.Duration(p.penalty.now(m.Now))
	c.cost += penalty
	if !q.hasRoom() || penalty > m.slack(p) || (p.Far && present.grade == gone) {
		c.grade = strained
	}
	if p.doubtedUntil > m.Now { // the last resort
		c.grade, c.cost = strained, c.cost+doubtFor
	}
	if m.unsure(l, p, present) {
		c.grade, c.cost = strained, c.cost+maxBehind
	}
	return c
}

// unsure reports that a neighbor's word may be old: it should have answered a probe
// by now, or the lane cannot afford to find out that it is no longer fed.
func (m *Machine) unsure(l *lane, p *Peer, present candidate) bool {
	overdue := p.probedAt > 0 && m.Now-p.probedAt > p.RoundTrips.Mean()
	unproven := !p.Source && !m.holds(p, l)
	return overdue || m.clogged(p) || (unproven && present.grade == gone && m.pressed(l))
}

// usable returns the route by which a neighbor other than the parent could feed a lane.
func (m *Machine) usable(p *Peer, l *lane) (Quote, bool) {
	isParent := l.parent != nil && p == l.parent.peer
	if isParent || p.suspect || m.deaf(p) || p.samples == 0 || p.refusedUntil[l.number] > m.Now {
		return Quote{}, false
	}
	q, ok := m.bestRoute(p.Status.Offers, l.number, l.cursor, m.since(p))
	return q, ok && !slices.Contains(q.Path, m.Name)
}

// withOwnFeeds quotes a neighbor with one more child, and with those that this
// node has asked for and its Status cannot show yet.
func (m *Machine) withOwnFeeds(p *Peer, l *lane, q Quote) Quote {
	more := 1
	for i := range l.track.lanes {
		if s := l.track.lanes[i].asked; s != nil && s.peer == p {
			more++
		}
	}
	return p.quote(q, l.number, more)
}

// parentRoute returns the route by which a lane's parent feeds it.
func (m *Machine) parentRoute(l *lane) Quote {
	p := l.parent.peer
	q, ok := m.coveringRoute(p.Status.Offers, l.number, l.cursor, m.since(p))
	if !ok { // a Status has room for only a few tracks
		q.Lag, q.Pace = m.tuning.Slack, maxCount
	}
	if l.movedAt > l.parent.since && l.movedAt > p.statusAt { // it has shown since that it is not behind
		q.Behind = 0
	}
	return q
}
