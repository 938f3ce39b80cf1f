package agreement

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

const (
	// segmentBytes is what is lost or delivered as one. A message without a payload
	// counts as controlBytes: the stream of a thin run is a twentieth of the peak's.
	segmentBytes, controlBytes = 4 << 10, 32
	// payloadConnections is how many a link has, as in the core server.
	payloadConnections = 4
	// minRetransmit is the timer of Linux, which it falls back on after quickRepeats losses
	// of one segment.
	minRetransmit, quickRepeats = 200 * time.Millisecond, 2
)

// connection is TCP as BBR drives it: it delivers in order, and sends a lost segment
// again. Whatever it loses, it paces at half the rate of its narrowest pipe, and keeps up to
// two round trips of that in flight. So a few busy ones overrun a pipe.
type connection struct {
	link     *link
	inFlight int
	// pacedUntil is when the next segment may leave.
	pacedUntil time.Duration
	// unsent and undelivered are in the order of sending.
	unsent, undelivered []*segment
}

type segment struct {
	bytes, losses int
	arrived       bool
	// then is set on a message's last segment.
	then func()
}

// transmit runs then once a message has arrived over one of the link's connections.
func (n *network) transmit(l *link, m paxos.Message, then func()) {
	c, bytes := &l.connections[payloadConnections], controlBytes
	if payload, bulk := paxos.Payload(m); bulk {
		c, bytes = &l.connections[l.dealt%payloadConnections], controlBytes+len(payload)
		l.dealt++
	}
	if _, status := m.(*paxos.Status); status {
		bytes += n.statusBytes
	}
	for c.link = l; bytes > 0; bytes -= segmentBytes {
		s := &segment{bytes: min(bytes, segmentBytes)}
		if bytes <= segmentBytes {
			s.then = then
		}
		c.unsent, c.undelivered = append(c.unsent, s), append(c.undelivered, s)
	}
	n.pump(c)
}

func (c *connection) bytesPerSecond() float64 {
	rate := float64(1 << 30)
	for _, p := range c.link.pipes {
		rate = min(rate, p.bytesPerSecond/2)
	}
	return rate
}

func (n *network) pump(c *connection) {
	const leastBytes = 4 * segmentBytes
	window := 2 * c.bytesPerSecond() * (2 * c.link.delay).Seconds()
	for len(c.unsent) > 0 && c.inFlight < max(int(window), leastBytes) {
		s := c.unsent[0]
		c.unsent, c.inFlight = c.unsent[1:], c.inFlight+s.bytes
		n.pace(c, s)
	}
}

func (n *network) pace(c *connection, s *segment) {
	at := max(c.pacedUntil, n.w.Now())
	c.pacedUntil = at + time.Duration(float64(s.bytes)/c.bytesPerSecond()*float64(time.Second))
	n.w.At(at, func() { n.sendSegment(c, s) })
}

func (n *network) sendSegment(c *connection, s *segment) {
	w, l := n.w, c.link
	var wait time.Duration
	lost := w.chance(l.packetLoss * float64(s.bytes) / segmentBytes)
	for _, p := range l.pipes {
		queue := max(p.busyUntil-w.Now(), 0)
		// A router counts packets, so a full one drops the small ones too.
		if lost = lost || queue > n.buffer; lost {
			break
		}
		p.busyUntil = w.Now() + queue + p.timeFor(s.bytes)
		wait = max(wait, p.busyUntil-w.Now())
	}
	if lost {
		again := 2*l.delay + n.buffer
		if s.losses++; s.losses > quickRepeats {
			again += minRetransmit << min(s.losses-quickRepeats-1, 4)
		}
		w.After(again, func() { n.pace(c, s) })
		return
	}
	if l.jitter > 0 {
		wait += w.upTo(l.jitter)
	}
	w.After(wait+l.delay, func() {
		for s.arrived = true; len(c.undelivered) > 0 && c.undelivered[0].arrived; c.undelivered = c.undelivered[1:] {
			if then := c.undelivered[0].then; then != nil {
				then()
			}
		}
	})
	w.After(wait+2*l.delay, func() {
		c.inFlight -= s.bytes
		n.pump(c)
	})
}
