package gossip

// A lane imports if its parent is in another zone. All imports of a zone share a few links, with
// each other and with the cores, and a whole zone is in trouble at the same moment. So a lane
// waits for its turn before it imports. The first to go tell their neighbors, and the rest take
// the lane from them. Importers that learn of each other merge, the sooner if their link is full.

import (
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip/membership"
)

const (
	// The odds of a turn grow by a factor of e so many times over its span. Then few are
	// early in a crowd of any size, up to some hundreds (Nonnenmacher and Biersack's timers).
	turnSteepness = 6
	// Tuning.HistoryTurn is for a node with usualCrowd laggards around it.
	usualCrowd = 6
)

// turn is a lane's wait before it imports.
type turn struct {
	// It has wanted to import from since to wantedAt, while it had this parent.
	since, wantedAt time.Duration
	parent          *subscription
	// share is its draw of the span, from 0 to 1.
	share float64
}

// isNew reports a node that has just timed its first link. It knows the sources before it knows its zone, or its readers.
func (m *Machine) isNew() bool { return m.linkedAt == 0 || m.Now-m.linkedAt < m.tuning.HistoryTurn }

// mayBeFar reports a neighbor that is in another zone, or may yet turn out to be.
func (m *Machine) mayBeFar(p *Peer) bool {
	return p.Far || (m.isNew() && p.Distance > m.tuning.Margin)
}

// importTurn notes that a lane wants a parent in another zone, and returns when it may ask.
func (m *Machine) importTurn(l *lane, present candidate, from *Peer) time.Duration {
	t := &l.turn
	mended := l.parent != nil && l.parent != t.parent && l.movedAt > t.since
	if mended || m.Now-t.wantedAt > 4*m.tuning.Review {
		share := max(1+math.Log(1-m.random.Float64())/turnSteepness, 0)
		*t = turn{since: m.Now, parent: l.parent, share: share}
		m.refresh(func(p *Peer) bool { return !p.Far && !p.Weak })
	}
	t.wantedAt = m.Now
	return t.since + m.guestsWait(l) + time.Duration(t.share*float64(m.turnSpan(l, present, from)))
}

// guestsWait returns how long a node that cannot be dialed leaves it to its zone to mend a lane. Its own import would serve nobody else.
func (m *Machine) guestsWait(l *lane) time.Duration {
	couldMend := func(p *Peer) bool { return !p.Far && !p.Weak && !p.suspect }
	if m.Reach != membership.Unreachable || l.route.Imported || !slices.ContainsFunc(m.Peers, couldMend) {
		return 0
	}
	return 2 * m.tuning.Turn
}

// turnSpan returns the longest that a lane waits for its turn. The better it is placed to mend the zone, the less.
func (m *Machine) turnSpan(l *lane, present candidate, from *Peer) time.Duration {
	history := m.isBehind(l.cursor) && !m.wasCurrent(l.track)
	successor := l.orphaned() || (present.quote.Imported && present.peer.Status.sheds(l.number))
	deserted := !l.orphaned() && present.grade == gone
	switch {
	case m.replacesImport(l, from) && (l.parent != nil || !history): // it adds no copy
		return 0
	case deserted && m.holds(l.parent.peer, l) && !successor: // the fault is the parent's alone
		return m.tuning.Turn
	case history:
		return m.historyTurn(l)
	case m.isNew():
		return m.tuning.HistoryTurn
	case successor && m.tuning.Share >= m.tuning.RelayShare:
		return 0
	case deserted && !m.holds(l.parent.peer, l): // the fault lies further up
		return 2 * m.tuning.Turn
	}
	return m.tuning.Turn
}

// replacesImport reports that a move to a far neighbor would take the place of another import.
// A parent that is only a margin away may just seem to be in another zone.
func (m *Machine) replacesImport(l *lane, p *Peer) bool {
	goesAbroad := l.parent != nil && l.parent.peer.Distance < m.tuning.Margin && p.Distance > m.tuning.Margin
	return l.route.Imported && !goesAbroad
}

// historyTurn grows with the neighbors in the zone that are behind too, or have yet to start.
// An import takes longer to reach them all.
func (m *Machine) historyTurn(l *lane) time.Duration {
	count, least := 0, usualCrowd/3
	if m.isNew() { // it does not know them yet
		least = usualCrowd
	}
	for _, p := range m.Peers {
		offers := p.Status.Offers
		if !p.Far && (len(offers) == 0 || m.isBehind(offers[0][l.number].Next)) {
			count++
		}
	}
	return m.tuning.HistoryTurn * time.Duration(clamp(count, least, 3*usualCrowd)) / usualCrowd
}

// mayImport reports whether a lane that has a parent may turn to an offer in another zone.
// A parent in its own zone must be the limit in fact, and not only by its word.
func (m *Machine) mayImport(l *lane, present, offer candidate) bool {
	behind, slow := m.isBehind(l.cursor), m.slowness(l) > 0
	q := offer.quote
	room := q.hasRoom() || (present.grade == strained && q.Load <= q.Most*9/10)
	switch {
	case m.Reach == membership.Unreachable && !l.route.Imported: // its copy would serve nobody else
		return room && slow && present.peer.Status.overloaded()
	case m.outgrown(l) && m.wasCurrent(l.track): // a burst passes, and fills the link meanwhile
		return q.hasRoom()
	case m.outgrown(l):
		return room
	case behind && m.hostDelay() > shortHost: // it has no time for more
		return false
	case m.meetsQueue(l) && sameLink(present.peer, offer.peer): // the move would add a copy to a full link
		return false
	case !behind && m.keepsLink(l, present, offer.peer):
		return false
	case m.replacesImport(l, offer.peer):
		return slow || (!m.atOwnLimit(l) && q.Load <= q.Most)
	case m.isLate(l) && m.gains(l), behind && !m.hasShown(l):
		return false
	}
	return room && (slow || present.ailing(m.slack(present.peer)))
}

// keepsLink reports a lane with a sound parent, soon after its track has left a slow import. A cheaper link is probably
// the one that it has left, which seems free only because it has.
func (m *Machine) keepsLink(l *lane, present candidate, other *Peer) bool {
	return present.grade < strained && m.Now < l.track.keepsLinksUntil && !sameLink(present.peer, other)
}

// outgrown reports a parent in the zone that is too weak to relay, and holds back history or sheds a relay.
func (m *Machine) outgrown(l *lane) bool {
	parent := &l.parent.peer.Status
	heldBack := m.isBehind(l.cursor) && m.holdsBack(l) && m.hasShown(l)
	unwanted := parent.sheds(l.number) && m.tuning.Share >= m.tuning.RelayShare
	return !l.route.Imported && parent.Share < 100 && (heldBack || unwanted)
}

// givesWay reports whether a lane that imports may turn to a route in its zone. Two that import must not
// each give way to the other: the one that is clearly behind does, and else the junior. The route must be
// no later, unless the lane's own copy is what makes it so.
func (m *Machine) givesWay(l *lane, q Quote, p *Peer) bool {
	next, behind := q.Next.block(), m.isBehind(l.cursor)
	if behind && q.Fed { // it has moved on since its Status
		next += m.since(p) * uint64(min(q.Pace, 100)) / 100
	}
	switch {
	case m.timeAhead(next, l.cursor.block()) > m.tuning.Slack:
		return true
	case q.Entry >= l.route.Entry:
		return false
	case behind:
		return q.Behind <= m.tuning.Slack
	}
	return q.Lag <= l.route.Lag+m.slack(p) || (m.meetsQueue(l) && q.Lag < maxLag/2)
}

// keepsImport reports a lane that was about to give way, on an old Status that a newer one has belied. The neighbor
// may get the lane from an importer that is giving way to this one, and the zone would be left with none.
func (m *Machine) keepsImport(l *lane) bool {
	p := l.asked.peer
	givesWay := !l.orphaned() && l.route.Imported && !p.Far
	if !givesWay || l.asked.urgent || m.isLate(l) { // late imports may be filling their link, and must merge soon
		return false
	}
	q, ok := m.usable(p, l)
	return !ok || q.Entry >= l.route.Entry
}

// meetsQueue reports an import whose pieces meet a standing queue beyond the parent's own line.
func (m *Machine) meetsQueue(l *lane) bool {
	p := l.parent.peer
	return p.Far && l.queue > m.tuning.Margin/3 && !p.Status.overloaded()
}

// sameLink reports that two neighbors in other zones are probably behind one link.
func sameLink(a, b *Peer) bool {
	return a.Zone == b.Zone && 4*(a.Distance-b.Distance).Abs() < a.Distance
}
