package gossip

// A connection has only so much under way, so on a long link it carries about one stream.
// A link that fills its connection gets a twin: a second one, opened by the end that opened the
// first. Pieces then take the two in turn, and are put back in order. Messages stay on the first.

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A link with more than twinAboveBytes under way wants a twin, until that is twinFor ago.
	// It uses the twin for half as long, so that nothing is on its way there when it closes.
	twinAboveBytes = MaxUnackedBytes / 3
	twinFor        = 4 * time.Second
	// maxEarlyBytes bounds the pieces of all links that wait for one before them. Past that, the link
	// that has the most waits no longer. maxEarlyPieces bounds those of one link.
	maxEarlyBytes, maxEarlyPieces = MaxHeldBytes / 4, 1024
)

// twin is what a link needs to run on two connections.
type twin struct {
	// conn is the second connection, or 0. It is ready once both ends know whose it is.
	conn  Conn
	ready bool
	// callAt is when it may next be dialed.
	callAt time.Duration
	// key is the link's name at this end, which only the neighbor is told, and farKey that at the other.
	key, farKey uint64
	// wantedUntil is when this end will want none any more.
	wantedUntil time.Duration

	// sent is the Sequence of the last piece sent, and usedAt when the twin last took one, on
	// the driver's clock. lead is how many more bytes the first connection has taken.
	sent   uint64
	usedAt time.Duration
	lead   int

	// taken is the Sequence of the last piece that was taken, and came that of the latest on each connection.
	taken uint64
	came  [2]uint64
	// early wait for one before them, and cost earlyBytes.
	early      []arrival
	earlyBytes int
}

// arrival is a piece as it came.
type arrival struct {
	envelope Envelope
	piece    Piece
	at       time.Duration
}

// sendInTurn sends a piece on the connection that has taken less.
func (m *Machine) sendInTurn(p *Peer, envelope Envelope, piece Piece) {
	t, conn := &p.twin, p.conn
	if p.UnackedBytes > twinAboveBytes && p.Distance.Seconds()*float64(m.tuning.Capacity) > twinAboveBytes {
		if t.wantedUntil <= m.Now {
			m.tell(p)
		}
		t.wantedUntil = m.Now + twinFor
		m.tendTwin(p)
	}
	switch {
	case !t.ready || t.wantedUntil-m.Now < twinFor/2:
	case t.lead > 0:
		conn, t.lead, t.usedAt = t.conn, t.lead-piece.Size, m.wall
	default:
		t.lead += piece.Size
	}
	t.sent++
	envelope.Sequence = t.sent
	m.out.SendPiece(conn, envelope, piece)
}

// takeInTurn takes a piece that has come, or keeps it until those before it have.
func (m *Machine) takeInTurn(p *Peer, conn Conn, a arrival) {
	t, sequence := &p.twin, a.envelope.Sequence
	if t.conn == 0 {
		t.taken = sequence
		m.takeOrRelease(p, a)
		return
	}
	if conn == p.conn {
		t.came[0] = sequence
	} else {
		t.came[1] = sequence
	}
	i, _ := slices.BinarySearchFunc(t.early, sequence, func(a arrival, s uint64) int { return cmp.Compare(a.envelope.Sequence, s) })
	t.early = slices.Insert(t.early, i, a)
	m.countEarly(t, a.piece.cost())
	// One that both connections have passed was dropped by a driver.
	for len(t.early) > 0 && (t.early[0].envelope.Sequence <= max(t.taken+1, slices.Min(t.came[:])) || len(t.early) > maxEarlyPieces) {
		m.takeOrRelease(p, m.nextEarly(t))
	}
	if m.earlyBytes > maxEarlyBytes {
		m.stopWaiting(slices.MaxFunc(m.Peers, func(a, b *Peer) int { return cmp.Compare(a.twin.earlyBytes, b.twin.earlyBytes) }))
	}
	m.makeRoom(never)
}

func (m *Machine) nextEarly(t *twin) arrival {
	a := pop(&t.early)
	t.taken = max(t.taken, a.envelope.Sequence)
	m.countEarly(t, -a.piece.cost())
	return a
}

func (m *Machine) countEarly(t *twin, bytes int) {
	t.earlyBytes, m.earlyBytes, m.cache.bytes = t.earlyBytes+bytes, m.earlyBytes+bytes, m.cache.bytes+bytes
}

// stopWaiting takes a link's early pieces as they are.
func (m *Machine) stopWaiting(p *Peer) {
	for len(p.twin.early) > 0 {
		m.takeOrRelease(p, m.nextEarly(&p.twin))
	}
}

// wantsTwin reports that either end of a link wants a twin.
func (m *Machine) wantsTwin(p *Peer) bool { return p.twin.wantedUntil > m.Now || p.Status.WantsTwin }

// lacksTwin reports that this end should open a link's twin.
func (m *Machine) lacksTwin(p *Peer) bool {
	return p.Dialed != "" && p.twin.conn == 0 && m.wantsTwin(p)
}

// tendTwin opens a link's twin while it is wanted, and closes it afterwards.
func (m *Machine) tendTwin(p *Peer) {
	switch t := &p.twin; {
	case m.lacksTwin(p) && t.callAt <= m.Now:
		t.callAt = m.Now + twinFor
		m.out.Dial(p.Dialed)
	case p.Dialed != "" && t.conn != 0 && !m.wantsTwin(p):
		m.out.Close(t.conn)
		m.twinClosed(p)
	}
}

// attachTwin makes a connection a link's twin, and says so to the other end.
func (m *Machine) attachTwin(p *Peer, conn Conn) {
	m.conns[conn], p.twin.conn, p.twin.came = p, conn, [2]uint64{}
	m.out.Send(conn, &Hello{Address: m.address, Twin: p.twin.farKey})
}

// onTwinHello takes a stranger's connection as the twin of the link that it names.
func (m *Machine) onTwinHello(stranger *Peer, hello *Hello) {
	i := slices.IndexFunc(m.Peers, func(p *Peer) bool { return p.twin.key == hello.Twin && p.Source == stranger.Source })
	switch {
	case i < 0:
		m.disconnect(stranger)
	case m.Peers[i].twin.conn != 0: // the news of the last one's end was lost, and pieces may have been too
		m.disconnect(m.Peers[i])
		m.disconnect(stranger)
	default:
		m.forget(stranger)
		m.attachTwin(m.Peers[i], stranger.conn)
		m.Peers[i].twin.ready = true
	}
}

// twinLost reports a piece that has waited too long for the one before it. Only pieces
// take the twin, so nothing else would show that a firewall has forgotten it.
func (m *Machine) twinLost(p *Peer) bool {
	return slices.ContainsFunc(p.twin.early, func(a arrival) bool { return m.Now-a.at > m.timeout(p)+longestQuiet })
}

// twinClosed goes on with one connection, unless an Ack may never come.
func (m *Machine) twinClosed(p *Peer) {
	t := &p.twin
	delete(m.conns, t.conn)
	t.conn, t.ready = 0, false
	if m.stopWaiting(p); len(p.timed) > 0 && p.timed[0].at <= t.usedAt {
		m.disconnect(p)
	}
}

// dropTwin ends the twin of a link that has ended.
func (m *Machine) dropTwin(p *Peer) {
	if m.releaseEarly(p); p.twin.conn != 0 {
		delete(m.conns, p.twin.conn)
		m.out.Close(p.twin.conn)
	}
}

func (m *Machine) releaseEarly(p *Peer) {
	for len(p.twin.early) > 0 {
		m.out.Release(m.nextEarly(&p.twin).piece)
	}
}
