package gossip

import (
	"math"
	"time"
)

// waitsItsTurn holds an orphan back before it asks across a long link. Orphans come
// in crowds, and once one has asked, those near it can ask that one. A node with
// little uplink waits longer, since it could feed few of them.
func (m *Machine) waitsItsTurn(l *lane, p *Peer) bool {
	if !m.isLong(p) {
		return false
	}
	if l.turnAt == 0 {
		turns := min(8*m.Nearest+pulseEvery/2, burst)
		strength := clamp(float64(m.tuning.Share)/(100*Lanes), 0.01, 16)
		l.turnAt = m.Now + time.Duration(math.Pow(m.random.Float64(), strength/2)*float64(turns))
	}
	l.reviewAt = min(l.reviewAt, l.turnAt)
	return !m.reached(l.turnAt)
}

// handOver returns the lanes that a child should take over. A gateway whose long
// link is slow cannot tell whether the fault is its own, and none below it can get
// round it, so it passes the role on. One child is asked, so the link gets no fuller.
func (m *Machine) handOver(child *Peer) (lanes uint32) {
	for l := range m.allLanes {
		if l.heir == child {
			lanes |= 1 << l.number
		}
	}
	return lanes
}

// nameHeir keeps a lane's heir up to date.
func (m *Machine) nameHeir(l *lane) {
	if !l.route.Gateway || l.parent == nil || l.route.Lag-m.parentRoute(l).Lag < 2*burst && m.Load <= m.tuning.Most {
		l.heir = nil
		return
	}
	if l.heir != nil && m.Now-l.heirAt < longestQuiet {
		return
	}
	// A node that is only short of uplink gives way to a much stronger one.
	var best float64
	least := 0
	if l.route.Lag-m.parentRoute(l).Lag < 2*burst {
		least = m.tuning.Capacity
	}
	was := l.heir
	l.heir = nil
	for _, f := range m.uplink.feeds {
		if merit := float64(f.child.Status.Share) * m.random.Float64() / float64(burst+f.waited+f.child.Window.Standing()); l.feeds(f) && merit >= best && f.child.Status.Capacity/2 >= least && f.child.Status.Most >= min(m.tuning.Most, 100*Lanes) {
			l.heir, l.heirAt, best = f.child, m.Now, merit
		}
	}
	for _, p := range [...]*Peer{was, l.heir} {
		if p != nil && m.conns[p.conn] == p {
			m.tell(p)
		}
	}
}
