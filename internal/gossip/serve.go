package gossip

// The work for a piece is that for the children who get it, however many others wait. So a feed that cannot
// send is parked, and looked at again only when it is stirred: by a piece in its lane, by word from its child or
// a piece to it, by the end of a rest, or by the pulse.

import (
	"cmp"
	"container/heap"
	"time"
)

// place is where a feed waits.
type place int8

const (
	parked place = iota
	stirred
	queued
	ended
)

// rota has the feeds that are not parked. It may also list some that have ended since.
type rota struct {
	stirred []*feed
	// queue has those whose pieces have waited, and may go in their turn.
	queue turnQueue
	// restEndsAt is when the first feed that rests may go on, or 0.
	restEndsAt time.Duration
}

// stir has a feed looked at in this event, unless it has no piece to send.
func (m *Machine) stir(f *feed) {
	if f.place == parked && !f.idle {
		f.place, m.uplink.stirred = stirred, append(m.uplink.stirred, f)
	}
}

func (m *Machine) stirChild(p *Peer) {
	for _, f := range p.feeds {
		m.stir(f)
	}
}

func (m *Machine) stirAll() {
	m.uplink.restEndsAt = 0
	for _, f := range m.uplink.feeds {
		m.stir(f)
	}
}

// wakeFeeds stirs those that wait for a piece in a lane.
func (m *Machine) wakeFeeds(lane int) {
	for _, f := range m.uplink.feeds {
		if f.idle && f.lane == lane {
			f.idle = false
			m.stir(f)
		}
	}
}

// restsUntil reports that a time has not come, and has the feeds stirred then.
func (m *Machine) restsUntil(at time.Duration) bool {
	if m.reached(at) {
		return false
	}
	m.uplink.restEndsAt = min(cmp.Or(m.uplink.restEndsAt, at), at)
	return true
}

// serve sends all that may go now: first the pieces that have just come, and then
// the rest in turns, since several feeds may share one window.
func (m *Machine) serve() {
	u := &m.uplink
	if u.restEndsAt > 0 && m.reached(u.restEndsAt) {
		m.stirAll()
	}
	jammed := m.jammed() > 0 // more would only hold up the node's own Acks and credits
	for {
		m.sortStirred(jammed)
		if jammed || !m.serveTurn() {
			return
		}
	}
}

// sortStirred sends the pieces that have just come, and queues or parks the other stirred feeds.
func (m *Machine) sortStirred(jammed bool) {
	u := &m.uplink
	for i := 0; i < len(u.stirred); i++ { //nolint:intrange // a push stirs more
		f := u.stirred[i]
		if f.place == ended {
			continue
		}
		f.place = parked
		switch h := m.ready(f); {
		case h == nil:
		case f.waited == 0 && !jammed && !m.uplinkIsFull():
			m.push(f, h)
		default:
			f.place, f.rankedAt = queued, f.turnRank()
			heap.Push(&u.queue, f)
		}
	}
	clear(u.stirred)
	u.stirred = u.stirred[:0]
}

// serveTurn sends the piece or slice whose turn it is, and reports whether there was one that could go.
func (m *Machine) serveTurn() bool {
	f, piece := m.nextQueued()
	p := m.nextSliced()
	switch {
	case f == nil && p == nil || m.uplinkIsFull():
		return false
	case f != nil && (p == nil || f.child.turn <= p.turn):
		m.push(m.hindmost(f, piece))
	default:
		m.sendSlice(p, nil)
	}
	return true
}

// nextQueued returns the feed whose turn it is and its piece, or nil. It parks those before it that cannot send any more.
func (m *Machine) nextQueued() (*feed, *held) {
	for queue := &m.uplink.queue; len(*queue) > 0; {
		f := (*queue)[0]
		if f.place == ended {
			heap.Pop(queue)
			continue
		}
		if rank := f.turnRank(); rank != f.rankedAt { // it has had a turn since, or its child has
			f.rankedAt = rank
			heap.Fix(queue, 0)
			continue
		}
		if h := m.ready(f); h != nil {
			return f, h
		}
		f.place = parked
		heap.Pop(queue)
	}
	return nil, nil
}

// turnQueue is a heap.Interface.
type turnQueue []*feed

func (q *turnQueue) Len() int           { return len(*q) }
func (q *turnQueue) Less(i, j int) bool { return (*q)[i].rankedAt.before((*q)[j].rankedAt) }
func (q *turnQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *turnQueue) Push(f any)         { *q = append(*q, f.(*feed)) }

func (q *turnQueue) Pop() any {
	last := len(*q) - 1
	f := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return f
}
