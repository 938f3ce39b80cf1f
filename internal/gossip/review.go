package gossip

import "time"

// tendLane runs after every event: it watches a lane's parent, renews its credit,
// and looks for another when one is needed or due.
func (m *Machine) tendLane(l *lane) {
	if l.done() {
		m.unsubscribeAll(l)
		l.orphanSince = 0
		m.unfeed(l)
		return
	}
	m.watch(l)
	m.tendPull(l)
	m.grant(l, false)
	switch l.phase() {
	case attached:
		if l.reviewAt <= m.Now { // it is worth no wake-up
			m.review(l)
		}
	case orphan:
		if m.reached(l.reviewAt) {
			m.review(l)
		}
	case joining, moving:
	}
}

// review compares a lane's parent with the other neighbors.
func (m *Machine) review(l *lane) {
	present := m.present(l)
	best, second := m.candidates(l, present)
	l.reviewAt = m.Now + m.jitter(m.tuning.Review)
	if m.troubled(present) {
		l.reviewAt = min(l.reviewAt, m.Now+m.jitter(pulseEvery))
	}
	if m.lacksChoice(l, present, best) {
		m.canvass(l, best.peer)
	} else {
		m.seekHubs(l, best.peer)
	}
	if present.grade < gone || best.grade < gone {
		l.orphanSince = 0
	} else if l.orphanSince == 0 {
		l.orphanSince = m.Now
	}
	if present.grade == gone && !l.orphaned() {
		m.doubt(l, l.parent)
	}
	m.considerMove(l, present, best, second)
	if l.phase() == orphan {
		m.unfeed(l)
	}
}

// lacksChoice reports a lane that should hear of more neighbors.
func (m *Machine) lacksChoice(l *lane, present, best candidate) bool {
	noneNear := present.grade > near && best.grade > near
	surcharge := present.cost - m.price(Quote{Route: present.quote.Route}, m.weight(l))
	return noneNear || surcharge > m.tuning.Slack || m.lacksRelays()
}

// considerMove asks the best neighbor, if that is better than the parent and it is the lane's turn.
func (m *Machine) considerMove(l *lane, present, best, second candidate) {
	better := m.prefers(l, present, best)
	if !better || m.staysCalm(l, present, best) {
		return
	}
	if m.mayBeFar(best.peer) {
		turn := m.importTurn(l, present, best.peer)
		if turn > m.Now {
			l.reviewAt = min(l.reviewAt, turn)
			return
		}
	}
	m.ask(l, best, m.priceLimit(l, present, best, second))
	l.asked.urgent = present.grade == gone || m.slowness(l) > 0 || l.drawsRun()
	if l.phase() == joining {
		m.follow(l)
	}
}

// prefers reports that a neighbor has a better grade than the parent, or is cheaper: by a
// margin twice in a row, or by far. It notes what it saw, for the next review.
func (m *Machine) prefers(l *lane, present, best candidate) bool {
	saving := present.cost - best.cost - m.tuning.Margin - min(best.cost/4, m.tuning.Trouble)
	wasCheaper := l.cheaper
	l.cheaper = best.grade == present.grade && best.grade < gone && saving > 0
	if l.cheaper {
		return (wasCheaper || saving > m.tuning.Slack) && !m.inBurst(l, present)
	}
	return best.grade < present.grade
}

// inBurst reports that pieces of the live stream queue at a sound parent. A move would send them all again,
// when the lines have least to spare, and on the word of prices from before the burst.
func (m *Machine) inBurst(l *lane, present candidate) bool {
	return present.grade < strained && l.debt.delay > m.tuning.Slack/2 && !m.isBehind(l.cursor)
}

// priceLimit returns the most that a lane offers. The neighbor's price may have risen since its Status.
// It says yes only while it is still the best, within a slack that grows with each round trip lost.
func (m *Machine) priceLimit(l *lane, present, best, second candidate) time.Duration {
	limit := maxSpan
	if second.grade == best.grade && !l.drawsRun() { // or else any relay will do, and a refusal costs the source more pieces
		limit = second.cost + (m.tuning.Margin+2*best.peer.Distance)<<min(l.refusals, 10)
	}
	if present.grade == best.grade {
		limit = min(limit, present.cost-m.tuning.Margin)
	}
	return limit - (best.cost - best.price)
}

// troubled reports a parent that calls for a review at every pulse.
func (m *Machine) troubled(present candidate) bool {
	lagging := present.cost > 0 && present.quote.Lag > m.tuning.Trouble
	return present.grade > near || lagging || present.quote.hasAllRuns()
}
