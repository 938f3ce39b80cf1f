package core

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/stream"
)

// After a cut TCP may wait as long again before it retries. So a connection
// that gets nothing through for this long, or for this many times what its dial
// took, is replaced. One that is only slow may look the same, and replacing it wastes
// all that it has sent of a frame. So each time that a connection is replaced
// although its peer hears this core, the next gets twice as long.
const minStuckFor, stuckDials, mostStuckDoublings = stream.DeliveryDeadline / 2, 4, 4

var errStuck = errors.New("nothing gets through")

// watch looks after the connections. Only the machine's goroutine calls it.
func (l *links) watch(v *paxos.View) {
	// Cores that all start at once need no hurry: each one's first dial prompts the others.
	needed := !v.Quorum(v.Voters()) && v.Now > stream.DeliveryDeadline/2
	for c := range v.Others().All() {
		p := l.peers[c]
		p.needed.Store(needed)
		gone := v.Me().Opinion.Gone.Has(c)
		usage := p.watch(v.Now, !gone && !v.Peers[c].Opinion.Deaf.Has(v.Self))
		usage.Waiting = usage.Waiting && !gone
		p.width.Observe(v.Now, usage)
		if width := int32(p.width.Connections()); width != p.inUse.Load() {
			p.inUse.Store(width)
			p.prompt()
		}
	}
}

// watch replaces connections that are stuck, and closes those no longer in use.
// heard says whether the peer reports hearing this core directly; now stands
// still while this core is stalled.
func (p *peer) watch(now time.Duration, heard bool) flow.Usage {
	if now-p.replacedAt > 2*minStuckFor<<mostStuckDoublings {
		p.stuckDoublings = 0
	}
	if heard {
		p.heardAt = now
	}
	usage, idle := flow.Usage{DialTime: time.Duration(p.dialTime.Load())}, false
	patience := max(minStuckFor, stuckDials*usage.DialTime)
	for s := range p.sockets() {
		conn := s.conn.Load()
		if conn == nil {
			continue
		}
		if conn != s.watched {
			s.watched, s.sent, s.workedAt = conn, 0, now
		}
		flowed := s.outflow.look(now, conn)
		sent, queued := conn.Sent(), conn.Queued() > 0
		if heard && (!queued || sent != s.sent || flowed) {
			s.workedAt = now
		}
		switch {
		case now-max(s.workedAt, p.heardAt) > patience:
			conn.Reset(errStuck)
		case now-s.workedAt > patience<<p.stuckDoublings:
			conn.Reset(errStuck)
			s.workedAt, p.replacedAt, p.stuckDoublings = now, now, min(p.stuckDoublings+1, mostStuckDoublings)
		case !p.uses(s) && !queued:
			conn.Close()
		case s != p.control:
			usage.CarriedBytes += sent - s.sent
			usage.Waiting, idle = true, idle || !queued
		}
		s.sent = sent
	}
	usage.Waiting = usage.Waiting && !idle
	return usage
}
