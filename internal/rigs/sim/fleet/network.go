package fleet

import (
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/lab/cubic"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// The link model is the lab's, with whole frames where the lab has chunks.
const (
	windowBytes  = 3_000_000
	unsentBytes  = 256 << 10
	expressBytes = 4 << 10
	packetBytes  = 1500
	retryAfter   = 200 * time.Millisecond
	dialTimeout  = 3 * time.Second
	// frameBytes and recordShare are what framing and TLS add.
	frameBytes  = 27
	recordBytes = 16 << 10
	recordShare = 22.0 / recordBytes
	// handling and handlingPerKiB are the processor's time at a hop.
	handling       = 40 * time.Microsecond
	handlingPerKiB = 1500 * time.Nanosecond
)

// line is one direction of a capped line.
type line struct {
	nanosPerByte float64
	// booked is how far the line is taken, and express its lane for small frames.
	booked, express time.Duration
	// If the rate is known to rise by the factor widensBy at widensAt, it does so for the bytes that wait then, too.
	widensAt time.Duration
	widensBy float64
	// carried counts bytes, until a trace clears it.
	carried int
}

func (l *line) setMbit(mbit float64) {
	if l.nanosPerByte = 0; mbit > 0 {
		l.nanosPerByte = 8000 / mbit
	}
}

// book returns when some bytes have passed. Few may overtake the queue, in a lane
// of half the rate.
func (l *line) book(now time.Duration, bytes int) time.Duration {
	l.carried += bytes
	cost := time.Duration(l.nanosPerByte * float64(bytes))
	if now < l.widensAt {
		narrow := min(max(l.widensAt-max(l.booked, now), 0), cost)
		cost = narrow + time.Duration(float64(cost-narrow)/l.widensBy)
	}
	l.booked = max(l.booked, now) + cost
	if sooner := max(l.express, now) + 2*cost; bytes <= expressBytes && sooner < l.booked {
		l.express = sooner
		return sooner
	}
	return l.booked
}

type regionLink struct {
	scenario.LinkState
	line
}

// frame is a message, a piece, a slice, a tick, or with none of them the end of a connection.
type frame struct {
	message  gossip.Message
	piece    *gossip.Piece
	tick     *gossip.Tick
	envelope gossip.Envelope
	bytes    int
	// sliceBytes is set in a slice other than the last, which is a piece.
	sliceBytes int
	// These are set once it is on the wire. arriving is the time from its first bytes to its last.
	departs, arrives, arriving time.Duration
}

// end is one end of a connection, with what it sends.
type end struct {
	conn gossip.Conn
	node *node
	life *life
	far  *end
	// frames before onWire have been booked; the rest wait.
	frames           []frame
	onWire           int
	bytes, wireBytes int
	departs, arrives time.Duration
	window           cubic.Sender
	draining, closed bool
	// takenBytes is how much of the rest the socket had taken when its node last ran. That goes without the node.
	takenBytes int
	// sliced is the piece that it sends in slices.
	sliced gossip.Piece
	// stalled says that a cut or a pause holds up the first frame.
	stalled bool
}

func (f *fleet) delay(from, to *node) time.Duration {
	return f.links[from.Region][to.Region].RTT/2 + from.delay + to.delay
}

// dial connects after TCP's and TLS's round trips, or fails.
func (f *fleet) dial(from *node, address string) {
	to, caller := f.named[address], from.life
	trip := 2 * f.delay(from, to)
	fail := func() { from.input(caller, func() { caller.DialFailed(from.clock(), address) }) }
	f.at(f.Now()+2*trip+handling, func() {
		switch {
		case to.silent || to.paused || to.undialable || !f.world.Dialable(to.ID) || f.cut(from, to) || f.cut(to, from):
			f.at(f.Now()+dialTimeout, fail)
		case to.life == nil:
			fail()
		case from.life == caller:
			f.conns++
			near, far := &end{conn: f.conns, node: from, life: caller}, &end{conn: f.conns, node: to, life: to.life}
			near.far, far.far = far, near
			caller.ends[f.conns], to.life.ends[f.conns] = near, far
			from.input(caller, func() { caller.Connected(from.clock(), near.conn, address, "", to.Kind == scenario.Core) })
			to.input(far.life, func() { far.life.Connected(to.clock(), far.conn, "", "", from.Kind == scenario.Core) })
		}
	})
}

func (e *end) send(fr frame) {
	if e.closed {
		return
	}
	e.node.charge(fr.cost(sendCostPerKiB))
	fr.bytes += frameBytes + int(recordShare*float64(fr.bytes))
	if e.bytes += fr.bytes; fr.piece != nil && e.bytes > gossip.MaxUnackedBytes*5/4 {
		e.node.fleet.violate("%s has %d bytes on their way to %s", e.node.Name, e.bytes, e.far.node.Name)
	}
	e.frames = append(e.frames, fr)
	e.drain()
}

func (e *end) close() {
	e.send(frame{})
	e.closed = true
	delete(e.life.ends, e.conn)
}

// drain puts waiting frames on the wire, as far as the socket takes them.
func (e *end) drain() {
	f, from, to := e.node.fleet, e.node, e.far.node
	if from.runsAt() == f.Now() {
		e.takenBytes = e.life.stallBytes
	}
	for e.onWire < len(e.frames) && !e.draining && e.wireBytes < windowBytes/2 { // the other half awaits its acknowledgment
		fr, link := &e.frames[e.onWire], &f.links[from.Region][to.Region]
		ready := e.departs - time.Duration(from.up.nanosPerByte*unsentBytes)
		if fr.bytes > e.takenBytes {
			ready = max(ready, from.runsAt())
		}
		if ready > f.Now() {
			e.draining = true
			f.At(ready, event{kind: drain, end: e})
			return
		}
		if from.runsAt() > f.Now() {
			e.takenBytes -= fr.bytes
		}
		e.departs = max(e.departs, from.up.book(f.Now(), fr.bytes), link.book(f.Now(), fr.bytes), to.down.book(f.Now(), fr.bytes),
			f.bookShared(from, to, fr.bytes))
		delay := f.delay(from, to)
		// Its last bytes trail its first by tail.
		narrowest := max(from.up.nanosPerByte, link.nanosPerByte, to.down.nanosPerByte)
		tail := time.Duration(narrowest * float64(max(fr.bytes-recordBytes, 0)))
		if link.Cubic {
			path := cubic.Path{RoundTrip: 2 * delay, Loss: link.LossPercent / 100, Draw: f.random.Float64}
			head := e.window.Send(e.departs, min(fr.bytes, recordBytes), path)
			e.departs = e.window.Send(head, max(fr.bytes-recordBytes, 0), path)
			tail += e.departs - head
		}
		arrives := e.departs + delay + handling + handlingPerKiB*time.Duration(fr.bytes>>10)
		if link.Jitter > 0 {
			arrives += time.Duration(f.random.Int64N(int64(link.Jitter/2) + 1))
		}
		if link.LossPercent > 0 && f.random.Float64() >= math.Pow(1-link.LossPercent/100, float64(fr.bytes/packetBytes+1)) {
			arrives += 2 * delay
			if fr.bytes > 2*recordBytes { // so it was probably none of the first
				tail += 2 * delay
			}
		}
		if f.options.Noise > 0 {
			arrives += time.Duration(f.random.ExpFloat64() * float64(f.options.Noise))
		}
		fr.arriving = min(tail, max(arrives-e.arrives, 0))
		e.arrives = max(e.arrives, arrives)
		fr.departs, fr.arrives = e.departs, e.arrives
		from.sent += uint64(fr.bytes)
		if e.onWire, e.wireBytes = e.onWire+1, e.wireBytes+fr.bytes; e.onWire == 1 {
			f.At(fr.arrives, event{kind: arrive, end: e})
		}
	}
}

// arrive hands over the first frame, unless something holds it up.
func (e *end) arrive() {
	f, from, to := e.node.fleet, e.node, e.far.node
	fr, gone := e.frames[0], to.life != e.far.life
	switch {
	case e.life.powerCutAt > 0 && (fr.departs > e.life.powerCutAt || e.stalled):
		e.frames, e.onWire = nil, 0
		return
	case f.cut(from, to) || gone && to.silent:
		if e.stalled = true; !e.closed || f.Now() < fr.arrives+drainTime {
			f.After(retryAfter, event{kind: arrive, end: e})
		}
		return
	case to.paused && !gone:
		to.backlog = append(to.backlog, e.arrive)
		return
	case to.mustWait():
		to.await(e.arrive)
		return
	}
	e.frames = slices.Delete(e.frames, 0, 1)
	e.onWire, e.bytes, e.wireBytes, e.stalled = e.onWire-1, e.bytes-fr.bytes, e.wireBytes-fr.bytes, false
	if e.onWire > 0 {
		f.At(e.frames[0].arrives, event{kind: arrive, end: e})
	}
	e.drain()
	switch {
	case gone && !e.far.closed: // a restarted machine resets what it does not know
		e.far.life = &life{}
		e.far.frames, e.far.onWire, e.far.wireBytes = e.far.frames[:min(e.far.onWire, 1)], min(e.far.onWire, 1), 0
		e.far.close()
	case !e.far.closed:
		f.count(from, to, fr)
		to.receive(e.far, fr)
	}
}
