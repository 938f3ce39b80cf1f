package core

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
)

// lookEvery is a little over the time in which TCP sends a lost packet again.
const lookEvery = minStuckFor / 4

// outflow tells a connection that is slow from one that is stuck, and knows the messages that have yet to leave on it.
// Only the machine's goroutine uses it.
type outflow struct {
	conn         *transport.Conn
	lookedAt     time.Duration
	acknowledged uint64
	// given is all that the connection had been given at the last look.
	given uint64
	// flowing says that the peer acknowledged something between the last two looks.
	flowing bool
	// behind says that some of what waited at the look before the last had not left by the last.
	behind  bool
	waiting []waiting
}

// waiting is a message that has left once its connection has sent so many bytes.
type waiting struct {
	subject subject
	bytes   int
	end     uint64
}

// sight is what a look has found since the one before.
type sight struct {
	carriedBytes uint64
	// clogged says that bytes get through, and that it has fallen behind at two looks. One that has just died does at one.
	clogged bool
}

func (o *outflow) follow(conn *transport.Conn) {
	if conn != o.conn {
		*o = outflow{conn: conn}
	}
}

// look finds nothing until lookEvery has passed.
func (o *outflow) look(now time.Duration, conn *transport.Conn) sight {
	if o.follow(conn); now-o.lookedAt < lookEvery {
		return sight{}
	}
	acknowledged, left := o.forgetSent()
	found := sight{carriedBytes: acknowledged - min(o.acknowledged, acknowledged)}
	o.flowing = found.carriedBytes > 0
	found.clogged = o.flowing && o.behind && left < o.given
	o.behind = left < o.given
	o.lookedAt, o.acknowledged, o.given = now, acknowledged, o.end()
	return found
}

// forgetSent returns the bytes that the peer has acknowledged, and those that have left.
func (o *outflow) forgetSent() (acknowledged, left uint64) {
	sent, flow := o.conn.Sent(), o.conn.Outflow()
	left = sent - min(flow.Unsent, sent)
	o.waiting = slices.DeleteFunc(o.waiting, func(w waiting) bool { return w.end <= left })
	return flow.Acknowledged, left
}

func (o *outflow) end() uint64 { return o.conn.Sent() + uint64(o.conn.Queued()) }

// note takes the message that was last queued.
func (o *outflow) note(conn *transport.Conn, about subject, bytes int) {
	o.follow(conn)
	o.waiting = append(o.waiting, waiting{about, bytes, o.end()})
}

// holds reports whether a message on a subject has yet to leave.
func (o *outflow) holds(about subject) bool {
	has := func() bool { return slices.ContainsFunc(o.waiting, func(w waiting) bool { return w.subject == about }) }
	if !has() || o.conn.Err() != nil {
		return false
	}
	o.forgetSent()
	return has()
}

// waitingBytes counts the noted messages that had yet to leave when that was last asked.
func (o *outflow) waitingBytes() (bytes int) {
	if o.conn == nil || o.conn.Err() != nil {
		return 0
	}
	for _, w := range o.waiting {
		bytes += w.bytes
	}
	return bytes
}
