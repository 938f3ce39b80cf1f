package gossip

// A parent sees all its children, so it is the one to say which of them must go. They
// are fed until they have found another parent.

import (
	"cmp"
	"slices"
	"time"
)

// sheds reports that the sender wants the addressee to take a lane elsewhere.
func (s *Status) sheds(lane int) bool { return s.Shed>>lane&1 == 1 }

func (m *Machine) shedLanes(child *Peer) (lanes uint32) {
	for _, f := range child.feeds {
		if f.shedAt > 0 {
			lanes |= 1 << f.lane
		}
	}
	return lanes
}

// shed sends away the children that the uplink cannot carry, those on whom least depends first. A node
// whose own line or host cannot keep up sheds them all, unless the hosts around it are as short of time.
func (m *Machine) shed() {
	limit := limitOf(m.tuning.Most, m.tuning.Share)
	var slow [Lanes]bool
	for l := range m.allLanes {
		if !m.comesSlowly(l) {
			continue
		}
		slow[l.number] = true
		m.handOver(l)
		if m.overwhelmed(l.track) && m.sharesChoke(l) && !m.isBehind(l.cursor) && !m.allAreShort() { // it will only get worse
			limit = 0
		}
	}
	excess := m.Load - limit
	for _, f := range m.uplink.feeds {
		switch {
		case f.shedAt == 0:
		case m.Load <= limit && !slow[f.lane]:
			m.setShed(f, 0)
		case m.Now-f.shedAt < m.tuning.Review+4*f.child.Distance: // it may yet go
			excess -= 100
		}
	}
	if excess > 0 {
		for rest := m.keptFeeds(); excess > 0 && len(rest) > 0; excess -= 100 {
			m.setShed(pop(&rest), m.Now)
		}
	}
}

// comesSlowly reports a lane whose last hop does not keep up, whoever is at fault.
func (m *Machine) comesSlowly(l *lane) bool {
	if l.parent == nil || m.widens(l.parent.peer) {
		return false
	}
	return m.losing(l) || (l.debt.owed > m.slack(l.parent.peer) && !m.isBehind(l.cursor))
}

// handOver sheds the strongest child of an import that comes slowly, and does so ever less often. The fault
// may be this node's, and none below it can get round it unless one of them finds another way.
func (m *Machine) handOver(l *lane) {
	if !l.route.Imported || !m.dueAgain(&l.handOvers, m.tuning.Review) {
		return
	}
	for _, f := range slices.Backward(m.keptFeeds()) {
		if l.feeds(f) {
			m.setShed(f, m.Now)
			return
		}
	}
}

// keptFeeds returns those that are not shed, the one on which most depends last.
func (m *Machine) keptFeeds() []*feed {
	kept := slices.DeleteFunc(slices.Clone(m.uplink.feeds), func(f *feed) bool { return f.shedAt > 0 })
	slices.SortStableFunc(kept, func(a, b *feed) int {
		return cmp.Or(cmp.Compare(a.descendants, b.descendants), cmp.Compare(a.child.Status.Share, b.child.Status.Share))
	})
	return kept
}

func (m *Machine) setShed(f *feed, at time.Duration) {
	f.shedAt = at
	m.tell(f.child)
}

// overloaded reports that the sender feeds more than its uplink can carry, by its own measure.
func (s *Status) overloaded() bool { return s.Load > s.Most }
