package paxos

import (
	"time"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// The leader's pipeline stays within what every acceptor will vote for.
const (
	maxFlightSlots = maxAheadSlots / 2
	maxFlightBytes = maxAheadBytes * 2 / 3
)

// rampSpeed is how many times as often rounds come while a new leader works off its backlog.
const rampSpeed = 4

// leadership is the leader's state.
type leadership struct {
	// won is the last ballot that this run has won. It leads under none twice.
	won                         record.Ballot
	wonAt, proposedAt, sealedAt time.Duration
	// busyAt is when it won, or last proposed other than an empty block.
	busyAt time.Duration
	// unsealed says that a seal is owed, for openBytes.
	unsealed  bool
	openBytes int
	// openTime is that of the open block's first batches, and 0 if it has none that were proposed in touch.
	openTime stream.Time
	// turn is the core whose batches go first into the next slot.
	turn record.Core
	// steps is where the next value's step is measured from.
	steps stepOrigin
	// probe is the slot of the empty value that it proposed on losing touch, and 0 while it is in touch.
	probe uint64
	// heldUp is the last slot that was proposed by its election, or by the last change of the cores.
	heldUp uint64
	// ramp is the most blocks in the next round, or 0 once the backlog of the takeover is proposed.
	ramp int
}

func (n *Node) campaigning() bool {
	b := n.me.Ballot
	return n.me.Recovered && b.Core == n.view.Self && b.Run == n.me.Run && b != n.lead.won
}

// campaign is Paxos's first phase. The ballot itself is the request.
func (n *Node) campaign() {
	if !n.campaigning() || n.awaitsSurvivors() || n.me.Gapped() {
		return
	}
	n.promises[n.view.Self] = n.ownPromise()
	promised := n.absorbed(n.answered().Where(func(c record.Core) bool { return n.promises[c].Recovered }))
	if !n.members.counted.quorum(promised) {
		return
	}
	accepts := n.highestAccepts(promised)
	if !n.moveToBranch(accepts) {
		return
	}
	n.lead = leadership{won: n.me.Ballot, wonAt: n.now, busyAt: n.now, steps: stepOrigin{n.seq.LeaseClock().Trail, n.log.knownAt}}
	n.me.Leading, n.me.Proposed, n.gossip.due = true, n.me.Applied, true
	for c := range n.origins {
		n.origins[c].proposed, n.origins[c].blindTo = 0, min(n.origins[c].blindTo, n.me.Applied)
	}
	for _, a := range accepts {
		if a.Ballot.Round == 0 {
			a.Value.Branch = n.newBranch()
		}
		n.proposeValue(a.Value)
	}
	n.lead.heldUp = n.me.Proposed
	// It proposes no slot again that it has applied, and the votes that decided those are void now.
	for c := range n.reachable().All() {
		if p := &n.view.Peers[c]; p.Applied < n.me.Applied && !p.Opinion.Late {
			n.serveSlots(c, FetchSlots{From: p.Applied + 1})
		}
	}
	n.backdateOrigin(promised)
	if n.lead.unsealed || len(accepts) == 0 && n.me.Applied > n.seq.Last().LastSlot {
		n.lead.openTime = longAgo
	}
	// It owes a block of its own at once, so that time passes however short each leader's term is.
	n.lead.unsealed = true
	n.lead.ramp = 1
	n.promises = [record.MaxCores]*heldPromise{}
}

// propose orders all that waits, in as many slots as it takes. They share one
// round of statuses and syncs, and are decided together. So a block that ends in
// this round ends with its last slot, and leaves no rest to wait for the next.
//
// The exception is a takeover's backlog, which goes in quick rounds of 1, 2, 4 and more blocks. The first
// are then on their way to the receivers while the cores still write and apply the rest.
func (n *Node) propose() {
	if !n.me.Leading || !n.roundDue() {
		return
	}
	mostBlocks, blocks := n.lead.ramp, 0
	n.lead.ramp = 0
	if n.inTouch() {
		n.lead.probe = 0
	}
	// A round that ended a block a little late must not cost the next block a whole round.
	sealAfter := roundUp(n.plan.SealEvery, n.plan.ProposeEvery) - n.plan.ProposeEvery/2
	for ending := false; n.hasFlightRoom(); {
		n.endOldBlock()
		value, bytes, more := n.gather()
		if len(value.Batches) > 0 && n.awaitReadings() {
			return
		}
		if len(value.Batches) == 0 && !n.lead.unsealed {
			n.proposeTime()
			return
		}
		size := n.lead.openBytes + bytes
		ending = ending || size >= n.plan.SealBytes || n.due(n.lead.sealedAt, sealAfter)
		// A large round makes several blocks, each within the size of two slots.
		value.Seal = ending && (!more || size > sequencer.MaxSlotBytes) && n.maySeal(value)
		if len(value.Batches) == 0 && !value.Seal {
			return
		}
		n.lead.openBytes += bytes
		n.lead.busyAt = n.now
		for _, id := range value.Batches {
			n.coverForRelays(n.pool.batches[id])
		}
		n.proposeNew(value)
		if value.Seal {
			blocks++
		}
		if value.Seal && blocks == mostBlocks && more {
			n.lead.ramp = 2 * mostBlocks
			n.out.WakeAt = min(n.out.WakeAt, n.now+min(n.plan.ProposeEvery/rampSpeed, maxPlanEvery))
			return
		}
	}
}

func roundUp(wait, step time.Duration) time.Duration {
	if whole := wait.Truncate(step); whole < wait {
		return whole + step
	}
	return wait
}

func (n *Node) roundDue() bool {
	switch n.lead.ramp {
	case 0:
		return n.due(n.lead.proposedAt, untilTick(n.lead.proposedAt, n.plan.ProposeEvery, 0))
	case 1:
		return true
	default:
		return n.due(n.lead.proposedAt, n.plan.ProposeEvery/rampSpeed)
	}
}

func (n *Node) hasFlightRoom() bool {
	if n.backlogged() {
		return false
	}
	return n.me.Proposed <= n.me.Applied ||
		n.me.Proposed-n.me.Applied < maxFlightSlots && n.log.aheadBytes < min(n.plan.FlightBytes, maxFlightBytes)
}

// gather fills a value with the batches that are next in line, taking from each
// core in turn. more says that some did not fit.
func (n *Node) gather() (value record.Value, bytes int, more bool) {
	var taken [record.MaxCores]uint64
	for i, idle := int(n.lead.turn), 0; idle < record.MaxCores; i++ {
		c := record.Core(i % record.MaxCores)
		next, known := n.nextInLine(c)
		b := n.pool.batches[n.batchOf(c, next+taken[c])]
		if b == nil || !known {
			idle++
			continue
		}
		if len(value.Batches) == record.MaxValueBatches || bytes > 0 && bytes+len(b.Entries) > sequencer.MaxSlotBytes {
			return value, bytes, true
		}
		value.Batches, bytes, idle = append(value.Batches, b.ID), bytes+len(b.Entries), 0
		taken[c]++
	}
	return value, bytes, false
}

// proposeNew proposes a value that no earlier leader has.
func (n *Node) proposeNew(value record.Value) {
	if value.Time = n.agreedTime(); len(value.Batches) > 0 && n.lead.openTime == 0 && n.inTouch() {
		n.lead.openTime = value.Time
	}
	n.proposeDated(value)
}

// proposeDated is proposeNew for a value that has all the time that it is to have.
func (n *Node) proposeDated(value record.Value) {
	value.Branch, value.Step = n.newBranch(), n.lead.steps.until(n.now)
	value.Grain = min(n.plan.Grain, stream.FinestGrain)
	n.proposeValue(value)
}

func (n *Node) proposeValue(value record.Value) {
	assert.That(n.me.Recovered && n.lead.won == n.me.Ballot, "only the sure winner of a ballot proposes under it")
	n.me.Proposed = max(n.me.Proposed, n.me.Applied) + 1
	n.lead.proposedAt, n.lead.unsealed = n.now, !value.Seal
	if value.Seal {
		n.lead.sealedAt, n.lead.openBytes, n.lead.openTime = n.now, 0, 0
	}
	for _, id := range value.BatchesAfter(n.lead.steps.trail) {
		if c, ok := n.originOf(id); ok {
			n.origins[c].proposed, n.lead.turn = max(n.origins[c].proposed, id.Seq), c+1
		}
	}
	proposal := record.Accept{Slot: n.me.Proposed, Ballot: n.me.Ballot, Value: value}
	s := n.note(proposal)
	n.lead.steps.pass(value, s.knownAt)
	// Accepting at once pins the batches, so the leader can always hand them out.
	n.accept(s, proposal)
	n.vote()
	n.gossip.proposals, n.gossip.due = append(n.gossip.proposals, proposal), true
}
