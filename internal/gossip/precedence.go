package gossip

// All feeds of a child share one line. Its live stream goes first, however late that is, and
// the rest is bulk, which gets what is left. Only the child knows which is which, so it says.

import (
	"cmp"
	"slices"
	"time"
)

const (
	// bulkPause gives the line time to drain, and the live stream's parents an Ack that shows it.
	bulkPause = 2 * timeEvery
	// readerFeeds are those of one track, and of another that it replaces.
	readerFeeds = 2 * Lanes
	// historyOverstatement is a factor, so that history is not slowed on a link that has no queue.
	historyOverstatement = 4
)

// isBulk reports a run, or a track that is not the live stream of a node which needs another too.
// History that crawls is bulk even alone, since a live reader that starts would wait for all that is under way.
func (m *Machine) isBulk(t *track) bool {
	history := t.currentAt == 0 && !m.onStream(t)
	return t.until < maxNumber || history && t.crawls || slices.ContainsFunc(m.tracks, func(other *track) bool {
		needed := m.isOwn(other) || other.standing && !m.isOwn(t)
		if other == t || !needed {
			return false
		}
		overtaken := other.until == maxNumber && other.frontier > t.frontier
		return overtaken || history
	})
}

// noteCrawl looks at how long a piece took to arrive. On strands, that says nothing of the line.
func (m *Machine) noteCrawl(p *Peer, envelope Envelope, arriving time.Duration) {
	if arriving < longestQuiet || len(p.strands) > 0 {
		return
	}
	if l, _ := m.find(p, envelope.Subscription); l != nil {
		l.track.crawls = true
	}
}

// crowds reports that a neighbor's bulk meets a queue, and that some parent holds back the live stream for one too.
// That parent cannot tell whose it is.
func (m *Machine) crowds(p *Peer) bool {
	short := m.tuning.Margin / 2
	if m.Now-p.bulkAt > maxLag || p.queue < short {
		return false
	}
	for l := range m.allLanes {
		flowing := l.dueAt > 0 || m.Now-l.movedAt < longestQuiet // pieces that are still on their way are not known to be due
		if flowing && m.holdsBack(l) && !l.parent.bulk && l.parent.peer.queue >= short {
			return true
		}
	}
	return false
}

// toldQueue returns the queue to report for a neighbor's latest pieces. Their sender cannot see the other connections on a
// link between zones, and history that keeps a short queue there can still take the live stream's share.
func (m *Machine) toldQueue(p *Peer, envelope Envelope) time.Duration {
	usualLag := 2*m.tuning.Margin + 2*p.Distance + m.busyFor(p) // lost packets and large commands cause so much
	if p.Far && envelope.Waited > maxBehind && m.zoneLags(usualLag) {
		return min(historyOverstatement*p.leastQueue, maxSpan)
	}
	return p.leastQueue
}

// zoneLags reports that the neighbors in the zone that follow the live stream get one imported lane in four later than usual.
func (m *Machine) zoneLags(usual time.Duration) bool {
	imported, late := 0, 0
	for _, p := range m.Peers {
		if p.Far || len(p.Status.Offers) == 0 {
			continue
		}
		for _, r := range p.Status.Offers[0] {
			live := r.Fed && m.timeAhead(m.head, r.Next.block()+m.since(p)) <= maxLag
			if !live || r.Entry == 0 {
				continue
			}
			imported++
			if r.Lag > usual {
				late++
			}
		}
	}
	return late > 0 && Lanes*late >= imported
}

// paused reports that a child's bulk must wait. One that is crowded gets a single slice after each pause, for a new Ack.
func (m *Machine) paused(p *Peer) bool {
	return m.restsUntil(p.pausedUntil) || p.crowded && p.owesAck(Need{Yields: true})
}

// rank tells a neighbor whether a lane's subscription is bulk, if that is news.
func (m *Machine) rank(l *lane, s *subscription) {
	if bulk := m.isBulk(l.track); bulk != s.bulk {
		s.bulk = bulk
		m.out.Send(s.peer.conn, &Rank{ID: s.id, Bulk: bulk})
	}
}

func (m *Machine) onRank(p *Peer, rank *Rank) {
	p.rank = *rank
	if f := m.feedOf(p, rank.ID); f != nil {
		f.bulk = rank.Bulk
	}
}

// liveWaits reports that a child's live stream has a piece here, and credit for it.
func (m *Machine) liveWaits(p *Peer) bool {
	return slices.ContainsFunc(p.feeds, func(f *feed) bool {
		wanted := f.sent < f.credit && f.cursor.block() < f.until
		return !f.bulk && !f.awaitsSlices() && wanted && m.cache.next(f.lane, f.cursor) != nil
	})
}

// turnRank says which feed goes first. Those that share a turn share it by bytes. Of the rest, relays go first.
type turnRank struct {
	turn, servedBytes uint64
	descendants       int
}

func (f *feed) turnRank() turnRank { return turnRank{f.lastTurn(), f.servedBytes, f.descendants} }

func (r turnRank) before(other turnRank) bool {
	return cmp.Or(cmp.Compare(r.turn, other.turn), cmp.Compare(r.servedBytes, other.servedBytes), cmp.Compare(other.descendants, r.descendants)) < 0
}

// lastTurn is a feed's own, or its child's. A child has one turn for all its bulk, and for more feeds than a reader needs.
func (f *feed) lastTurn() uint64 {
	if f.bulk || f.child.Children > readerFeeds {
		return f.child.turn
	}
	return f.turn
}

func (m *Machine) takeTurn(p *Peer) uint64 {
	m.uplink.turns++
	p.turn = m.uplink.turns
	return p.turn
}

// serve counts a feed's bytes, by start-time fair queueing: it has saved up nothing while it was idle.
func (f *feed) serve(bytes int) {
	f.child.servedBytes = max(f.child.servedBytes, f.servedBytes)
	f.servedBytes = f.child.servedBytes + uint64(bytes)
}
