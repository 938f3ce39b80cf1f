package gossip

// How a lane is doing under its parent, and whose fault that is. A late lane has one of three causes:
//
//	above the parent   its pieces are old, and have not waited at the parent     served
//	the last hop       they wait at the parent or on the way, ever longer        slowed
//	the node itself    those of all its parents meet a queue: the track chokes   unbeatable

import (
	"math"
	"time"
)

// laneState says what holds a lane up. The first that applies counts.
type laneState int

const (
	// deserted: the parent is lost, sends nothing of use, or is about to stop.
	deserted laneState = iota
	// slowed: the last hop is too slow, by the fault of the parent or the link.
	slowed
	// unbeatable: no other parent would do better than this one in the zone. The limit is
	// the node's own line or host, or the lane catches up as fast as its parent gets it.
	unbeatable
	// shed: the parent wants it to go.
	shed
	// served: only its price speaks for or against the parent.
	served
)

func (m *Machine) stateOf(l *lane, q Quote, slowness time.Duration) laneState {
	p := l.parent.peer
	mayStay := !p.Far && !l.drawsRun()
	switch {
	case q.Closing || m.deserted(l):
		return deserted
	case slowness > 0 || m.overfills(l, p):
		return slowed
	case mayStay && !p.Status.overloaded() && m.atOwnLimit(l):
		return unbeatable
	case mayStay && m.gainsFreely(l):
		return unbeatable
	case p.Status.sheds(l.number):
		return shed
	}
	return served
}

// slowness returns by how much a lane's last hop is too slow, which is the fault of the parent or of the link.
func (m *Machine) slowness(l *lane) time.Duration {
	p := l.parent.peer
	owed := min(l.debt.owed, l.lag.owed)
	if m.losing(l) {
		owed = max(owed, l.debt.delay)
	}
	if owed < m.slack(p) || m.widens(p) || m.chokeExplains(l) {
		owed = 0
	}
	sourceHasIt := p.Source && m.parentRoute(l).Fed
	relayHasIt := m.holds(p, l) && max(p.statusAt, p.queueAt) > l.dueAt
	if sourceHasIt || relayHasIt {
		owed += 4 * m.stall(l)
	}
	return owed
}

// holdsBack reports that a lane's parent has more for it than it sends.
func (m *Machine) holdsBack(l *lane) bool {
	return l.parent != nil && l.debt.delay > m.slack(l.parent.peer) && !m.starved(l)
}

// losing reports that a lane's last hop holds back more and more.
func (m *Machine) losing(l *lane) bool {
	return m.holdsBack(l) && l.dueAt > 0 && m.hasShown(l) && m.pace(l) < m.tuning.LosingPace
}

func (m *Machine) gains(l *lane) bool { return m.pace(l) > m.tuning.GainingPace }

// gainsFreely reports a lane that catches up under a relay which sends all that it has.
func (m *Machine) gainsFreely(l *lane) bool {
	return m.isBehind(l.cursor) && m.gains(l) && !m.holdsBack(l) && l.parent.peer.Status.Share >= 100
}

// isLate reports a lane that is catching up, or whose pieces have waited for longer than is usual.
func (m *Machine) isLate(l *lane) bool { return m.isBehind(l.cursor) || l.lag.delay > m.tuning.Slack }

// fallsBehind reports that a lane is late, and does not gain on the stream.
func (m *Machine) fallsBehind(l *lane) bool { return m.isLate(l) && !m.gains(l) }

// hasShown reports that a lane's pace tells of its parent. A window takes some round trips to open.
func (m *Machine) hasShown(l *lane) bool {
	return m.Now-l.parent.since > paceMemory+5*l.parent.peer.Distance
}

// pace returns how fast a lane has moved of late, in hundredths of the stream's own pace.
// The wait for a new parent is not held against it.
func (m *Machine) pace(l *lane) int {
	rate := l.taken.PerSecond(m.Now)
	if s := l.parent; s != nil && m.Now-s.since < 4*paceMemory {
		rate /= 1 - math.Exp(-max(m.Now-s.since-s.peer.Distance, paceMemory/4).Seconds()/paceMemory.Seconds())
	}
	return int(min(100*Lanes*rate/max(m.StreamRate, 1), maxCount))
}

// lag returns how long the latest pieces of a track's slowest lane have waited on their way.
func (t *track) lag() (most time.Duration) {
	for i := range t.lanes {
		most = max(most, t.lanes[i].lag.delay)
	}
	return most
}

// urgency returns how much a reader waits for a parent: that of its hindmost lane in the foremost track.
func (m *Machine) urgency(parent *Peer) Urgency {
	var last *lane
	for l := range m.allLanes {
		hindmost := last == nil || (l.track == last.track && l.cursor < last.cursor)
		if hindmost && l.parent.isAt(parent) {
			last = l
		}
	}
	if last == nil {
		return Urgency{}
	}
	return Urgency{Lag: last.track.lag(), Lead: m.timeAhead(last.cursor.block(), last.track.frontier+Lanes)}
}
