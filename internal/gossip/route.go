package gossip

import (
	"math"
	"slices"
	"time"
)

// hopDelay is what a hop counts for, beyond its link's delay: the time to check
// a piece, and to send it to the other children first.
const hopDelay = 8 * time.Millisecond

// weaknessStep is what an importer adds to its Entry for each lane of a copy that it cannot pass on.
const weaknessStep = time.Second

// follow works out a lane's route from its parent's.
func (m *Machine) follow(l *lane) {
	up := l.upstream()
	if up == nil {
		return
	}
	p := up.peer
	q, _ := m.coveringRoute(p.Status.Offers, l.number, l.cursor, m.since(p))
	if slices.Contains(q.Path, m.Name) {
		m.decide("left the parent "+p.title(), "the lane went round in a loop")
		m.unsubscribe(l, up)
		return
	}
	r := Route{
		Fed:  (q.Fed || q.Next.block() > firstIn(l.number, l.cursor)) && (up != l.parent || !m.stuck(l)),
		Path: l.route.Path, Delay: min(q.Delay+p.Distance/2+hopDelay, maxSpan), Lag: m.lagOf(l, p),
		Entry: q.Entry, Imported: p.Far, Pace: maxCount,
	}
	if p.Far {
		weakness := time.Duration(Lanes-min(m.tuning.Share/100, Lanes)) * weaknessStep
		r.Entry = min(max(r.Delay+weakness, q.Entry), maxSpan).Truncate(time.Millisecond) + time.Duration(m.Name)%time.Millisecond
	}
	if (m.isBehind(l.cursor) || l.lag.delay > m.tuning.Trouble) && m.Now-l.track.openedAt > paceMemory {
		r.Pace = m.pace(l)
	}
	if above := q.Path[:min(len(q.Path), maxDepth-1)]; !slices.Equal(above, r.Path[:len(r.Path)-1]) {
		r.Path = append(slices.Clone(above), m.Name)
	}
	m.Imports = m.Imports || r.Imported || q.Imported || (m.isBehind(l.cursor) && m.holdsBack(l) && !m.atOwnLimit(l))
	m.setRoute(l, r)
}

// lagOf returns the lag that a lane's children must expect.
func (m *Machine) lagOf(l *lane, p *Peer) time.Duration {
	t, owed := l.track, l.lag.owed-m.busyFor(p)
	// Any reader is a block behind now and then, and a lane also runs ahead while another one trails.
	slowReader := m.timeFor(t.frontier-min(t.base, t.frontier)) > m.tuning.Slack
	if slowReader && 2*l.aheadBytes*Lanes > t.aheadBytes && !m.isBehind(l.cursor) {
		return maxLag // a slow reader is about to hold the track up
	}
	if m.overwhelmed(t) && owed > m.tuning.Slack/2 {
		owed = 4 * max(owed, t.choke) // it will only get worse, and no move here can mend it
	}
	return min(max(owed, min(l.lag.mean, m.tuning.Slack), m.stall(l), 4*m.jammed()), maxLag)
}

// setRoute changes what a lane offers, and tells those who should know soon.
func (m *Machine) setRoute(l *lane, r Route) {
	was := l.route
	for _, p := range m.Peers { // other importers in the zone can then give way
		if r.Imported && !was.Imported && !p.Far {
			m.tell(p)
		}
	}
	l.route = r
	if r.Fed != was.Fed || !slices.Equal(r.Path, was.Path) {
		m.routeChanged()
	} else if !m.differs(r.Lag, l.toldLag) {
		return
	}
	l.toldLag = r.Lag
	for _, f := range m.uplink.feeds {
		if f.lane == l.number {
			m.tell(f.child)
		}
	}
}

func (m *Machine) unfeed(l *lane) {
	if r := l.route; r.Fed {
		r.Fed = false
		m.setRoute(l, r)
	}
}

// tendRoutes renews what each lane offers and has told its parent, and takes the
// stream's rates from the parent that is nearest to a source.
func (m *Machine) tendRoutes() {
	m.Imports = false
	nearest := math.MaxInt
	for l := range m.allLanes {
		m.follow(l)
		if l.parent != nil && l.parent.peer.rate > 0 {
			p, depth := l.parent.peer, len(l.route.Path)
			if p.queue > m.tuning.Slack { // its word is old, and a lane that loses ground might seem to gain
				depth += maxDepth
			}
			if depth < nearest {
				m.StreamRate, m.toldBlockRate, nearest = float64(p.rate), float64(p.blockRate), depth
			}
		}
		l.reviewAt = min(l.reviewAt, m.Now+2*m.tuning.Review)
		if l.parent != nil {
			m.noteLinkQueue(l)
			count := m.descendants(l)
			m.grant(l, max(count, l.parent.descendants) > 1+2*min(count, l.parent.descendants))
			m.rank(l, l.parent)
			if l.reviewAt > m.Now+2*pulseEvery && m.troubled(m.present(l)) {
				l.reviewAt = m.Now + m.jitter(pulseEvery)
			}
		}
	}
}
