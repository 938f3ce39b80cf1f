package gossip

import (
	"time"

	"tidewater.example/tidewater/internal/flow"
)

const (
	// timeEvery is the most time between timed pieces on a busy link. An Ack costs
	// as much as a piece, so it is otherwise asked for only when the window needs it.
	timeEvery = 200 * time.Millisecond
	// offsetMemory outlasts a spell of congestion, and clocks drift little in it.
	offsetMemory = 10 * time.Second
	// driftParts bounds that drift: one part in so many.
	driftParts = 2000
)

// timed is a piece or filler that awaits its Ack.
type timed struct {
	at time.Duration
	// bytes and pieces are what the Ack will cover.
	bytes, pieces, lastBytes int
	flightBytes, aheadBytes  int
	need                     Need
}

func (m *Machine) sendPiece(p *Peer, id ID, h *held) {
	need := Need{Subscribed: id != 0, Waited: m.wall - h.since}
	m.counters.BytesOut += uint64(h.Size)
	m.book(p, h.Size)
	// The sender must never be left with a closed window and no Ack to wait for.
	closing := !m.policy.Push(&m.View, p, need) && len(p.timed) == 0
	isTimed := closing || p.untimed.bytes >= min(max(p.Window.Bytes()/4, leastTimedBytes), MaxUnackedBytes/4) || m.wall-p.timedAt >= timeEvery
	if isTimed {
		m.time(p, need)
	}
	m.out.SendPiece(p.conn, Envelope{Subscription: id, Sent: m.wall, Waited: need.Waited, Age: h.age + need.Waited, Timed: isTimed}, h.Piece)
}

// leastTimedBytes keeps tiny pieces from being acknowledged one by one.
const leastTimedBytes = 16 << 10

// book counts bytes that are about to be sent.
func (m *Machine) book(p *Peer, bytes int) {
	p.UnackedBytes, p.UnackedPieces = p.UnackedBytes+bytes, p.UnackedPieces+1
	p.untimed.lastBytes = bytes
	p.untimed.bytes, p.untimed.pieces = p.untimed.bytes+bytes, p.untimed.pieces+1
	m.setBacklog(m.BacklogBytes + bytes)
}

// time notes that what was booked last asks for an Ack.
func (m *Machine) time(p *Peer, need Need) {
	t := p.untimed
	t.at, t.flightBytes, t.aheadBytes, t.need = m.wall, p.UnackedBytes, m.BacklogBytes, need
	p.timed, p.untimed, p.timedAt = append(p.timed, t), timed{}, m.wall
}

// drain lets the uplink work for some time.
func (m *Machine) drain(elapsed time.Duration) {
	if m.BacklogBytes > 0 {
		m.setBacklog(int(max(float64(m.BacklogBytes)-elapsed.Seconds()*float64(m.tuning.Capacity), 0)))
	}
}

func (m *Machine) setBacklog(bytes int) {
	m.BacklogBytes, m.Backlog = bytes, time.Duration(float64(bytes)/float64(m.tuning.Capacity)*float64(time.Second))
}

// jammed returns for how long several children, and all that it feeds, have owed
// an Ack, if that is long. The uplink has then shrunk, and no sample shows it yet.
func (m *Machine) jammed() time.Duration {
	least, several := never, false
	for _, f := range m.uplink.feeds {
		p := f.child
		if len(p.timed) == 0 || m.Now-p.heardAt > longestQuiet {
			return 0
		}
		least, several = min(least, m.wall-p.timed[0].at-2*p.Distance), several || p != m.uplink.feeds[0].child
	}
	if !several || least < burst+m.Backlog {
		return 0
	}
	return least
}

// onAck reports whether an Ack was owed.
func (m *Machine) onAck(p *Peer, ack *Ack) bool {
	if len(p.timed) == 0 {
		return false
	}
	t := pop(&p.timed)
	p.UnackedBytes, p.UnackedPieces = p.UnackedBytes-t.bytes, p.UnackedPieces-t.pieces
	m.uplink.acked.Add(m.Now, float64(t.bytes))
	unacked := 0
	for _, other := range m.Peers {
		unacked += other.UnackedBytes
	}
	m.setBacklog(min(m.BacklogBytes, unacked))
	// A route that has become longer shows in both directions, and a queue only in one.
	back := m.queueOf(p, ack.Sent)
	longer := min(back, p.back)
	if p.back = back; longer < offsetMemory/driftParts {
		longer = 0
	}
	m.policy.Acked(&m.View, p, Delivery{
		Sample: flow.Sample{FlightBytes: t.flightBytes, Queue: max(ack.Queue-longer, 0), RoundTrip: p.Distance + 2*longer},
		Need:   t.need, Took: m.wall - t.at - p.Distance - 2*longer, AheadBytes: t.aheadBytes, Bytes: t.bytes, LastBytes: t.lastBytes, Longer: longer, Shared: max(ack.Shared-longer, 0),
	})
	return true
}

// arrived acknowledges a piece or filler if asked to, and returns the queue that it met.
func (m *Machine) arrived(p *Peer, envelope Envelope) time.Duration {
	queue := m.queueOf(p, envelope.Sent)
	p.queue, p.queueAt = queue, m.Now
	if p.leastQueue = min(p.leastQueue, queue); envelope.Timed {
		m.out.Send(p.conn, &Ack{Sent: m.wall, Queue: p.leastQueue, Shared: m.sharedQueue(p)})
		p.leastQueue = maxSpan
	}
	return queue
}

// sharedQueue returns the least queue that the latest pieces of other senders met.
// What they all meet is probably in this node's own downlink.
func (m *Machine) sharedQueue(except *Peer) (least time.Duration) {
	least = never
	for l := range m.allLanes {
		if s := l.parent; s != nil && s.peer != except && m.Now-s.peer.queueAt < timeEvery {
			least = min(least, s.peer.queue)
		}
	}
	if least == never {
		return 0
	}
	return least
}

// queueOf returns how much longer something took that left at a time on the
// sender's clock than the quickest message of late. The clocks' difference cancels.
func (m *Machine) queueOf(p *Peer, sent time.Duration) time.Duration {
	return min(m.wall-sent-p.offset.Add(m.Now, m.wall-sent, offsetMemory), maxSpan)
}

// sendFiller times the uplink, on a short link that is otherwise idle.
func (m *Machine) sendFiller() {
	bytes := min(m.tuning.FillerBytes, MaxFillerBytes)
	if bytes <= 0 {
		return
	}
	var to *Peer
	for _, i := range m.random.Perm(len(m.Peers)) {
		if p := m.Peers[i]; p.samples >= greetings-1 && p.UnackedBytes == 0 && p.probedAt == 0 && (to == nil || 2*p.Distance < to.Distance) {
			to = p
		}
	}
	if to != nil && (bytes <= leastTimedBytes || !m.isLong(to)) {
		m.book(to, bytes)
		m.time(to, Need{})
		m.out.Send(to.conn, &Filler{Sent: m.wall, Bytes: bytes})
	}
}
