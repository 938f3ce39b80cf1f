package gossip

// A track chokes when the node's own line or host is what holds it up. No other parent would mend that.

import (
	"cmp"
	"time"
)

// The lanes of a choked node may be driftApart times as slow as its best one.
const driftApart = 4

// atOwnLimit reports that a lane waits for the node's own line or host. That can be told
// only while it does not gain on the stream, since one that does fills any line.
func (m *Machine) atOwnLimit(l *lane) bool {
	return m.sharesChoke(l) && (!m.isBehind(l.cursor) || !m.gains(l))
}

// sharesChoke reports a lane of a choked track, unless it is well behind those of all other parents. Whatever
// queue they then meet when they get credit, it is this one that sets the pace, or else the host.
func (m *Machine) sharesChoke(l *lane) bool {
	if !m.choked(l.track) {
		return false
	}
	for i := range l.track.lanes {
		other := &l.track.lanes[i]
		alike := other == l || (other.parent != nil && l.parent != nil && other.parent.peer == l.parent.peer)
		if !alike && m.timeAhead(other.cursor.block(), l.cursor.block()) < m.tuning.Trouble {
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
		t.choke, t.chokedUntil = queue, m.Now+m.tuning.ChokeMemory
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

// chokeExplains reports a lane of a choked track that is not far slower than the others.
func (m *Machine) chokeExplains(l *lane) bool {
	best := 0
	for i := range l.track.lanes {
		best = max(best, m.pace(&l.track.lanes[i]))
	}
	return m.sharesChoke(l) && driftApart*m.pace(l) > best
}
