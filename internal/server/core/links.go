package core

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
)

const (
	// Payloads are dealt over several connections, so that a lost packet holds up
	// few of them. Without BBR a loss also cuts a connection's rate, which takes
	// more of them to make up. flow.Width adds to these where they are too few.
	leastWidth, leastWidthWithoutBBR, mostWidth = 4, 16, 32
	// queueBytes is what may wait on one connection. Anything more is better fetched from
	// another core than sent late.
	queueBytes = 6 << 20
	// maxInbound is how many connections one peer may hold open here. Past it
	// the oldest goes, which as a rule is left over from a cut.
	maxInbound = 3 * (1 + mostWidth)
)

// links are the connections between this core and the others. Each carries
// messages from the core that dialed it. Only the answer to a Seating goes back.
type links struct {
	node  *node.Node
	peers [record.MaxCores]*peer // nil for this core
	// others are all other places, also the empty ones.
	others  paxos.Set
	deliver func(identity.Peer, paxos.Message)
	answer  func(paxos.Seating) (paxos.Seating, bool)
}

func newLinks(n *node.Node, deliver func(identity.Peer, paxos.Message), answer func(paxos.Seating) (paxos.Seating, bool)) *links {
	l := &links{node: n, deliver: deliver, answer: answer}
	widths := []int{leastWidth, 2 * leastWidth, leastWidthWithoutBBR, mostWidth}
	if !transport.BBR() {
		widths = []int{leastWidthWithoutBBR, mostWidth}
	}
	for c := range record.Core(record.MaxCores) {
		if c != n.Credentials().Self().Core {
			l.peers[c] = newPeer(n, c, widths, l.read)
			l.others |= paxos.Only(c)
		}
	}
	n.Handle(node.Control, func(conn *transport.Conn) {
		if from := conn.Peer().Core; l.others.Has(from) {
			l.peers[from].prompt()
		}
		l.accept(conn)
	})
	n.Handle(node.Payload, l.accept)
	return l
}

// setSeats has the links lead to the cores of a list.
func (l *links) setSeats(list *metadata.Cores) {
	for c := range l.others.All() {
		p, seat := l.peers[c], list.Seats[c]
		p.expendable.Store(seat.Leaving || seat.Role == "")
		if next := (target{seat.Name, seat.Address, seat.Ticket}); *p.target.Load() != next {
			p.target.Store(&next)
			p.moved.Raise()
		}
	}
}

func (l *links) run(ctx context.Context) {
	var group sync.WaitGroup
	for c := range l.others.All() {
		group.Go(func() { l.peers[c].run(ctx) })
	}
	group.Wait()
}

func (l *links) accept(conn *transport.Conn) {
	from := conn.Peer().Core
	if !l.others.Has(from) {
		conn.Abort(fmt.Errorf("%s has the same place among the cores as this one", conn.Peer().Name))
		return
	}
	defer l.peers[from].admit(conn)()
	_ = l.read(conn, false) // whoever dialed reports the end
}

// read delivers what comes on a connection, and returns why that has ended. dialed says that this core opened it.
func (l *links) read(conn *transport.Conn, dialed bool) error {
	for {
		frame, err := conn.Receive(nil)
		if err != nil {
			return err
		}
		message, err := paxos.Decode(frame)
		if errors.Is(err, codec.ErrUnknownKind) {
			continue
		}
		if err != nil {
			l.node.Logger().Warn("dropping a connection for a bad message", "core", conn.Peer().Name, "error", err)
			return err
		}
		if seating, ok := message.(paxos.Seating); ok && !dialed {
			if answer, due := l.answer(seating); due {
				conn.Send(answer.Append(nil))
			}
		}
		l.deliver(conn.Peer(), message)
	}
}

// send never blocks. A message that finds no room is lost, which the protocol
// makes up for.
func (l *links) send(s paxos.Send) {
	const usualBytes = 256
	head := s.Message.Append(make([]byte, 0, usualBytes))
	payload, bulk := paxos.Payload(s.Message)
	for c := range (s.To & l.others).All() {
		if p := l.peers[c]; bulk {
			p.sendPayload(s, head, payload)
		} else if conn := p.control.conn.Load(); conn != nil {
			conn.Send(head, payload)
		} else {
			p.hold(head)
		}
	}
}

// sendPayload sends no batch again whose first copy only waits its turn. On a thin link each copy would slow the others.
// Batches come only from the machine's goroutine.
func (p *peer) sendPayload(s paxos.Send, head, payload []byte) {
	batch, isBatch := s.Message.(paxos.Batch)
	if isBatch && s.Again && slices.ContainsFunc(p.payload[:], func(s *socket) bool { return s.outflow.brings(batch.ID) }) {
		return
	}
	if via, conn := p.connFor(s); conn != nil && conn.Send(head, payload) && isBatch {
		via.outflow.note(conn, batch.ID)
	}
}

// connFor returns the connection for a payload, or nil if none is open. Batches are dealt
// by their number. Near cores then get a batch on the same one, which makes it least likely
// that losses hold it up on the way to all. A checkpoint's pieces must stay in order.
//
// A batch passes over a connection with a long queue, if it can. A late core's vote would else wait there behind a large block.
func (p *peer) connFor(s paxos.Send) (via *socket, conn *transport.Conn) {
	var number uint64
	switch m := s.Message.(type) {
	case paxos.Batch:
		number = m.ID.Seq
	case paxos.Block:
		number = m.Number
	case paxos.BlockPiece:
		number = m.Whole.Header.Number + uint64(m.Offset/len(m.Piece))
	}
	width := uint64(p.inUse.Load())
	if s.Again {
		number += 1 + rand.Uint64N(width-1)
	}
	_, isBatch := s.Message.(paxos.Batch)
	for i := range width {
		next := p.payload[(number+i)%width]
		open := next.conn.Load()
		if open != nil && (!isBatch || open.Queued() < feedQueueBytes) {
			return next, open
		}
		if conn == nil {
			via, conn = next, open
		}
	}
	return via, conn
}

// backlog returns the most that waits on one payload connection, and whether any is open.
func (p *peer) backlog() (bytes int, open bool) {
	for _, s := range p.payload[:p.inUse.Load()] {
		if conn := s.conn.Load(); conn != nil {
			bytes, open = max(bytes, conn.Queued()), true
		}
	}
	return bytes, open
}

// admit notes a connection from the peer, and returns what to call at its end.
func (p *peer) admit(conn *transport.Conn) (leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.inbound = append(p.inbound, conn); len(p.inbound) > maxInbound {
		p.inbound[0].Close()
		p.inbound = p.inbound[1:]
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.inbound = slices.DeleteFunc(p.inbound, func(c *transport.Conn) bool { return c == conn })
	}
}
