package gossip

// While the stream has no commands, heartbeats, probes and fillers would be nearly all that a line carries. So a node
// that has long seen none says that it is idle, and promises to tell its neighbors at once when that ends.
//
// Silence counts for nothing only between nodes that have both said so. A dead parent is then found by what it fails
// to bring: the next tick, or the block that has woken some other neighbor.

import (
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// idleAfter leaves a new node the time to find its neighbors, and to time its uplink.
	idleAfter = 20 * time.Second
	// restingBeat is added to the time between heartbeats on a link that rests. The transport's keep-alives find a dead machine sooner.
	restingBeat = 5 * time.Minute
	// Ticks come twice in the promised time. One that takes tickLateAfter leaves the rest of that to find another parent.
	tickLateAfter = stream.DeliveryDeadline * 5 / 8
	// After ticksLostAfter without one, a node no longer knows that there are no commands.
	ticksLostAfter = deadAfter / 2
)

// rest is what a node knows of a stream without commands.
type rest struct {
	// activeAt is when it last had a sign of commands, or no sign of the stream. tickAt is when the latest tick came.
	activeAt, tickAt time.Duration
	// allIdle says that every neighbor has said that it is idle.
	allIdle bool
	// askedForTick says that the neighbors were probed since the latest tick.
	askedForTick bool
}

// notePiece wakes the node if a piece that it publishes, takes or sends has commands, however old, or is of a run.
func (m *Machine) notePiece(piece *Piece) {
	if piece.Count > 0 || piece.Number >= FirstRunNumber {
		m.endRest()
	}
}

// noteTick takes a tick that is about to replace the node's. Only a tick can show that there are no commands.
func (m *Machine) noteTick(tick Tick) {
	if tick.NextIndex > m.tick.NextIndex || m.Now-m.tickAt > ticksLostAfter {
		m.endRest()
	}
	m.Idle, m.tickAt, m.askedForTick = m.Now-m.activeAt >= idleAfter, m.Now, false
}

func (m *Machine) endRest() {
	m.activeAt = m.Now
	if !m.Idle {
		return
	}
	m.Idle = false
	for _, p := range m.Peers {
		if p.toldIdle {
			m.tell(p)
		}
	}
}

// watchTicks has an idle node ask the relays around it when a tick is late. Their answers bring the tick, and show who is left.
func (m *Machine) watchTicks() {
	switch {
	case !m.Idle:
	case m.Now-m.tickAt > ticksLostAfter:
		m.endRest()
	case !m.Source && !m.askedForTick && m.reached(m.tickAt+tickLateAfter):
		m.askedForTick = true
		m.refresh(func(p *Peer) bool { return !p.Weak })
	}
}

// trustsSilence reports that a lane's parent needs no probe: nothing is due, and any neighbor would say if something were.
func (m *Machine) trustsSilence(l *lane) bool {
	return m.Idle && m.allIdle && !m.askedForTick && l.dueAt == 0
}

// rests reports a link whose two ends have told each other that they are idle.
func (m *Machine) rests(p *Peer) bool { return m.Idle && p.toldIdle && p.Status.Idle }

// tendRest notes whether a neighbor has the right to be silent, and returns when it is next sent a heartbeat.
func (m *Machine) tendRest(p *Peer) (beatAt time.Duration) {
	m.allIdle = m.allIdle && p.Status.Idle
	if !m.rests(p) {
		return p.beatAt
	}
	owesAnswer := p.probedAt > 0 || len(p.timed) > 0
	if !owesAnswer && m.Now-p.heardAt < restingBeat {
		p.restedAt = m.Now
	}
	return p.beatAt + restingBeat
}
