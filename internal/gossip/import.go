package gossip

// A lane imports if its parent is in another zone. All imports of a zone share a few links, with
// each other and with the cores, and a whole zone is in trouble at the same moment. So a lane
// waits for its turn before it imports. The first to go tell their neighbors, and the rest take
// the lane from them. Importers that learn of each other merge, the sooner if their link is full.

import (
	"math"
	"time"
)

const (
	// The odds of a turn grow by a factor of e so many times over its span. Then few are
	// early in a crowd of any size, up to some hundreds (Nonnenmacher and Biersack's timers).
	turnSteepness = 6
	// A node that ought to feed relayShare, in hundredths of a lane, can pass an import on.
	relayShare = 300
	// An importer with fewer than fewDescendants has a tree that others may never hear of.
	fewDescendants = 3
)

// turn is a lane's wait before it imports.
type turn struct {
	// It has wanted to import from since to wantedAt, while it had this parent.
	since, wantedAt time.Duration
	parent          *subscription
	// share is its draw of the span, from 0 to 1.
	share float64
}

// importTurn notes that a lane wants a parent in another zone, and returns when it may ask.
func (m *Machine) importTurn(l *lane, present candidate) time.Duration {
	t := &l.turn
	moved := l.parent != nil && l.parent != t.parent
	if moved || m.Now-t.wantedAt > 4*m.tuning.Review {
		share := max(1+math.Log(1-m.random.Float64())/turnSteepness, 0)
		*t = turn{since: m.Now, parent: l.parent, share: share}
	}
	t.wantedAt = m.Now
	return t.since + time.Duration(t.share*float64(m.turnSpan(l, present)))
}

// turnSpan returns the longest that a lane waits for its turn. The better it is placed to mend the zone, the less.
func (m *Machine) turnSpan(l *lane, present candidate) time.Duration {
	history := m.isBehind(l.cursor) && !m.wasCurrent(l.track)
	switch {
	case l.route.Imported && (l.parent != nil || !history): // it adds no copy
		return 0
	case history:
		return m.tuning.HistoryTurn
	case l.orphaned() && m.tuning.Share >= relayShare:
		return 0
	case !l.orphaned() && present.grade == gone && !m.holds(l.parent.peer, l): // the fault lies further up
		return 2 * m.tuning.Turn
	}
	return m.tuning.Turn
}

// mayImport reports whether a lane that has a parent may turn to an offer in another zone.
// A parent in its own zone must be the limit in fact, and not only by its word.
func (m *Machine) mayImport(l *lane, present candidate, offer Quote) bool {
	if m.isBehind(l.cursor) && m.hostDelay() > shortHost && !m.outgrown(l) {
		return false // it has no time for more
	}
	slow := m.slowness(l) > 0
	if l.route.Imported {
		return slow || !m.atOwnLimit(l)
	}
	q, behind, outgrown := present.quote, m.isBehind(l.cursor), m.outgrown(l)
	gaining := l.lag.delay > m.tuning.Slack && m.gains(l)
	untried := behind && !m.hasShown(l)
	if (gaining || untried) && !outgrown {
		return false
	}
	room := offer.hasRoom() || (present.grade == strained && offer.Load <= offer.Most*9/10)
	drained := behind && 2*q.Supply() < 3*m.pace(l)
	return room && (slow || outgrown || drained || present.ailing(m.slack(present.peer)))
}

// givesWay reports whether a lane that imports may turn to a route in its zone. Two that import
// must not each give way to the other. The route must be no later, unless the lane's own copy is
// what makes it so.
func (m *Machine) givesWay(l *lane, q Quote, p *Peer) bool {
	senior := q.Entry < l.route.Entry
	if m.isBehind(l.cursor) {
		next := q.Next.block()
		if q.Fed { // it has moved on since its Status
			next += m.since(p) * uint64(min(q.Pace, 100)) / 100
		}
		ahead := m.timeFor(next - min(next, l.cursor.block()))
		return ahead > m.tuning.Slack || (senior && q.Behind <= m.tuning.Slack)
	}
	if m.descendants(l) < fewDescendants {
		senior = q.Entry < l.route.Entry+weaknessStep/2
	}
	if m.meetsQueue(l) && q.Lag < maxLag/2 {
		return senior
	}
	return senior && q.Lag <= l.route.Lag+m.slack(p)
}

// meetsQueue reports an import whose pieces meet a standing queue beyond the parent's own line.
func (m *Machine) meetsQueue(l *lane) bool {
	p := l.parent.peer
	return p.Far && l.queue > m.tuning.Margin/3 && !p.Status.overloaded()
}

// sameQueue reports that a move to a neighbor would only add a copy of all that is under way to a full link.
func (m *Machine) sameQueue(l *lane, present candidate, p *Peer) bool {
	return p.Far && sameLink(present.peer, p) && m.meetsQueue(l)
}

// sameLink reports that two neighbors in other zones are probably behind one link.
func sameLink(a, b *Peer) bool {
	return a.Zone == b.Zone && 4*(a.Distance-b.Distance).Abs() < a.Distance
}
