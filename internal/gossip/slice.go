package gossip

// One piece can take seconds on a thin line, and nothing passes it: neither the live stream nor a sign of life.
// So a piece of bulk goes in slices that fit a window of their own. A link slices one piece at a time, on one
// connection, and finishes it whatever becomes of its subscription.

import (
	"slices"
	"time"
)

const (
	// A window holds slicesInWindow, so that the line need not wait for an Ack, and one more
	// for each sliceTime of the round trip. So a slice takes no longer on a long line.
	slicesInWindow, sliceTime = 2, 20 * time.Millisecond
	// leastSliceBytes take 16 ms at 1 Mbit/s, which is within the queue that the live stream allows itself.
	leastSliceBytes = 2 << 10
)

// Slice is the next so many bytes of a piece.
type Slice struct {
	// Of is set in the first slice alone. The driver keeps a copy until the last, since the piece may be released.
	Of    *Piece
	Bytes int
	// Last takes all that is left.
	Last bool
}

// slicing is a piece of which some bytes are left to send, or zero.
type slicing struct {
	conn       Conn
	id         ID
	since, age time.Duration
	// sentBytes and leftBytes add up to its Size.
	sentBytes, leftBytes int
}

func (p *Peer) sliceBytes() int {
	return max(p.BulkWindow.Bytes()/(slicesInWindow+int(p.Distance/sliceTime)), leastSliceBytes)
}

// yields reports a feed that goes in slices. A link with strands needs a piece under way on each, so
// there bulk yields only to a live stream.
func (f *feed) yields() bool {
	return f.bulk && (len(f.child.strands) == 0 || slices.ContainsFunc(f.child.feeds, func(other *feed) bool { return !other.bulk }))
}

// awaitsSlices reports a feed that may send nothing until its link has finished a piece.
func (f *feed) awaitsSlices() bool {
	s := &f.child.slicing
	return s.leftBytes > 0 && (f.bulk || f.id == s.id)
}

func (m *Machine) beginSlices(f *feed, h *held) {
	p := f.child
	if p.slicing.leftBytes > 0 {
		panic("gossip: a link slices two pieces at once")
	}
	p.slicing = slicing{conn: m.deal(p, h.Size), id: f.id, since: h.since, age: h.age, leftBytes: h.Size}
	m.uplink.sliced = append(m.uplink.sliced, p)
	m.sendSlice(p, &h.Piece)
}

func (m *Machine) sendSlice(p *Peer, of *Piece) {
	s := &p.slicing
	need, bytes := Need{Subscribed: true, Waited: m.wall - s.since, Yields: true}, p.sliceBytes()
	if of == nil && !m.policy.Push(&m.View, p, need) { // it goes alone, so the window can grow only if it fills it
		bytes = max(bytes, p.BulkWindow.Bytes())
	}
	bytes = min(bytes, s.leftBytes)
	m.takeTurn(p)
	envelope := m.wrap(p, s.id, need, s.age, bytes)
	envelope.SlicedBytes = s.sentBytes
	s.sentBytes, s.leftBytes = s.sentBytes+bytes, s.leftBytes-bytes
	m.out.SendSlice(s.conn, envelope, Slice{Of: of, Bytes: bytes, Last: s.leftBytes == 0})
	if s.leftBytes == 0 {
		m.endSlices(p)
	}
}

func (m *Machine) endSlices(p *Peer) {
	p.slicing = slicing{}
	m.uplink.sliced = slices.DeleteFunc(m.uplink.sliced, func(other *Peer) bool { return other == p })
	m.stirChild(p)
}

// nextSliced returns the child whose turn it is, of those whose next slice may go now, or nil.
func (m *Machine) nextSliced() (next *Peer) {
	for _, p := range m.uplink.sliced {
		if (next == nil || p.turn < next.turn) && m.maySlice(p) {
			next = p
		}
	}
	return next
}

// maySlice lets one slice be under way whatever the policy says, since the child cannot pull it.
func (m *Machine) maySlice(p *Peer) bool {
	need := Need{Subscribed: true, Waited: m.wall - p.slicing.since, Yields: true}
	if p.UnackedBytes >= m.mostUnackedBytes(p) || m.mustWait(p, need) {
		return false
	}
	return m.policy.Push(&m.View, p, need) || !p.owesAck(need)
}

// isWorkedFor reports a lane of bulk whose parent is sending bulk, if only for another lane.
// That may be too slow, but has not deserted it.
func (m *Machine) isWorkedFor(l *lane) bool {
	p := l.parent.peer
	return l.parent.bulk && m.Now-p.bulkAt < maxLag
}

// ReceiveSlice takes word of a slice other than the last. That one brings the piece, to ReceivePiece.
func (m *Machine) ReceiveSlice(now time.Duration, conn Conn, envelope Envelope, bytes int) {
	m.begin(now)
	if p := m.conns[conn]; p != nil && p.Address != "" {
		m.hear(p)
		p.bulkAt = m.Now
		m.takeInTurn(p, arrival{envelope: envelope, at: m.Now, queue: m.noteArrival(p, envelope, bytes, 0), isSlice: true})
	}
	m.settle()
}
