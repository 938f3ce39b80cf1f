package gossip

// While no commands come, a node rests: ticks and empty blocks still flow, and little else. A link whose two ends
// both rest has few heartbeats, and no probes. The tick is then the only sign of life that the node waits for.
//
// So a neighbor may die unnoticed, and that must not delay the next command. Whoever learns of the first command after
// a quiet time rouses all its neighbors, and they theirs. That spreads over every link, and so around the dead. Each
// node then probes its parents at once, and is no worse off than if they had died that moment.

import (
	"slices"
	"time"
)

const (
	// restBeat is the time between heartbeats on a link that rests. TCP finds a dead machine sooner, and keeps NAT's mappings.
	restBeat = 5 * time.Minute
	// tickOverdue is the age of the last tick that ends a rest. One comes each second.
	tickOverdue = 1250 * time.Millisecond
	// restAgainAfter is how long all must have been well since a trouble.
	restAgainAfter = 2 * time.Second
)

// Rest is what a Status says of its sender.
type Rest int

const (
	// Awake is also what a release says that never rests.
	Awake Rest = iota
	// Resting needs no heartbeats, and sends few to a neighbor that says the same.
	Resting
	// Roused is Awake, and says that commands have come after a quiet time.
	Roused
)

// rest is what decides whether a node rests.
type rest struct {
	// nextIndex is the one after the last command that the node has heard of.
	nextIndex uint64
	// stirredAt is when it last heard of a new one, or started. troubledAt is when it last had another cause to be awake.
	stirredAt, troubledAt time.Duration
	tickedAt              time.Duration
	// quiet says that no commands have come for long. resting says that all is well besides.
	quiet, resting bool
}

// learnIndex notes a core's word that the commands before an index exist.
func (m *Machine) learnIndex(next uint64) {
	if next > m.rest.nextIndex {
		m.rest.nextIndex = next
		m.stirUp()
	}
}

// learnIndexOf is learnIndex for the piece of a block.
func (m *Machine) learnIndexOf(piece *Piece) {
	if piece.Number < FirstRunNumber {
		m.learnIndex(piece.FirstIndex + piece.Count)
	}
}

// hearRest takes a neighbor's word. One that lies can only keep the fleet awake.
func (m *Machine) hearRest(p *Peer) {
	if p.Status.Rest == Roused && m.rest.quiet {
		m.stirUp()
	}
	m.tendBeat(p)
}

// stirUp ends a quiet time, or puts the next off.
func (m *Machine) stirUp() {
	m.rest.stirredAt = m.Now
	if !m.rest.quiet {
		return
	}
	m.rest.quiet, m.rest.resting = false, false
	for _, p := range m.Peers {
		p.rouse = true
		m.tell(p)
	}
}

// tendRest decides, at each pulse, whether the node rests.
func (m *Machine) tendRest() {
	r := &m.rest
	if m.isTroubled() {
		r.troubledAt = m.Now
	}
	r.quiet = m.tuning.RestAfter > 0 && m.Now-r.stirredAt >= m.tuning.RestAfter
	r.resting = r.quiet && m.Now-r.troubledAt >= restAgainAfter
	for _, p := range m.Peers {
		m.tendBeat(p)
	}
}

// isTroubled reports a node that needs fresh word from its neighbors.
func (m *Machine) isTroubled() bool {
	if m.Source {
		return !m.source.live
	}
	unfed := func(l lane) bool { return l.orphaned() || !l.route.Fed }
	return m.missesTick() || m.ReadsThePast() || len(m.tracks) != 1 || slices.ContainsFunc(m.tracks[0].lanes[:], unfed)
}

func (m *Machine) missesTick() bool { return m.Now-m.rest.tickedAt > tickOverdue }

// diedAtRest reports a link on which nothing has come since its rest, while the tick is overdue. All links die so
// when the node's address changes. The wait for the tick has then taken the time that it would otherwise be given.
func (m *Machine) diedAtRest(p *Peer) bool {
	return m.missesTick() && p.heardAt <= p.restedAt && m.Now-p.restedAt <= deadAfter
}

// rests reports a link on which each end has told the other that it needs no heartbeats.
func (m *Machine) rests(p *Peer) bool {
	return m.rest.resting && p.toldResting && p.Status.Rest == Resting
}

// tendBeat excuses the silence on a link that rests, and sends a heartbeat at once on one that has ceased to.
func (m *Machine) tendBeat(p *Peer) {
	switch {
	case m.rests(p):
		p.restedAt = m.Now
	case p.beatAt > m.Now+deadAfter/2:
		p.beatAt = m.Now
		m.tell(p)
	}
}

// nextRest returns what the Status that is being sent says.
func (m *Machine) nextRest(p *Peer) Rest {
	rouse := p.rouse
	p.rouse, p.toldResting = false, m.rest.resting
	switch {
	case m.rest.resting:
		return Resting
	case rouse:
		return Roused
	}
	return Awake
}

// beat returns the time until a link's next heartbeat.
func (m *Machine) beat(p *Peer) time.Duration {
	if m.rests(p) {
		return m.jitter(restBeat)
	}
	return m.jitter(m.tuning.Beat)
}
