package gossip

// A receiver with a disk keeps minutes of one lane there, so that those who return need
// not all go to the cores. The lane follows from its name, and neighbors cover all four
// between them. To a child it is a parent like any other, whose route reaches further back.
//
// What is read back belongs to one feed and is released once sent. It stays out of the
// cache, where it would push out the live stream.

import (
	"cmp"
	"slices"
	"time"
)

const (
	// SpoolReadBytes is about how much one Spool.Read brings. It may bring one piece more.
	SpoolReadBytes = 256 << 10
	// maxUnspooling bounds the feeds that hold pieces of the spool, and the reads under way.
	maxUnspooling = 16
	// weakAfter is how long an uplink must be too weak to feed a lane before the node spools no
	// more. Estimates dip, above all after a start, and any gap costs all that lies before it.
	weakAfter = time.Minute
	// meanSpoolRate bounds the bytes a second that a fleet's nodes write, on average.
	meanSpoolRate = 1.5e6
	// A node writes overdraftBytes more than it can afford, so that a burst or a busy moment leaves no gap.
	overdraftBytes = 24 << 20
)

// Span is the pieces of a lane that the cursors from From up to Next stand for.
type Span struct{ From, Next Position }

// Holds reports whether a cursor's piece is in the span.
func (s Span) Holds(cursor Position) bool { return s.From <= cursor && cursor < s.Next }

// BlockStart returns the position at which a block begins.
func BlockStart(number uint64) Position { return at(number, 0) }

// Span returns the span of a piece alone.
func (p *Piece) Span() Span { return Span{p.from(), p.after()} }

// Spool is a receiver's store for one lane. It may lose any piece at any time, and says
// what it has by SetSpooled. As with Actions, no method may block or call back.
type Spool interface {
	// Append adds a piece, which the machine may release afterwards. Pieces may leave gaps.
	Append(Piece)
	// Read must lead to Unspooled, with the same ticket.
	Read(ticket uint64, from Position)
}

// spool is what the machine knows of its Spool.
type spool struct {
	store Spool
	// span can be read, and appended is the end of the last piece handed over.
	span     Span
	appended Position
	// weakSince is since when the node ought to feed less than a lane, or 0.
	weakSince time.Duration
	// overdrawn counts the bytes that have come since the node could last afford to write them.
	overdrawn int
	// reads counts those under way, and tickets all so far.
	reads   int
	tickets uint64
	// users are the feeds that have pieces of it, or wait for some.
	users []*feed
}

// unspooled is the next pieces of a feed, from the spool.
type unspooled struct {
	pieces []*held
	bytes  int
	// ticket is that of the read under way, or 0.
	ticket uint64
}

func (m *Machine) spoolLane() int { return int(m.Name % Lanes) }

// SetSpooled says what the Spool can read.
func (m *Machine) SetSpooled(span Span) { m.spool.span = span }

// spoolPiece stores a piece that a cursor has moved over, unless the uplink is too weak to feed a lane.
func (m *Machine) spoolPiece(h *held) {
	s := &m.spool
	weak := s.weakSince > 0 && m.Now-s.weakSince > weakAfter
	if s.store == nil || h.lane() != m.spoolLane() || h.after() <= s.appended || h.Number >= FirstRunNumber || weak {
		return
	}
	if s.overdrawn = min(s.overdrawn+h.Size, overdraftBytes); m.affordsSpool() {
		s.overdrawn = 0
	}
	if s.overdrawn < overdraftBytes {
		s.appended = h.after()
		s.store.Append(h.Piece)
	}
}

// affordsSpool reports whether the node spends processor time on a spool. Writing a lane costs a
// third as much as relaying all four, so the faster the stream, the fewer nodes do it.
func (m *Machine) affordsSpool() bool {
	rank := float64(m.Name/Lanes%100) / 100
	return rank*m.StreamRate/Lanes <= meanSpoolRate && !m.host.busy
}

// reachOf returns from where on the node offers a lane. While its uplink is weak, that leaves out the spool.
func (m *Machine) reachOf(l *lane) Position {
	if span := m.spool.span; l.number == m.spoolLane() && l.oldest <= span.Next && m.spool.weakSince == 0 {
		return min(l.oldest, span.From)
	}
	return l.oldest
}

// unspool returns a feed's next piece if that has been read back, and reads ahead.
func (m *Machine) unspool(f *feed) (next *held) {
	s, u := &m.spool, &f.unspooled
	m.releasePassed(f, f.cursor)
	from := f.cursor
	if len(u.pieces) > 0 {
		next, from = u.pieces[0], u.pieces[len(u.pieces)-1].after()
	}
	if f.lane != m.spoolLane() || !s.span.Holds(from) || u.ticket != 0 || u.bytes >= SpoolReadBytes || s.reads >= maxUnspooling {
		return next
	}
	if !slices.Contains(s.users, f) {
		if len(s.users) >= maxUnspooling {
			return next
		}
		s.users = append(s.users, f)
	}
	s.reads, s.tickets = s.reads+1, s.tickets+1
	u.ticket = s.tickets
	s.store.Read(u.ticket, from)
	return next
}

// Unspooled answers a Read with consecutive pieces, of which the first few may lie before the
// one asked for. If that is not among them, the child is sent away to try another parent.
func (m *Machine) Unspooled(now time.Duration, ticket uint64, pieces []Piece) {
	m.begin(now)
	s := &m.spool
	s.reads--
	if i := slices.IndexFunc(s.users, func(f *feed) bool { return f.unspooled.ticket == ticket }); i >= 0 {
		f := s.users[i]
		u := &f.unspooled
		for _, piece := range pieces {
			h := &held{Piece: piece, since: m.wall - m.timeFor(m.head-min(m.head, piece.Number))}
			u.pieces, u.bytes, m.cache.bytes = append(u.pieces, h), u.bytes+h.cost(), m.cache.bytes+h.cost()
		}
		u.ticket, f.idle = 0, false
		m.stir(f)
		if len(pieces) == 0 {
			m.dismiss(func(other *feed) bool { return other == f })
		}
	} else {
		for _, piece := range pieces {
			m.out.Release(piece)
		}
	}
	m.makeRoom(never)
	m.settle()
}

// releasePassed releases what a feed has read back before a cursor.
func (m *Machine) releasePassed(f *feed, cursor Position) {
	for u := &f.unspooled; len(u.pieces) > 0 && u.pieces[0].after() <= cursor; {
		h := pop(&u.pieces)
		u.bytes, m.cache.bytes = u.bytes-h.cost(), m.cache.bytes-h.cost()
		m.out.Release(h.Piece)
	}
}

// stopUnspooling takes from the feeds that match what they have read back.
func (m *Machine) stopUnspooling(match func(*feed) bool) {
	m.spool.users = slices.DeleteFunc(m.spool.users, func(f *feed) bool {
		if !match(f) {
			return false
		}
		m.releasePassed(f, at(maxNumber, 0))
		f.unspooled.ticket = 0
		return true
	})
}

// tendSpool watches the uplink, and frees the places of the feeds that have ended, stalled, or reached the cache.
func (m *Machine) tendSpool() {
	if m.spool.weakSince = cmp.Or(m.spool.weakSince, m.Now); m.tuning.Share >= 100 {
		m.spool.weakSince = 0
	}
	m.stopUnspooling(func(f *feed) bool {
		return f.place == ended || m.cache.next(f.lane, f.cursor) != nil ||
			f.unspooled.ticket == 0 && m.Now-f.sentAt > behindAfter
	})
}

// ForgetSpool drops all that was read back, and what the reads under way will bring.
func (m *Machine) ForgetSpool() {
	m.spool.span, m.spool.appended = Span{}, 0
	m.stopUnspooling(func(*feed) bool { return true })
}
