package gossip

import (
	"slices"
	"time"
)

const (
	// hopDelay is what a hop counts for, beyond its link's delay: the time to check
	// a piece, and to send it to the other children first.
	hopDelay = 8 * time.Millisecond
	// A gain of urgentGain needs no second look. A parent that costs more than
	// dearAbove, its path aside, is asked for a referral.
	urgentGain = 150 * time.Millisecond
	dearAbove  = 150 * time.Millisecond
	// A link whose toll is more than longAbove is long.
	longAbove = time.Second
	// emptyPenalty is for a neighbor that has accepted, and sent nothing of what it had.
	emptyPenalty = 20 * time.Second
	// The time between a track's referrals doubles from the first to the second.
	referSoonest, referLatest = 250 * time.Millisecond, 16 * time.Second
)

// tendLane runs after every event: it watches a lane's parent, renews its credit,
// and looks for another when one is needed or due.
func (m *Machine) tendLane(l *lane) {
	if l.done() {
		m.unsubscribe(l, func(*subscription) bool { return true })
		l.orphanSince = 0
		m.unfeed(l)
		return
	}
	m.watch(l)
	if l.parent != nil {
		m.grant(l, l.parent.descendants)
	}
	// A review of a working parent can wait for the next event, and no longer than the policy now says.
	l.reviewAt = min(l.reviewAt, m.Now+2*m.tuning.Review)
	if needy := l.parent == nil || l.lost || l.dueAt > 0 && l.probes > 0; l.asked == nil && (needy && m.reached(l.reviewAt) || l.reviewAt <= m.Now) {
		l.reviewAt = m.Now + m.jitter(m.tuning.Review)
		if l.lag.owed > burst {
			l.reviewAt = min(l.reviewAt, m.Now+m.jitter(burst))
		}
		if needy {
			l.reviewAt = min(l.reviewAt, m.Now+m.jitter(pulseEvery))
		}
		if m.review(l); l.upstream() == nil {
			m.unfeed(l)
		}
	}
}

// candidate is a possible parent.
type candidate struct {
	peer *Peer
	// cost is its price, plus what only the child knows.
	// path is the part of that which does not change with any load.
	cost, price, path time.Duration
	behind            time.Duration
}

// review asks the cheapest neighbor, if the lane has no parent of use, or if that
// neighbor is cheaper by a margin that lasts.
func (m *Machine) review(l *lane) {
	weight := m.weight(l)
	best, second := m.candidates(l, weight)
	current, dear := never, true
	if l.parent != nil && !l.lost {
		current, dear = m.currentCost(l, weight)
	}
	if dear {
		m.refer(l, best.peer)
	}
	gain, wasTempted := current-best.cost, l.tempted
	l.tempted = best.peer != nil && gain > m.margin(l)+max(best.cost-best.path, 0)/4
	if current < never || best.peer != nil {
		l.orphanSince = 0
	} else if l.orphanSince == 0 {
		l.orphanSince = m.Now
	}
	if !l.tempted {
		l.turnAt = 0
	}
	if !l.tempted || !wasTempted && gain < urgentGain {
		return
	}
	if (current == never || !l.route.Gateway) && m.waitsItsTurn(l, best.peer) {
		return
	}
	// The neighbor's price may have risen since its Status. It says yes only while
	// it is still the cheapest, within a slack that grows with each round trip lost.
	slack := (m.tuning.Margin + 2*best.peer.Distance) << min(l.refusals, 10)
	limit := min(second+slack, current-m.margin(l)) - (best.cost - best.price)
	m.ask(l, best.peer, best.behind, limit)
	if l.asked.gain = gain; current == never {
		m.follow(l)
	}
}

// margin returns by how much another parent must be cheaper. Prices are the noisier
// the more the lanes wait.
func (m *Machine) margin(l *lane) time.Duration {
	if l.parent == nil || l.lost {
		return 0
	}
	noise, behind := 2*burst, maxSpan
	for i := range l.track.lanes {
		noise, behind = min(noise, l.track.lanes[i].lag.mean), min(behind, l.track.lanes[i].lag.delay)
	}
	// A node that is far behind through its own line or host only loses by a move's copies.
	if until := l.track.chokedUntil; until > 0 && m.Now < until+fadeFor && behind > 2*maxLag {
		noise = behind
	}
	return m.tuning.Margin + max(noise, m.leeway(l.parent.peer)/2)
}

func (m *Machine) isLong(p *Peer) bool { return m.policy.Toll(&m.View, p) > longAbove }

func (m *Machine) weight(l *lane) int {
	return clamp(m.policy.Weight(&m.View, l.number, m.descendants(l)), 1, maxWeight)
}

// candidates returns the cheapest neighbor but the parent, and the next one's cost.
func (m *Machine) candidates(l *lane, weight int) (best candidate, second time.Duration) {
	best.cost, second = never, never
	heir := l.parent != nil && l.parent.peer.Status.HandOver>>l.number&1 == 1
	for _, p := range m.Peers {
		if p.suspect || p.samples == 0 || p.refusedUntil[l.number] > m.Now || l.parent != nil && p == l.parent.peer {
			continue
		}
		q, ok := m.bestRoute(p.Status.Offers, l.number, l.cursor, m.since(p))
		if !ok || slices.Contains(q.Path, m.Name) || l.lost && slices.Contains(q.Path, l.parent.peer.Name) {
			continue
		}
		if l.route.Gateway && l.parent != nil && !l.lost && q.Lag+q.Behind > l.route.Lag+burst {
			continue // of two gateways, the slower one gives way
		}
		if l.parent != nil && slices.Contains(q.Path, l.parent.peer.Name) {
			if q.Lag = max(q.Lag, m.parentRoute(l).Lag); heir { // whatever it says, it is no sooner than the parent
				continue
			}
		}
		c := candidate{peer: p, price: m.price(m.withOwnFeeds(p, l, q), weight), behind: q.Behind}
		c.path = time.Duration(weight)*q.Delay + m.hopCost(p, weight)
		if c.cost = c.price + m.hopCost(p, weight) + p.penaltyAt(m.Now); heir && q.Lag < burst {
			c.cost -= m.policy.Toll(&m.View, p) * 15 / 16
		}
		if c.cost += m.sameWait(l, p, q); c.cost < best.cost {
			best, second = c, best.cost
		} else {
			second = min(second, c.cost)
		}
	}
	return best, second
}

// sameWait returns what it costs that a neighbor lacks the piece for which a lane waits.
func (m *Machine) sameWait(l *lane, p *Peer, q Quote) time.Duration {
	if l.dueAt == 0 || p.holds(l) || q.Gateway || p.Source {
		return 0
	}
	return stallCost * max(m.Now-l.dueAt-l.patience, 0)
}

// withOwnFeeds quotes a neighbor with one more child, and with those that this
// node has asked for and its Status cannot show yet.
func (m *Machine) withOwnFeeds(p *Peer, l *lane, q Quote) Quote {
	more := 1
	for i := range l.track.lanes {
		if s := l.track.lanes[i].asked; s != nil && s.peer == p {
			more++
		}
	}
	return p.quote(q, l.number, more)
}

func (m *Machine) hopCost(p *Peer, weight int) time.Duration {
	return time.Duration(weight)*p.Distance/2 + clamp(m.policy.Toll(&m.View, p), 0, maxSpan)
}

// currentCost returns what a lane's parent costs, and whether that is much for one hop.
func (m *Machine) currentCost(l *lane, weight int) (cost time.Duration, dear bool) {
	p := l.parent.peer
	q := m.parentRoute(l)
	if q.Closing {
		return maxSpan, true
	}
	own, inherited := m.lateness(l, q)
	cost = m.price(p.quote(q, l.number, 0), weight) + m.hopCost(p, weight) + max(own, p.penaltyAt(m.Now)) + inherited
	if p.Status.HandOver>>l.number&1 == 1 {
		cost += longAbove / 2
	}
	return cost, cost-m.price(Quote{Route: q.Route}, weight)-time.Duration(weight)*p.Distance/2 > dearAbove
}

// parentRoute returns the route by which a lane's parent feeds it.
func (m *Machine) parentRoute(l *lane) Quote {
	p := l.parent.peer
	q, ok := m.coveringRoute(p.Status.Offers, l.number, l.cursor, m.since(p))
	if !ok { // a Status has room for only a few tracks
		q.Lag = burst
	}
	if l.movedAt > l.parent.since && l.movedAt > p.statusAt { // it has shown since that it is not behind
		q.Behind = 0
	}
	return q
}

// refer asks the parent, or else any candidate or source, whom else a lane could ask.
func (m *Machine) refer(l *lane, p *Peer) {
	t := l.track
	if l.parent != nil && !l.lost {
		p = l.parent.peer
	} else if i := slices.IndexFunc(m.Peers, func(p *Peer) bool { return p.Source && !p.suspect }); p == nil && i >= 0 {
		p = m.Peers[i]
	}
	if p == nil || m.Now < t.referAt {
		return
	}
	if t.referEvery = clamp(2*t.referEvery, referSoonest, referLatest); m.Now-t.referAt > t.referEvery/2 {
		t.referEvery = referSoonest // all was well in between
	}
	t.referAt, p.referring = m.Now+m.jitter(t.referEvery), true
	m.out.Send(p.conn, &Refer{Lane: l.number, From: l.cursor})
}

// upstream returns the subscription by which a lane expects its pieces, or nil.
func (l *lane) upstream() *subscription {
	if l.parent == nil || l.lost {
		return l.asked
	}
	return l.parent
}

// follow works out a lane's route from its parent's.
func (m *Machine) follow(l *lane) {
	up := l.upstream()
	if up == nil {
		return
	}
	p := up.peer
	q, _ := m.coveringRoute(p.Status.Offers, l.number, l.cursor, m.since(p))
	if slices.Contains(q.Path, m.Name) {
		m.decide("left the parent "+p.Address, "the lane went round in a loop")
		m.unsubscribe(l, func(s *subscription) bool { return s == up })
		return
	}
	if q.Closing { // the parent is about to go
		l.reviewAt = min(l.reviewAt, m.Now+m.jitter(pulseEvery))
	}
	t := l.track
	lag := min(max(l.lag.owed-m.leeway(p), min(l.lag.mean, burst), m.stall(l)), maxLag)
	if 2*l.aheadBytes*Lanes > t.aheadBytes && t.base < t.frontier && m.Now-t.currentAt < aheadFor {
		lag = maxLag // a slow reader is about to hold the track up
	}
	if owed := l.lag.owed - m.leeway(p); m.choked(t) && (owed > burst/2 || t.choke > 0) {
		lag = max(lag, min(4*max(owed, t.choke), maxLag)) // it will only get worse, and no move here can mend it
	}
	lag = max(lag, min(4*m.jammed(), maxLag))
	r := Route{
		Fed:  (q.Fed || q.Next.block() > firstIn(l.number, l.cursor)) && (up != l.parent || !m.stuck(l)),
		Path: l.route.Path, Delay: min(q.Delay+p.Distance/2+hopDelay, maxSpan),
		Lag: lag, Gateway: m.isLong(p),
	}
	if above := q.Path[:min(len(q.Path), maxDepth-1)]; !slices.Equal(above, r.Path[:len(r.Path)-1]) {
		r.Path = append(slices.Clone(above), m.Name)
	}
	m.Gateway = m.Gateway || r.Gateway || q.Gateway
	m.setRoute(l, r)
}

func (m *Machine) onAdvert(p *Peer, advert *Advert) {
	if _, s := m.find(p, advert.ID); s != nil {
		m.counters.PullsSent++
		m.out.Send(p.conn, &Pull{s.id})
	}
}
