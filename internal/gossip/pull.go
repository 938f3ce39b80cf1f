package gossip

// The lazy path. Every piece carries an advert of how far its sender has come in all
// lanes, so a neighbor pushes some lanes and advertises the others. A piece that is
// overdue from a silent parent is pulled from a neighbor whose path is another. That
// neighbor goes on pushing the lane until the parent is back. The parent stays.

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A node may send pullBurst pulls at once, and one more for each pullEvery.
	pullBurst = 8
	pullEvery = 100 * time.Millisecond
)

// advert says how far the node has come in each lane.
func (m *Machine) advert() (has [Lanes]Position) {
	for lane := range has {
		if m.Source {
			has[lane] = at(m.head+1, 0)
		} else if len(m.tracks) > 0 {
			has[lane] = m.tracks[0].lanes[lane].cursor
		}
	}
	return has
}

// tendPull pulls a lane's next piece if that is overdue. It times the silence and not
// the piece's age, since a parent that is still sending is only busy.
func (m *Machine) tendPull(l *lane) {
	if l.dueAt == 0 || m.isBehind(l.cursor) || m.isBulk(l.track) {
		return
	}
	if l.parent == nil && l.asked == nil {
		return
	}
	if !m.reached(max(l.silentSince()+m.pullWait(l), m.pullsPaidAt-pullBurst*pullEvery)) {
		return
	}
	if s := l.pulled; s != nil && l.pulls > 0 && m.holds(s.peer, l) { // it has not kept its word
		m.penalize(s.peer, m.tuning.Trouble)
	}
	p := m.lender(l)
	m.unsubscribe(l, l.pulled)
	if l.pulledAt, l.pulls = m.Now, l.pulls+1; p == nil {
		return
	}
	m.counters.PullsSent++
	m.pullsPaidAt = max(m.pullsPaidAt, m.Now) + pullEvery
	l.pulled = m.newSubscription(l, p)
	l.pulled.credit = 1 + int64(m.StreamRate/Lanes*(m.Now-l.movedAt).Seconds())
	m.out.Send(p.conn, &Pull{ID: l.pulled.id, Lane: l.number, From: l.cursor, Credit: l.pulled.credit})
}

// silentSince returns since when a lane has had reason to expect a piece, and got none.
func (l *lane) silentSince() time.Duration {
	since := max(l.dueAt+l.dueWaits.Mean(), l.pulledAt)
	for s := range l.subscriptions {
		since = max(since, s.since+s.peer.Distance)
		if s != l.pulled { // a lender counts only by what it brings
			since = max(since, s.peer.queueAt)
		}
	}
	return since
}

// pullWait returns how long that silence may last. Congestion only ever lengthens it: pieces
// that have queued on their way come in bunches, and a copy would add to the queues.
func (m *Machine) pullWait(l *lane) time.Duration {
	wait := m.tuning.PullWait<<min(l.pulls, 8) + min(l.lag.standing, m.tuning.Trouble)
	eachHop := m.detour() // those above have probably slowed down as much as the last
	if queue := m.fellowsQueue(l); queue > m.tuning.Margin {
		eachHop += queue
	}
	wait += time.Duration(len(l.route.Path)) * eachHop
	if m.cache.blocks[l.track.frontier] != nil && l.parent != nil { // a large block keeps every relay busy
		wait += m.busyFor(l.parent.peer)
	}
	return wait
}

// fellowsQueue returns the median queue that the latest pieces met from a lane's fellows' other parents in the zone.
// When all lines slow down together every lane is overdue, and pulls would only add to their load.
func (m *Machine) fellowsQueue(l *lane) time.Duration {
	queues := make([]time.Duration, 0, Lanes)
	for i := range l.track.lanes {
		s := l.track.lanes[i].parent
		if s != nil && l.parent != nil && s.peer != l.parent.peer && !s.peer.Far && m.Now-s.peer.queueAt < timeEvery {
			queues = append(queues, s.peer.queue)
		}
	}
	if len(queues) == 0 {
		return 0
	}
	slices.Sort(queues)
	return queues[len(queues)/2]
}

// lender returns whom to pull from: a relay in the zone that has room, and has
// advertised the piece or else has a path that parts early from the lane's own.
func (m *Machine) lender(l *lane) (best *Peer) {
	if m.choked(l.track) || m.mayLackTime(l) {
		return nil // a copy would only lengthen the node's own queue
	}
	var least time.Duration
	for _, p := range m.Peers {
		q, ok := m.usable(p, l)
		trusted := p.doubtedUntil <= m.Now && p.penalty.now(m.Now) <= float64(m.tuning.Slack)
		asked := l.pulled.isAt(p) || l.asked.isAt(p)
		if !ok || !trusted || asked || !m.mayLend(p, l) || !p.quote(q, l.number, 1).hasRoom() {
			continue
		}
		cost := m.jitter(p.Distance + hopDelay)
		if p.Far {
			cost += m.tuning.Slack
		}
		if p.Source {
			cost += 3 * m.tuning.PullWait
		} else if !m.holds(p, l) {
			shared := 0
			for shared < min(len(q.Path), len(l.route.Path)) && q.Path[shared] == l.route.Path[shared] {
				shared++
			}
			if shared == len(l.route.Path)-1 && !l.orphaned() && slices.Contains(q.Path, l.parent.peer.Name) {
				continue
			}
			cost += q.Lag + q.Behind + time.Duration(1+shared)*m.tuning.PullWait
		}
		if best == nil || cost < least {
			best, least = p, cost
		}
	}
	return best
}

// mayLackTime reports an overdue lane that may only be waiting for the node's own host. A host that stalls can have time to
// spare in between: it shows that by keeping up with another lane, while this one has got nothing for half of a stall.
func (m *Machine) mayLackTime(l *lane) bool {
	if !m.host.busy {
		return false
	}
	keepsUp := slices.ContainsFunc(l.track.lanes[:], func(other lane) bool { return other.cursor > l.cursor && !m.isLate(&other) })
	return !keepsUp || m.Now-l.dueAt <= Stall(m.hostDelay())/2
}

// mayLend keeps a crowd that stalls together off the sources and the long links. Only
// the top of a zone's tree, which has nobody else, may ask there.
func (m *Machine) mayLend(p *Peer, l *lane) bool {
	if p.Far {
		return l.route.Imported && m.stall(l) > 0
	}
	return !p.Source || len(l.route.Path) <= 3
}

// onPull pushes a lane from a piece on, if the node has that piece and room. For a
// subscription of its own, it sends what the policy has held back.
func (m *Machine) onPull(p *Peer, pull *Pull) {
	m.counters.PullsTaken++
	f := m.feedOf(p, pull.ID)
	if f == nil && m.cache.next(pull.Lane, pull.From) != nil && m.quote(Quote{}, pull.Lane).hasRoom() && p.Children < maxFeeds {
		f = m.addFeed(&feed{child: p, id: pull.ID, lane: pull.Lane, cursor: pull.From, until: maxNumber, credit: pull.Credit})
	}
	if f == nil {
		m.out.Send(p.conn, &Verdict{ID: pull.ID})
	} else if f.advertised {
		f.pulled, f.advertised = f.sent+pullBytes, false
	}
}

func (m *Machine) onAdvert(p *Peer, advert *Advert) {
	if _, s := m.find(p, advert.ID); s != nil {
		m.counters.PullsSent++
		m.out.Send(p.conn, &Pull{ID: s.id})
	}
}

// pulledIn notes a piece that a pull has brought first. The parent need not send it any
// more, and the lender may send two more.
func (m *Machine) pulledIn(l *lane, piece *Piece) {
	s := l.pulled
	l.mendedSince, s.credit = cmp.Or(l.mendedSince, m.Now), max(s.credit, s.received)+min(2*int64(piece.cost()), l.room())
	m.out.Send(s.peer.conn, &Credit{ID: s.id, Bytes: s.credit, From: l.cursor})
	m.grant(l, true)
}

// endPull ends a lane's pull because the parent is back. One that soon proves needless
// has only cost a copy.
func (m *Machine) endPull(l *lane) {
	if s := l.pulled; s != nil {
		if m.Now-s.since < m.tuning.PullWait+s.peer.Distance {
			m.policy.Wasted(&m.View)
		}
		m.unsubscribe(l, s)
	}
	l.mendedSince = 0
}

// mended reports that pulls keep a lane going, and have not had to for long.
func (m *Machine) mended(l *lane) bool {
	return l.pulled != nil && l.pulled.received > 0 && l.pulls == 0 && m.Now-l.mendedSince < m.tuning.Patience
}
