package paxos

// Leases run on a clock of their own, in which no wall clock has a part. Each new value
// has a record.Step: how long its leader, by its monotonic clock, had known all the values
// before it. The clock is the sum of the decided steps. That takes no message of its own.
//
// # Why it is safe
//
// Let P(s) be the real time by which the values decided for slots 1 to s had all been
// proposed, and L(s) the clock after slot s.
//
//  1. L(s) - L(s-1) <= P(s) - P(s-1). A step begins when some core had heard of the
//     earlier values, which is not before P(s-1). It ends when the value is made, which is
//     not after P(s). A value keeps its step when a later leader proposes it again, and
//     may then be decided after other values than it was measured from. So a step names
//     those by their trail, and counts as 0 after any others.
//  2. A command in slot s was asked for before P(s). The caller of Poll reads the time
//     after it has handed in the batches, so a pause only lengthens the step.
//  3. Nobody sees L(u) before P(u).
//
// A block has the clock of its last slot, which is no earlier than that of its commands. So
// whoever sees the clock a time to live past a grant, does so at least that long after the
// grant was asked for. No status is read as a clock, and no two cores' clocks are compared.
// The one assumption is that monotonic clocks are not fast: if one is by some share, the
// steps that it measures are too long by that share.
//
// # Why it keeps up
//
// One leader's steps join without a gap. The next leader measures from when any core that it
// hears first knew the same values, and proposes at once. So an election loses a link's
// delay or two. Cores that have just started listen for one that ran on before they elect: the
// gap cannot be made up later, since that would shorten the leases that were granted meanwhile.
//
// Time is lost whole, which makes leases last longer, if no such core is in reach, or if it
// never heard of the last value. For all that it can tell, that was proposed a moment ago.

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
)

// maxSightings is several times the slots that are in flight over a long link, and fits a list on the wire.
const maxSightings = min(256, maxAheadSlots)

// stepOrigin stands for all values before a leader's next one.
type stepOrigin struct {
	trail uint64
	// knownAt is a time by which they had all been proposed.
	knownAt time.Duration
}

// backdateOrigin lets a new leader measure from when another core knew the same values.
// One that has just started, or caught up, has not known them for long.
func (n *Node) backdateOrigin(promised Set) {
	for c := range n.view.Others().All() {
		for _, s := range n.view.Peers[c].Sightings {
			n.lead.steps.backdate(stepOrigin{s.Trail, n.gossip.links[c].heardAt - s.Age})
		}
	}
	for c := range (promised &^ Only(n.view.Self)).All() {
		held := n.promises[c]
		theirs := stepOrigin{held.Promise.Trail, held.at - held.Promise.Age}
		for _, a := range held.Promise.Accepts {
			theirs.trail = a.Value.Trail(theirs.trail)
		}
		n.lead.steps.backdate(theirs)
	}
}

// sightings tells how long this core has known the applied values, and each longer run of proposals, since the
// next leader may take up only some of those. It returns none while no election is in sight.
func (n *Node) sightings() []Sighting {
	starting := (n.view.Others() &^ n.me.Opinion.Gone).Where(func(c record.Core) bool { return n.view.Peers[c].Listening })
	if _, won := n.view.Leader(); won && starting == 0 && n.view.Quorum(n.view.Voters()) {
		return nil
	}
	known := stepOrigin{n.seq.LeaseClock().Trail, n.log.knownAt}
	all := []Sighting{{known.trail, n.now - known.knownAt}}
	for at := n.me.Applied + 1; n.log.slots[at] != nil && len(all) < maxSightings; at++ {
		known.pass(n.log.slots[at].proposal.Value, n.log.slots[at].knownAt)
		all = append(all, Sighting{known.trail, n.now - known.knownAt})
	}
	return all
}

// awaitsSurvivors reports whether this core has just started, and may yet hear one that has run through the
// outage. It need not wait for those that an older core has given up.
func (n *Node) awaitsSurvivors() bool {
	if !n.listening() {
		return false
	}
	unheard := n.view.Others() &^ n.founding.heard
	for c := range n.alike().All() {
		if p := &n.view.Peers[c]; !p.Listening {
			unheard &^= p.Opinion.Gone
		}
	}
	return unheard != 0
}

func (o *stepOrigin) backdate(other stepOrigin) {
	if o.trail == other.trail {
		o.knownAt = min(o.knownAt, other.knownAt)
	}
}

func (o *stepOrigin) pass(value record.Value, knownAt time.Duration) {
	o.trail, o.knownAt = value.Trail(o.trail), max(o.knownAt, knownAt)
}

// until rounds both ends alike, so that one leader's steps add up exactly.
func (o *stepOrigin) until(now time.Duration) record.Step {
	return record.Step{After: max(o.trail, 1), Micros: uint64(now.Microseconds() - o.knownAt.Microseconds())}
}
