package gossip

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
)

const (
	// timeEvery is the most time between timed pieces on a busy link to an idle host. An Ack costs
	// as much as a piece, so it is otherwise asked for only when the window needs it.
	timeEvery = 100 * time.Millisecond
	// offsetMemory outlasts a spell of congestion, and clocks drift little in it.
	offsetMemory = 10 * time.Second
	// driftParts bounds that drift: one part in so many.
	driftParts = 2000
)

// timed is a piece or filler that awaits its Ack.
type timed struct {
	at time.Duration
	// bytes and pieces are what the Ack will cover, and bulkBytes the part that yields.
	bytes, bulkBytes, pieces, lastBytes int
	// flightBytes were under way in its window.
	flightBytes int
	// ackedBefore is the uplink's ackedBytes when it left.
	ackedBefore int
	ownWait     time.Duration
	ahead       flow.Ledger
	need        Need
}

func (m *Machine) sendPiece(p *Peer, id ID, h *held, yields bool) {
	envelope := m.wrap(p, id, Need{Subscribed: id != 0, Waited: m.wall - h.since, Yields: yields}, h.age, h.Size)
	m.out.SendPiece(m.deal(p, h.Size), envelope, h.Piece)
}

// FlightBytes returns what is under way in the window that a piece would take.
func (p *Peer) FlightBytes(need Need) int {
	if need.Yields {
		return p.UnackedBulkBytes
	}
	return p.UnackedBytes - p.UnackedBulkBytes
}

// owesAck reports whether an Ack is sure to come. For what yields, it must be one for the like.
func (p *Peer) owesAck(need Need) bool {
	return slices.ContainsFunc(p.timed, func(t timed) bool { return t.need.Yields || !need.Yields })
}

// wrap books a piece or slice that is about to be sent, and returns its envelope.
func (m *Machine) wrap(p *Peer, id ID, need Need, age time.Duration, bytes int) Envelope {
	m.counters.BytesOut += uint64(bytes)
	m.book(p, need, bytes)
	// The sender must never be left with a closed window and no Ack to wait for.
	closing := !m.policy.Push(&m.View, p, need) && !p.owesAck(need)
	least := int(clamp(m.StreamRate/Lanes*timeEvery.Seconds(), leastTimedBytes/16, leastTimedBytes))
	every := min(max(p.Window.Bytes()/8, min(p.UnackedBytes/2, calmTimedBytes/2+1), least), MaxUnackedBytes/4)
	if need.Waited == 0 && p.Window.Standing() < m.tuning.Margin/2 { // the window is not in use
		every = max(every, calmTimedBytes)
	}
	if p.Status.HostDelay > shortHost {
		every = max(every, min(p.UnackedBytes/2, MaxUnackedBytes/4))
	}
	isTimed := need.Yields || closing || p.untimed.bytes >= every || m.wall-p.timedAt >= timeEvery+min(4*p.Status.HostDelay, 2*timeEvery)
	if isTimed {
		m.time(p, need, m.uplink.ledger)
	}
	p.sent++
	return Envelope{
		Subscription: id, Sent: m.wall, Waited: need.Waited, Age: age + need.Waited, Longer: p.longer, Timed: isTimed, Has: m.advert(),
		Rate: int(min(m.StreamRate, maxCount)), BlockRate: int(min(m.blockRate(), maxCount)), Sequence: p.sent,
	}
}

// leastTimedBytes keeps tiny pieces from being acknowledged one by one, unless the stream is thin, and
// calmTimedBytes any that flow freely.
const leastTimedBytes, calmTimedBytes = 16 << 10, 512 << 10

// book counts bytes that are about to be sent.
func (m *Machine) book(p *Peer, need Need, bytes int) {
	p.UnackedBytes, p.untimed.bytes, p.untimed.lastBytes = p.UnackedBytes+bytes, p.untimed.bytes+bytes, bytes
	if need.Yields {
		p.UnackedBulkBytes, p.untimed.bulkBytes = p.UnackedBulkBytes+bytes, p.untimed.bulkBytes+bytes
	} else {
		p.UnackedPieces, p.untimed.pieces = p.UnackedPieces+1, p.untimed.pieces+1
	}
	m.uplink.unackedBytes += bytes
	m.setBacklog(m.BacklogBytes + bytes)
	m.uplink.ledger.Add(m.wall, bytes)
	m.uplink.bookedAt = m.Now
}

// time notes that what was booked last asks for an Ack. With nothing ahead, that will not time the uplink.
func (m *Machine) time(p *Peer, need Need, ahead flow.Ledger) {
	t := p.untimed
	t.at, t.flightBytes, t.ahead, t.need = m.wall, p.FlightBytes(need), ahead, need
	t.ackedBefore = m.uplink.ackedBytes
	p.timed, p.untimed, p.timedAt = append(p.timed, t), timed{}, m.wall
}

// drain lets the uplink work for some time.
func (m *Machine) drain(elapsed time.Duration) {
	if m.BacklogBytes > 0 {
		m.setBacklog(int(max(float64(m.BacklogBytes)-elapsed.Seconds()*float64(m.tuning.Capacity), 0)))
	}
}

// uplinkIsFull reports that a piece must wait in the node, where children take turns and it holds up no Ack.
// The capacity may be far too low, so one goes every timeEvery, and its Ack shortens the backlog.
func (m *Machine) uplinkIsFull() bool {
	most := max(m.tuning.MostBacklog, 0)
	if m.Backlog <= most {
		return false
	}
	return !m.reached(min(m.Now+m.Backlog-most*2/3, m.uplink.bookedAt+timeEvery))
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
		if least < m.tuning.Slack+m.Backlog {
			return 0
		}
	}
	if !several {
		return 0
	}
	return least
}

// clogged reports a link on which any message would wait behind pieces that are overdue.
func (m *Machine) clogged(p *Peer) bool {
	return len(p.timed) > 0 && m.wall-p.timed[0].at > p.Distance+m.tuning.Slack
}

// ackQueue returns how long a child's Acks wait behind its own pieces to this node, if that is long.
func (m *Machine) ackQueue(p *Peer) time.Duration {
	if p.queue <= m.tuning.Slack || m.Now-p.queueAt >= longestQuiet {
		return 0
	}
	return min(p.queue, maxLag)
}

// mute reports a child that owes an Ack, and has not been heard for so long that it may be dead.
func (m *Machine) mute(p *Peer) bool {
	patience := 2*p.Distance + m.tuning.Slack + 4*p.Status.HostDelay
	return len(p.timed) > 0 && min(m.wall-p.timed[0].at, m.Now-p.heardAt) > patience
}

// NoteSendWait reports that something on a connection has waited so long for this node's processor before it was written.
// That is no evidence about the line. The driver says so before it passes on an Ack.
func (m *Machine) NoteSendWait(conn Conn, wait time.Duration) {
	if p := m.conns[conn]; p != nil {
		for i := range p.timed {
			p.timed[i].ownWait = max(p.timed[i].ownWait, wait)
		}
	}
}

// onAck reports whether an Ack was owed.
func (m *Machine) onAck(p *Peer, ack *Ack) bool {
	if len(p.timed) == 0 {
		return false
	}
	if m.clogged(p) && ack.Queue < m.tuning.Slack/2 {
		p.hidQueueAt = m.Now
	}
	t := pop(&p.timed)
	p.ackedAt = m.wall
	p.crowded = m.Now < p.pausedUntil
	if m.wall-t.at < p.Distance { // its greetings met a queue
		p.Distance = p.distance.Add(m.Now, m.wall-t.at, distanceMemory)
	}
	p.UnackedBytes, p.UnackedPieces = p.UnackedBytes-t.bytes, p.UnackedPieces-t.pieces
	p.UnackedBulkBytes -= t.bulkBytes
	m.uplink.acked.Add(m.Now, float64(t.bytes))
	m.uplink.ackedBytes += t.bytes
	m.uplink.unackedBytes -= t.bytes
	m.setBacklog(min(m.BacklogBytes, m.uplink.unackedBytes))
	// A route that has become longer shows in both directions, and a queue only in one.
	back := m.queueOf(p, ack.Sent)
	m.noteWait(back)
	longer := min(back, p.back)
	if p.back = back; longer < offsetMemory/driftParts {
		longer = 0
	}
	p.longer, p.shared = longer, ack.Shared
	d := Delivery{
		Urgency: ack.Urgency, ArrivedAt: ack.Sent, OwnWait: t.ownWait, CarriedBytes: m.uplink.ackedBytes - t.ackedBefore,
		Sample: flow.Sample{FlightBytes: t.flightBytes, Queue: max(ack.Queue-longer, 0), RoundTrip: p.Distance + 2*longer},
		Need:   t.need, Took: m.wall - t.at - p.Distance - max(back-offsetMemory/driftParts, longer) - longer, Ahead: t.ahead, Bytes: t.bytes, LastBytes: t.lastBytes, Longer: longer, Shared: max(ack.Shared-longer, 0),
	}
	if train := &m.uplink.train; !t.need.Subscribed && t.at == train.at {
		train.acked(&d)
	}
	m.policy.Acked(&m.View, p, d)
	m.noteQueue(p)
	return true
}

// arrived acknowledges a piece or filler if asked to, and returns how much of its wait was a queue.
func (m *Machine) arrived(p *Peer, envelope Envelope, queue time.Duration) time.Duration {
	p.queue, p.queueAt = max(queue-envelope.Longer, 0), m.Now
	if p.leastQueue = min(p.leastQueue, queue); envelope.Timed {
		shared := max(m.sharedQueue(p)/2, m.hostWait())
		if m.wall-queue < m.wokeAt { // it came while this node was stalled, which no smaller window would mend
			shared, p.leastQueue = queue, min(p.leastQueue, m.wall-m.wokeAt)
		}
		if m.crowds(p) {
			m.out.Send(p.conn, &Crowded{})
		}
		m.out.Send(p.conn, &Ack{Sent: m.wall, Queue: m.toldQueue(p, envelope), Shared: shared, Urgency: m.urgency(p)})
		p.leastQueue = maxSpan
	}
	return p.queue
}

// noteWait records how much longer than usual a small message took. It passes the queues of pieces.
func (m *Machine) noteWait(wait time.Duration) {
	m.waits = [...]time.Duration{m.waits[1], m.waits[2], wait}
}

// hostWait returns what the latest small messages have all waited. That is a wait for
// this node's processor, or a longer way to it, and no neighbor's doing.
func (m *Machine) hostWait() time.Duration { return slices.Min(m.waits[:]) }

// detour returns how much longer the way to this node has become, going by its last two small messages. That
// is no noise: taken for it, it would hide a narrow uplink for as long as the shortest round trips are remembered.
func (m *Machine) detour() time.Duration {
	const processorWaits = 4
	return max(min(m.waits[1], m.waits[2])-processorWaits*m.hostDelay()-offsetMemory/driftParts, 0)
}

// sharedQueue returns the least queue that the latest pieces of other senders met.
// What they all meet is probably in this node's own downlink.
func (m *Machine) sharedQueue(except *Peer) (least time.Duration) {
	least = never
	for l := range m.allLanes {
		if s := l.parent; s != nil && s.peer != except && m.Now-s.peer.queueAt < 2*timeEvery {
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
