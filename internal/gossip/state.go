package gossip

// How a lane is doing under its parent, and whose fault that is.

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
	switch {
	case q.Closing || m.deserted(l):
		return deserted
	case slowness > 0:
		return slowed
	case !p.Far && !m.outgrown(l) && (m.selfLimited(l) || m.gainsFreely(l)):
		return unbeatable
	case p.Status.sheds(l.number):
		return shed
	}
	return served
}

// selfLimited reports that the node itself is the limit, and not a parent with too many children.
func (m *Machine) selfLimited(l *lane) bool {
	return m.atOwnLimit(l) && !l.parent.peer.Status.overloaded()
}

// gainsFreely reports a lane that catches up under a relay which sends all that it has.
func (m *Machine) gainsFreely(l *lane) bool {
	return m.isBehind(l.cursor) && m.gains(l) && !m.holdsBack(l) && l.parent.peer.Status.Share >= 100
}

// outgrown reports a lane that catches up under a node too weak to relay, which holds it back and wants it gone.
func (m *Machine) outgrown(l *lane) bool {
	s := &l.parent.peer.Status
	return m.isBehind(l.cursor) && m.holdsBack(l) && m.hasShown(l) && s.sheds(l.number) && s.Share < 100
}

// atOwnLimit reports that a lane waits for the node's own line or host. That can be told
// only while it does not gain on the stream, since one that does fills any line.
func (m *Machine) atOwnLimit(l *lane) bool {
	return m.choked(l.track) && !m.trails(l) && (!m.isBehind(l.cursor) || !m.gains(l))
}

// losing reports that a lane's last hop holds back more and more. History from another zone must gain.
func (m *Machine) losing(l *lane) bool {
	stagnant := l.route.Imported && m.isBehind(l.cursor) && !m.gains(l)
	return m.holdsBack(l) && l.dueAt > 0 && m.hasShown(l) && (m.pace(l) < losingPace || stagnant)
}

// holdsBack reports that a lane's parent has more for it than it sends.
func (m *Machine) holdsBack(l *lane) bool {
	return l.parent != nil && l.debt.delay > m.slack(l.parent.peer) && !m.starved(l)
}

// A lane gains on the stream above gainingPace, quickly above finishingPace, and loses ground below losingPace.
const finishingPace, gainingPace, losingPace = 150, 120, 80

func (m *Machine) gains(l *lane) bool { return m.pace(l) > gainingPace }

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
