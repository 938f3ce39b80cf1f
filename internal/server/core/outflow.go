package core

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/transport"
)

// lookEvery is a little over the time in which TCP sends a lost packet again.
const lookEvery = minStuckFor / 4

// outflow tells a connection that is slow from one that is stuck, and knows the batches that have yet to leave on it.
// Only the machine's goroutine uses it.
type outflow struct {
	conn         *transport.Conn
	lookedAt     time.Duration
	acknowledged uint64
	// flowing says that the peer acknowledged something between the last two looks.
	flowing bool
	waiting []waitingBatch
}

// waitingBatch has left once its connection has sent so many bytes.
type waitingBatch struct {
	id  record.BatchID
	end uint64
}

func (o *outflow) follow(conn *transport.Conn) {
	if conn != o.conn {
		*o = outflow{conn: conn}
	}
}

// look reports whether it has just found the connection flowing.
func (o *outflow) look(now time.Duration, conn *transport.Conn) bool {
	if o.follow(conn); now-o.lookedAt < lookEvery {
		return false
	}
	acknowledged := o.forgetSent().Acknowledged
	o.lookedAt, o.acknowledged, o.flowing = now, acknowledged, acknowledged != o.acknowledged
	return o.flowing
}

func (o *outflow) forgetSent() transport.Outflow {
	sent, flow := o.conn.Sent(), o.conn.Outflow()
	o.waiting = slices.DeleteFunc(o.waiting, func(b waitingBatch) bool { return b.end+flow.Unsent <= sent })
	return flow
}

// note takes the batch that was last queued.
func (o *outflow) note(conn *transport.Conn, id record.BatchID) {
	o.follow(conn)
	o.waiting = append(o.waiting, waitingBatch{id, conn.Sent() + uint64(conn.Queued())})
}

// brings reports whether a batch waits behind bytes that are getting through.
func (o *outflow) brings(id record.BatchID) bool {
	has := func() bool { return slices.ContainsFunc(o.waiting, func(b waitingBatch) bool { return b.id == id }) }
	if !o.flowing || !has() || o.conn.Err() != nil {
		return false
	}
	o.forgetSent()
	return has()
}
