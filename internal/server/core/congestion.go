package core

// Congestion only ever lowers what a core sends. Agreement repeats itself while it is not answered, which on a full link
// would keep the answers away for good. So while the link to a peer is congested:
//
//   - No message is queued behind another that says the same, or that it only brings up to date.
//   - Control messages and repeated batches are sent only as far as the link has shown that it carries them.
//   - A connection that is slow is not taken for stuck: see watch.go.
//
// All of that only loses messages, which agreement allows.

import (
	"reflect"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// congestedFor is how long one sign of congestion counts. On a full link every connection to a peer may wait that long for its retry.
	congestedFor = stream.DeliveryDeadline
	recentFor    = 4 * congestedFor
	// longestQueue is how long the batches that wait may take at the rate that the link has shown.
	longestQueue = stream.DeliveryDeadline / 2
	// The control messages on one subject take 1/subjectShare of what the link carries, which leaves most of it
	// to the batches that they are about. But one may go after longestSpacing.
	subjectShare, longestSpacing = 16, stream.DeliveryDeadline / 2
)

// congestion is the state of the link to a peer. Only the machine's goroutine uses it.
type congestion struct {
	// lookedAt and until are by the machine's clock.
	lookedAt, until time.Duration
	carried         estimate.Rate
	// heldBack says that a control message was not sent behind another, so that a short queue on that connection is no sign of room.
	heldBack bool
	nextAt   map[subject]time.Time
}

func newCongestion() congestion {
	return congestion{carried: estimate.Rate{Memory: congestedFor}, nextAt: map[subject]time.Time{}}
}

// observe lets only the control connection begin a congestion. Payloads alone wait on any link that is well used.
func (c *congestion) observe(now time.Duration, found sight, control bool) {
	c.lookedAt = now
	c.carried.Add(now, float64(found.carriedBytes))
	heldBack := control && found.carriedBytes > 0 && c.heldBack
	if heldBack || found.clogged && (control || c.lasts()) {
		c.until, c.heldBack = now+congestedFor, false
	}
}

func (c *congestion) lasts() bool { return c.lookedAt < c.until }

// isRecent lasts longer, since a link that has just emptied is no faster for that.
func (c *congestion) isRecent() bool { return c.until > 0 && c.lookedAt < c.until+recentFor }

// rate is in bytes a second.
func (c *congestion) rate() float64 { return c.carried.PerSecond(c.lookedAt) }

// subject is what a message is about. On a congested link, one message on each is enough at a time.
type subject struct {
	kind  reflect.Type
	batch record.BatchID
	// A status is this core's own or is passed on, and may have a promise.
	own, promise bool
}

var (
	ownStatus  = subject{kind: reflect.TypeFor[*paxos.Status](), own: true}
	ownPromise = subject{kind: ownStatus.kind, own: true, promise: true}
)

func subjectOf(message paxos.Message, self record.Core) subject {
	about := subject{kind: reflect.TypeOf(message)}
	switch m := message.(type) {
	case paxos.Batch:
		about.batch = m.ID
	case *paxos.Status:
		about.own = m.From == self
		about.promise = about.own && m.Promise != nil
	}
	return about
}

// sendControl is called only by the machine's goroutine.
func (p *peer) sendControl(conn *transport.Conn, message paxos.Message, frame []byte) {
	if !p.congestion.lasts() {
		conn.Send(frame)
		return
	}
	about := subjectOf(message, p.self)
	if p.sendSparingly(conn, about, frame) || about != ownPromise {
		return
	}
	plain := *message.(*paxos.Status) // or the peer would take this core for silent
	plain.Promise = nil
	p.sendSparingly(conn, ownStatus, plain.Append(nil))
}

func (p *peer) sendSparingly(conn *transport.Conn, about subject, frame []byte) (sent bool) {
	c, out := &p.congestion, &p.control.outflow
	if time.Now().Before(c.nextAt[about]) {
		return false
	}
	if out.holds(about) || !conn.Send(frame) {
		c.heldBack = true
		return false
	}
	out.note(conn, about, len(frame))
	longest := longestSpacing
	if about == ownStatus {
		longest = paxos.MaxSeldomEvery
	}
	spacing := float64(subjectShare*len(frame)) / max(c.rate(), 1)
	c.nextAt[about] = time.Now().Add(time.Duration(min(spacing, longest.Seconds()) * float64(time.Second)))
	return true
}

// takes reports whether a batch is worth sending. again says that the peer has asked for it.
func (p *peer) takes(batch subject, again bool) bool {
	c := &p.congestion
	if !again && !c.lasts() {
		return true
	}
	if slices.ContainsFunc(p.payload[:], func(s *socket) bool { return (c.lasts() || s.outflow.flowing) && s.outflow.holds(batch) }) {
		return false
	}
	if !again || !c.isRecent() {
		return true
	}
	waiting := 0
	for _, s := range p.payload {
		waiting += s.outflow.waitingBytes()
	}
	return float64(waiting) <= c.rate()*longestQueue.Seconds()
}
