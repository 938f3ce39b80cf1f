package gossip

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// maxFeeds bounds the subscriptions of one child.
	maxFeeds = 2 * Lanes * maxTracks
	// pullBytes is how much one Pull releases.
	pullBytes = 1 << 20
	// behindAfter is how long a piece has waited at its parent when the child
	// counts as one that is catching up.
	behindAfter = time.Second
)

// feed is the parent's end of a subscription.
type feed struct {
	child  *Peer
	id     ID
	lane   int
	cursor Position
	until  uint64
	// sent counts the bytes that it has carried, which credit bounds. Up to pulled
	// they go whatever the policy says.
	sent, credit, pulled int64
	descendants          int
	// turn is the number of the last piece that it got, among all that the node sent.
	turn uint64
	// waited is how long its latest piece had waited.
	waited time.Duration
	// idle says that its next piece is not here, and advertised that the child was
	// told of it.
	idle, advertised bool
	// foundAt is when its next piece was first found here, or 0.
	foundAt time.Duration
}

// uplink is the parent's side of a node.
type uplink struct {
	feeds    []*feed
	children [Lanes]int
	turns    uint64
	// toldLoad is the load, the share and any overload, as children last heard of them.
	toldLoad [3]int
}

// fed returns the lanes that the node feeds, in hundredths. A child that is
// catching up takes about twice as much as a node that is current.
func (m *Machine) fed() (load int) {
	for _, f := range m.uplink.feeds {
		switch {
		case f.sent >= f.credit || f.cursor.block() >= f.until:
		case f.waited >= behindAfter && (m.Source || len(m.tracks) > 0 && m.Now-m.tracks[0].currentAt < behindAfter):
			load += 200
		default:
			load += 100
		}
	}
	return load
}

func (m *Machine) onSubscribe(p *Peer, s *Subscribe) {
	route, offered := m.bestRoute(m.offers(maxTracks), s.Lane, s.From, 0)
	route.Load, route.Share, route.Most, route.Away = m.fed()+100, m.tuning.Share, m.tuning.Most, !m.Source && m.fed() > 0 && s.Lane != m.Home
	accepted := offered && !slices.Contains(route.Path, p.Name) && p.Children < maxFeeds && m.price(route, s.Weight) <= s.Limit
	if accepted {
		f := &feed{child: p, id: s.ID, lane: s.Lane, cursor: s.From, until: s.Until, credit: s.Credit}
		m.uplink.feeds = append(m.uplink.feeds, f)
		m.countChild(f.lane, 1)
		p.Children++
	}
	m.sendStatus(p)
	m.out.Send(p.conn, &Verdict{ID: s.ID, Accepted: accepted})
}

func (m *Machine) countChild(lane, change int) {
	children := &m.uplink.children
	children[lane] += change
	for lane, count := range children {
		if count > children[m.Home] {
			m.Home = lane
		}
	}
}

func (m *Machine) feedOf(p *Peer, id ID) *feed {
	if i := slices.IndexFunc(m.uplink.feeds, func(f *feed) bool { return f.child == p && f.id == id }); i >= 0 {
		return m.uplink.feeds[i]
	}
	return nil
}

func (m *Machine) onCredit(p *Peer, c *Credit) {
	if f := m.feedOf(p, c.ID); f != nil {
		f.credit, f.descendants = max(f.credit, c.Bytes), c.Descendants
	}
}

func (m *Machine) onPull(p *Peer, pull *Pull) {
	m.counters.PullsTaken++
	if f := m.feedOf(p, pull.ID); f != nil && f.advertised {
		f.pulled, f.advertised = f.sent+pullBytes, false
	}
}

// endFeeds forgets the feeds that match.
func (m *Machine) endFeeds(match func(*feed) bool) {
	m.uplink.feeds = slices.DeleteFunc(m.uplink.feeds, func(f *feed) bool {
		if !match(f) {
			return false
		}
		m.countChild(f.lane, -1)
		f.child.Children--
		return true
	})
}

// dismiss ends the feeds that match, and tells their children.
func (m *Machine) dismiss(match func(*feed) bool) {
	m.endFeeds(func(f *feed) bool {
		if !match(f) {
			return false
		}
		m.sendStatus(f.child)
		m.out.Send(f.child.conn, &Verdict{ID: f.id})
		return true
	})
}

// tendFeeds sends away the children whose next piece is gone, and keeps the rest informed.
func (m *Machine) tendFeeds() {
	u := &m.uplink
	maps.DeleteFunc(m.source.loading, func(_ uint64, until time.Duration) bool { return until <= m.Now })
	if len(u.feeds) == 0 {
		return
	}
	offers := m.offers(maxTracks)
	m.dismiss(func(f *feed) bool {
		f.idle = false
		_, covered := m.coveringRoute(offers, f.lane, f.cursor, 0)
		return !covered && m.cache.next(f.lane, f.cursor) == nil
	})
	// Whoever is sent to first has the piece first, and relays keep others waiting.
	slices.SortStableFunc(u.feeds, func(a, b *feed) int { return cmp.Compare(b.descendants, a.descendants) })
	if load := [3]int{m.fed(), m.tuning.Share, min(m.tuning.Most, m.fed()) / 25}; load != u.toldLoad {
		u.toldLoad = load
		m.tellChildren()
	}
}

func (m *Machine) wakeFeeds(lane int) {
	for _, f := range m.uplink.feeds {
		f.idle = f.idle && f.lane != lane
	}
}

// serve sends all that may go now. Children take turns, a piece at a time, and
// those that are current go before those that are catching up.
func (m *Machine) serve() {
	for again := true; again; {
		again = false
		for _, f := range m.uplink.feeds {
			again = f.waited < behindAfter && m.push(f) || again
		}
	}
	for {
		var next *feed
		for _, f := range m.uplink.feeds {
			if f.waited >= behindAfter && (next == nil || m.uplink.servedBefore(f, next)) && m.ready(f) != nil {
				next = f
			}
		}
		if next == nil || !m.push(next) {
			return
		}
	}
}

// servedBefore orders children that are catching up. Every other piece goes to the
// one furthest behind, so that they close up, and the rest go round the children's
// lanes, however many feeds each has.
func (u *uplink) servedBefore(f, other *feed) bool {
	if u.turns%2 == 0 {
		return f.cursor < other.cursor
	}
	return cmp.Or(cmp.Compare(f.child.turns[f.lane], other.child.turns[other.lane]), cmp.Compare(f.turn, other.turn)) < 0
}

// ready returns a feed's next piece if it is here and may go now. One that the
// policy holds back is advertised, unless an Ack is sure to bring another chance.
func (m *Machine) ready(f *feed) *held {
	p := f.child
	if f.idle || f.sent >= f.credit || f.cursor.block() >= f.until || p.UnackedBytes >= MaxUnackedBytes {
		return nil
	}
	h := m.cache.next(f.lane, f.cursor)
	if f.idle = h == nil; f.idle {
		if f.pulled = 0; m.Source {
			m.load(f)
		}
		return nil
	}
	f.foundAt = cmp.Or(f.foundAt, m.Now)
	if f.waited = m.wall - h.since; f.sent < f.pulled || m.policy.Push(&m.View, p, Need{Subscribed: true, Waited: f.waited}) {
		return h
	}
	if m.Backlog > drainStep {
		m.reached(m.Now + drainStep)
	} else if !f.advertised && len(p.timed) == 0 {
		f.advertised = true
		m.out.Send(p.conn, &Advert{f.id})
	}
	return nil
}

// push sends a feed's next piece, and reports whether it could.
func (m *Machine) push(f *feed) bool {
	h := m.ready(f)
	if h == nil {
		return false
	}
	m.uplink.turns++
	f.cursor, f.sent, f.turn = h.after(), f.sent+int64(h.cost()), m.uplink.turns
	f.child.turns[f.lane], f.foundAt = f.turn, 0
	m.sendPiece(f.child, f.id, h)
	if m.Source && f.waited > 0 {
		m.load(f)
	}
	return true
}

// flood offers a new piece to the neighbors that did not ask for it.
func (m *Machine) flood(h *held, from *Peer) {
	if !m.tuning.Flood {
		return
	}
	for _, p := range m.Peers {
		subscribed := slices.ContainsFunc(m.uplink.feeds, func(f *feed) bool { return f.child == p && f.lane == h.lane() })
		if p != from && !p.Source && !subscribed && p.UnackedBytes < MaxUnackedBytes/2 && m.policy.Push(&m.View, p, Need{}) {
			m.sendPiece(p, 0, h)
		}
	}
}
