package gossip

// A connection has only so much under way, and little if it loses packets. So a child may ask for
// further connections, the link's strands, which the end that opened the link opens too. Each piece then
// takes the strand that has least under way, and the child puts them back in order. Messages stay on the
// first connection. Subscriptions, Acks and the window see one link.

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxStrands bounds those of a link, and leaves room in the 64 connections that two nodes may have.
	// maxNodeStrands bounds those of all links.
	MaxStrands, maxNodeStrands = 48, 1024
	// strandsSettle is how long after a strand was dialed or came up their number is left as it is.
	strandsSettle = 4 * time.Second
	// It takes widenTrips round trips until new strands are open, and carry what they can.
	widenTrips = 10
	// Pieces are bunched if they come faster than from any line that they could fill: at bunchFactor times
	// the rate of the whole stream, and at leastBunchRate bytes a second.
	bunchFactor, leastBunchRate = 8, 25e6
	// Small pieces also bunch behind a slice, on any line. Beside bulk, a bunch must have leastBunchBytes, which are two TLS records.
	leastBunchBytes = 32 << 10
	// Even a busy host sends a Receipt for each mostUnreceiptedBytes. Or else its strands would all seem
	// full, and the first to get one again would be dealt every piece.
	mostUnreceiptedBytes = MaxUnackedBytes / 8
	// maxEarlyBytes bounds the pieces of all links that wait for one before them. Past that, the link
	// that has the most waits no longer. maxEarlyPieces bounds those of one link.
	maxEarlyBytes, maxEarlyPieces = MaxHeldBytes / 4, 1024
)

// strand is one further connection. It is ready once both ends know whose it is.
type strand struct {
	conn  Conn
	ready bool
	// These count the bytes of its pieces: those sent and those taken, and of each those that a Receipt has covered.
	sent, confirmed, taken, receipted uint64
}

func (s *strand) underWay() uint64 { return s.sent - s.confirmed }

// bundle is what a link needs to run on strands.
type bundle struct {
	strands []*strand
	// key is the link's name at this end, which only the neighbor is told, and farKey that at the other.
	key, farKey uint64
	// wanted is how many this end wants, which last rose at widenedAt. Until settledAt, so many were dialed.
	wanted, dialed       int
	widenedAt, settledAt time.Duration
	// toldStrands is how many its latest Status asked for.
	toldStrands int
	// sent is the Sequence of the last piece sent, and taken that of the last one taken.
	sent, taken uint64
	// arrivedAt is when the latest piece came, on the driver's clock.
	arrivedAt time.Duration
	// bunchBytes have come in one bunch with it.
	bunchBytes int
	// slowest is the longest that a piece has lately taken to arrive on a strand, in nanoseconds.
	slowest fading
	// early wait for one before them, and cost earlyBytes.
	early      []arrival
	earlyBytes int
}

// arrival is a piece as it came, and the queue that it met.
type arrival struct {
	envelope  Envelope
	piece     Piece
	at, queue time.Duration
	// isSlice says that it has no piece.
	isSlice bool
}

func (p *Peer) strandOf(conn Conn) int {
	return slices.IndexFunc(p.strands, func(s *strand) bool { return s.conn == conn })
}

// mostUnackedBytes bounds the pieces on their way to a neighbor. Only strands that still take pieces count.
func (m *Machine) mostUnackedBytes(p *Peer) int {
	ready := 0
	for _, s := range p.strands[:m.strandsKept(p)] {
		if s.ready {
			ready++
		}
	}
	return clamp(ready*MaxUnackedBytes/2, MaxUnackedBytes, maxEarlyBytes)
}

// deal gives a piece of so many bytes to the strand that has least under way, or else to the first connection.
func (m *Machine) deal(p *Peer, bytes int) Conn {
	var best *strand
	for _, s := range p.strands[:m.strandsKept(p)] {
		if s.ready && (best == nil || s.underWay() < best.underWay()) {
			best = s
		}
	}
	if best == nil {
		return p.conn
	}
	best.sent += uint64(bytes)
	return best.conn
}

// onStrandMessage ignores all else, since the other end greets a strand as it does any stranger.
func (m *Machine) onStrandMessage(p *Peer, s *strand, message Message) {
	switch message := message.(type) {
	case *Hello:
		s.ready = s.ready || message.Strand == p.key
	case *Receipt:
		s.confirmed = min(message.Bytes, s.sent)
	}
}

// isBusy reports a host that makes all links late, and has no time to spare.
func (m *Machine) isBusy() bool { return max(m.hostDelay(), m.hostWait()) > shortHost }

// noteOnStrand counts a piece that came on one, and returns how much of its time was no queue: all but
// its first bytes go at the pace of one connection, and the link has others.
func (m *Machine) noteOnStrand(p *Peer, conn Conn, bytes int, arriving time.Duration) time.Duration {
	if conn == p.conn {
		return 0
	}
	p.slowest.raise(m.Now, float64(min(arriving, maxLag)))
	s := p.strands[p.strandOf(conn)]
	s.taken += uint64(bytes)
	if !m.isBusy() || s.taken-s.receipted > mostUnreceiptedBytes {
		s.receipted = s.taken
		m.out.Send(conn, &Receipt{Bytes: s.taken})
	}
	return arriving
}

// noteArrival returns the queue that a piece or slice met, less the time that is excused.
func (m *Machine) noteArrival(p *Peer, envelope Envelope, bytes int, excused time.Duration) time.Duration {
	queue := max(m.queueOf(p, envelope.Sent)-excused, 0)
	p.TakenBytes, p.Late = p.TakenBytes+bytes, envelope.Waited+queue-envelope.Longer
	gap := m.wall - p.arrivedAt
	bunchRate := max(bunchFactor*max(float64(envelope.Rate), m.IntakeRate), leastBunchRate)
	bunched := float64(bytes) > bunchRate*gap.Seconds()
	if p.bunchBytes += bytes; !bunched {
		p.bunchBytes = 0
	}
	behindSlice := m.Now-p.bulkAt < maxLag && p.bunchBytes < leastBunchBytes
	if bunched && !behindSlice && m.wall-queue > m.wokeAt {
		p.HeldUp = max(p.HeldUp, queue-envelope.Longer)
	}
	if m.isBusy() {
		p.Late, p.HeldUp = 0, 0
	}
	p.arrivedAt = m.wall
	return queue
}

// takeInTurn takes a piece that has come, or keeps it until those before it have.
func (m *Machine) takeInTurn(p *Peer, a arrival) {
	if len(p.strands) == 0 {
		p.taken = a.envelope.Sequence
		m.takeOrRelease(p, a)
		return
	}
	i, _ := slices.BinarySearchFunc(p.early, a.envelope.Sequence, func(a arrival, sequence uint64) int {
		return cmp.Compare(a.envelope.Sequence, sequence)
	})
	p.early = slices.Insert(p.early, i, a)
	m.countEarly(p, a.piece.cost())
	for len(p.early) > 0 && (p.early[0].envelope.Sequence <= p.taken+1 || len(p.early) > maxEarlyPieces) {
		m.takeOrRelease(p, m.nextEarly(p))
	}
	if m.earlyBytes > maxEarlyBytes {
		m.stopWaiting(slices.MaxFunc(m.Peers, func(a, b *Peer) int { return cmp.Compare(a.earlyBytes, b.earlyBytes) }))
	}
	m.makeRoom(never)
}

func (m *Machine) nextEarly(p *Peer) arrival {
	a := pop(&p.early)
	p.taken = max(p.taken, a.envelope.Sequence)
	m.countEarly(p, -a.piece.cost())
	return a
}

func (m *Machine) countEarly(p *Peer, bytes int) {
	p.earlyBytes, m.earlyBytes, m.cache.bytes = p.earlyBytes+bytes, m.earlyBytes+bytes, m.cache.bytes+bytes
}

// stopWaiting takes a link's early pieces as they are.
func (m *Machine) stopWaiting(p *Peer) {
	for len(p.early) > 0 {
		m.takeOrRelease(p, m.nextEarly(p))
	}
}

// strandsDue returns how many strands a link should have, for whichever end wants more.
func (m *Machine) strandsDue(p *Peer) int {
	return min(max(p.wanted, p.Status.Strands), len(p.strands)+m.spareStrands())
}

func (m *Machine) spareStrands() int {
	return maxNodeStrands - len(m.conns) + len(m.Peers) + len(m.strangers)
}

// strandsKept returns how many of a link's strands stay. The neighbor's word on new ones may come after them.
func (m *Machine) strandsKept(p *Peer) int {
	if m.Now < p.settledAt {
		return len(p.strands)
	}
	return min(len(p.strands), max(p.wanted, p.Status.Strands))
}

// tendStrands opens the strands that are due. An end that takes no pieces closes the rest, since it
// knows when they are idle.
func (m *Machine) tendStrands(p *Peer) {
	wanted := clamp(m.policy.Strands(&m.View, p), 0, MaxStrands)
	if wanted > p.wanted {
		p.widenedAt = m.Now
	}
	if wanted != p.wanted {
		m.tell(p)
	}
	p.wanted, p.TakenBytes, p.HeldUp = wanted, 0, 0
	for last := len(p.strands) - 1; last >= m.strandsKept(p) && m.Now-p.pieceAt > strandsSettle; last-- {
		if s := p.strands[last]; s.underWay() == 0 {
			m.out.Close(s.conn)
			m.strandClosed(p, s.conn)
		}
	}
	if m.Now >= p.settledAt {
		p.dialed = len(p.strands)
	}
	for ; p.Dialed != "" && p.dialed < m.strandsDue(p); p.dialed++ {
		p.settledAt = m.Now + strandsSettle
		m.out.Dial(p.Dialed)
	}
}

// widens reports a link whose pace says nothing yet. The next parent's would begin narrow again.
func (m *Machine) widens(p *Peer) bool { return m.Now-p.widenedAt < widenTrips*p.Distance }

// attachStrand makes a connection one of a link's strands, and says so to the other end.
func (m *Machine) attachStrand(p *Peer, conn Conn, ready bool) {
	m.conns[conn], p.strands, p.settledAt = p, append(p.strands, &strand{conn: conn, ready: ready}), m.Now+strandsSettle
	m.out.Send(conn, &Hello{Address: m.address, Strand: p.farKey})
}

// onStrandHello takes a stranger's connection as a strand of the link that it names.
func (m *Machine) onStrandHello(stranger *Peer, hello *Hello) {
	i := slices.IndexFunc(m.Peers, func(p *Peer) bool { return p.key == hello.Strand && p.Source == stranger.Source })
	if i < 0 || len(m.Peers[i].strands) == MaxStrands || m.spareStrands() <= 0 {
		m.disconnect(stranger)
		return
	}
	m.forget(stranger)
	m.attachStrand(m.Peers[i], stranger.conn, true)
}

// strandLost reports a piece that has waited too long for the one before it. Only pieces
// take a strand, so nothing else would show that a firewall has forgotten it.
func (m *Machine) strandLost(p *Peer) bool {
	return slices.ContainsFunc(p.early, func(a arrival) bool {
		return m.Now-a.at > m.timeout(p)+longestQuiet+2*time.Duration(p.slowest.now(m.Now))
	})
}

// strandClosed goes on without a strand, unless a piece may have been lost with it.
func (m *Machine) strandClosed(p *Peer, conn Conn) {
	i := p.strandOf(conn)
	busy := p.strands[i].underWay() > 0
	delete(m.conns, conn)
	p.strands = slices.Delete(p.strands, i, i+1)
	if busy {
		m.disconnect(p)
	} else if len(p.strands) == 0 {
		m.stopWaiting(p)
	}
}

// dropStrands ends the strands of a link that has ended.
func (m *Machine) dropStrands(p *Peer) {
	m.releaseEarly(p)
	for _, s := range p.strands {
		delete(m.conns, s.conn)
		m.out.Close(s.conn)
	}
}

func (m *Machine) releaseEarly(p *Peer) {
	for len(p.early) > 0 {
		if a := m.nextEarly(p); !a.isSlice {
			m.out.Release(a.piece)
		}
	}
}
