package gossip

// How a lane is doing under its parent, and whose fault that is. A late lane has one of three causes:
//
//	above the parent   its pieces are old, and have not waited at the parent     served
//	the last hop       they wait at the parent or on the way, ever longer        slowed
//	the node itself    those of all its parents meet a queue: the track chokes   unbeatable

import (
	"cmp"
	"math"
	"time"
)

const (
	// A queue in the node's own line is remembered for chokeMemory, since each move hides it for a moment.
	chokeMemory = 2 * time.Second
	// The lanes of a choked node may be driftApart times as slow as its best one.
	driftApart = 4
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
	case !p.Far && !p.Status.overloaded() && m.atOwnLimit(l):
		return unbeatable
	case !p.Far && m.gainsFreely(l):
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
	if owed < m.slack(p) || m.widens(p) || (m.sharesChoke(l) && driftApart*m.pace(l) > m.bestPace(l.track)) {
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

// atOwnLimit reports that a lane waits for the node's own line or host. That can be told
// only while it does not gain on the stream, since one that does fills any line.
func (m *Machine) atOwnLimit(l *lane) bool {
	return m.sharesChoke(l) && (!m.isBehind(l.cursor) || !m.gains(l))
}

// sharesChoke reports a lane of a choked track, unless it is well behind all the others. Whatever
// queue they then meet when they get credit, it is this one that sets the pace, or else the host.
func (m *Machine) sharesChoke(l *lane) bool {
	if !m.choked(l.track) {
		return false
	}
	for i := range l.track.lanes {
		if i != l.number && m.timeAhead(l.track.lanes[i].cursor.block(), l.cursor.block()) < 2*m.tuning.Slack {
			return true
		}
	}
	return m.hostDelay() > shortHost
}

// overwhelmed reports that the node's own line or host carries clearly less than the stream. One
// that is only full may just keep up, and its children would gain nothing by leaving.
func (m *Machine) overwhelmed(t *track) bool {
	if !m.choked(t) {
		return false
	}
	sum, owed := 0, never
	for i := range t.lanes {
		sum, owed = sum+m.pace(&t.lanes[i]), min(owed, t.lanes[i].debt.owed)
	}
	if owed > maxLag/4 { // a small shortfall shows by adding up
		return sum/Lanes < 100
	}
	return sum/Lanes < (100+m.tuning.LosingPace)/2 // four lanes vary half as much as one
}

// choked reports that the node has a queue of its own. While it is late, its parents' windows keep that short.
func (m *Machine) choked(t *track) bool {
	queue, lasting := m.ownQueue(t), m.tuning.Margin*3/2
	if t.lag() > m.tuning.Slack {
		lasting = m.tuning.Margin / 4
	}
	if queue > lasting {
		t.choke, t.chokedUntil = queue, m.Now+chokeMemory
	} else if m.Now > t.chokedUntil {
		t.choke = 0
	}
	return t.choke > 0 || queue >= m.tuning.Margin/2
}

// ownQueue returns the queue that the pieces of several parents all meet. It is in the node's own line or
// host, and a move would only add copies to it. Unless the host is busy it must stand, since it may be one stall.
func (m *Machine) ownQueue(t *track) time.Duration {
	var first *Peer
	least, several, near := never, false, false
	busyHost := m.hostDelay() > shortHost
	for i := range t.lanes {
		l := &t.lanes[i]
		if l.parent == nil || m.starved(l) || l.parent.peer.Status.overloaded() {
			continue
		}
		p := l.parent.peer
		if m.Now-p.queueAt > longestQuiet+p.queue {
			return 0
		}
		queue := p.queue
		if !busyHost {
			queue = min(queue, l.queue)
		}
		// Neither a slow parent's large command nor a long link's lost packet is this node's doing.
		queue -= m.busyFor(p) + 2*(p.Distance-m.Nearest)
		least, first = min(least, queue), cmp.Or(first, p)
		several, near = several || p != first, near || !p.Far
	}
	oneLongLink := !near && !m.isBehind(at(t.frontier, 0))
	if !several || oneLongLink {
		return 0
	}
	return least - m.hostWait()
}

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

func (m *Machine) bestPace(t *track) (best int) {
	for i := range t.lanes {
		best = max(best, m.pace(&t.lanes[i]))
	}
	return best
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
		if hindmost && l.parent != nil && l.parent.peer == parent {
			last = l
		}
	}
	if last == nil {
		return Urgency{}
	}
	return Urgency{Lag: last.track.lag(), Lead: m.timeAhead(last.cursor.block(), last.track.frontier+Lanes)}
}
