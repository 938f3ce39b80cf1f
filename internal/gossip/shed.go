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
	for _, f := range m.uplink.feeds {
		if f.child == child && f.shedAt > 0 {
			lanes |= 1 << f.lane
		}
	}
	return lanes
}

// shed sends away the children that the uplink cannot carry, those on whom least
// depends first. A lane that comes too slowly sheds its strongest child, one at a time:
// none below this node can get round it, unless one of them finds another way.
func (m *Machine) shed() {
	limit := limitOf(m.tuning.Most, m.tuning.Share)
	feeds, excess := m.uplink.feeds, m.Load-limit
	var slow, wanted [Lanes]bool
	for l := range m.allLanes {
		if l.parent == nil || m.widens(l.parent.peer) {
			continue
		}
		if (l.debt.owed > m.slack(l.parent.peer) && !m.isBehind(l.cursor)) || m.losing(l) {
			slow[l.number] = true
			if m.atOwnLimit(l) && !m.isBehind(l.cursor) { // it will only get worse
				excess = m.Load
			}
		}
	}
	u := &m.uplink
	if slow == wanted {
		u.handOvers = 0
	}
	wanted = slow
	for _, f := range feeds {
		switch {
		case f.shedAt == 0:
		case m.Load <= limit && !slow[f.lane]:
			m.setShed(f, 0)
		case m.Now-f.shedAt < m.tuning.Review+4*f.child.Distance: // it may yet go
			excess, wanted[f.lane] = excess-100, false
		}
	}
	if excess <= 0 && wanted == [Lanes]bool{} {
		return
	}
	rest := slices.DeleteFunc(slices.Clone(feeds), func(f *feed) bool { return f.shedAt > 0 })
	slices.SortStableFunc(rest, func(a, b *feed) int {
		return cmp.Or(cmp.Compare(a.descendants, b.descendants), cmp.Compare(a.child.Status.Share, b.child.Status.Share))
	})
	for ; excess > 0 && len(rest) > 0; excess -= 100 {
		m.setShed(pop(&rest), m.Now)
	}
	for _, f := range slices.Backward(rest) {
		if wanted[f.lane] && m.Now >= u.handOverAt[f.lane] {
			u.handOverAt[f.lane], u.handOvers = m.Now+m.tuning.Review<<min(u.handOvers/Lanes+1, 6), u.handOvers+1
			m.setShed(f, m.Now)
		}
	}
}

func (m *Machine) setShed(f *feed, at time.Duration) {
	f.shedAt = at
	m.tell(f.child)
}

// overloaded reports that the sender feeds more than its uplink can carry, by its own measure.
func (s *Status) overloaded() bool { return s.Load > s.Most }
