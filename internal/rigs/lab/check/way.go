package check

// The way of a pair is followed backwards: from the receiver along its block's last piece to the
// core that signed it, from there to the vote that completed that core's majority, and on to the
// leader and the batch.

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// The stages of a pair's wait, in order.
const (
	toBatch = iota
	toLeader
	awaitsProposal
	toVoter
	voterLacksBatch
	voterSyncs
	toSource
	sourceLacksBatch
	awaitsBlockEnd
	signing
	heldAtSenders
	onLines
	linkDelay
	checking
	awaitsEarlierBlock
	stageCount
)

var stageNames = [stageCount]string{
	toBatch:            "from the client into a batch",
	toLeader:           "the batch goes to the leader",
	awaitsProposal:     "waiting for a proposal, with takeovers",
	toVoter:            "the proposal goes to the deciding voter",
	voterLacksBatch:    "that voter lacks a batch",
	voterSyncs:         "its sync",
	toSource:           "its vote goes to the feeding core",
	sourceLacksBatch:   "that core lacks a batch or a slot",
	awaitsBlockEnd:     "waiting for the block's end",
	signing:            "hashing and signing",
	heldAtSenders:      "held back by senders, over all hops",
	onLines:            "in queues and on lines, over all hops",
	linkDelay:          "the links' delay, over all hops",
	checking:           "checking, over all hops",
	awaitsEarlierBlock: "an earlier block, and the application",
}

// way is the time that a pair spent in each stage.
type way [stageCount]time.Duration

// follow splits a wait into stages that add up to it. It fails if a kill has torn a record on the way.
func (t *traces) follow(placed event, receiver scenario.ID, due, delivered time.Duration) (w way, ok bool) {
	pieces := t.nodes[receiver].pieces[placed.Block]
	if len(pieces) == 0 {
		return w, false
	}
	last := pieces[len(pieces)-1]
	source, hops, ok := t.climb(receiver, placed.Block, last.part)
	if !ok {
		return w, false
	}
	ends, ok := t.agreement(placed, source)
	if !ok {
		return w, false
	}
	ends[heldAtSenders] = ends[signing] + hops[heldAtSenders]
	ends[onLines] = last.at - hops[checking] - hops[linkDelay]
	ends[linkDelay] = last.at - hops[checking]
	ends[checking], ends[awaitsEarlierBlock] = last.at, delivered
	// A step that was skipped, or that clocks put out of order, ends with the next.
	for stage := stageCount - 2; stage >= 0; stage-- {
		ends[stage] = max(due, min(ends[stage], ends[stage+1]))
	}
	for stage, end := range ends {
		w[stage], due = end-due, end
	}
	return w, true
}

// climb follows a piece up to a core, and sums what is known of its hops.
func (t *traces) climb(at scenario.ID, block uint64, part int) (source scenario.ID, hops way, ok bool) {
	for range t.nodes { // restarts could close a circle
		if int(at) < t.cores {
			return at, hops, true
		}
		p, known := t.nodes[at].piece(block, part)
		if !known {
			break
		}
		hops[heldAtSenders] += p.held
		hops[linkDelay] += t.delay(p.from, at)
		hops[checking] += p.check
		at = p.from
	}
	return at, hops, false
}

// agreement returns when each stage up to signing ended, on the way to one core.
func (t *traces) agreement(placed event, sourceID scenario.ID) (ends way, ok bool) {
	source := &t.nodes[sourceID]
	ended, hasEnded := source.ended[placed.Block]
	signed, hasSigned := source.signed[placed.Block]
	made, wasMade := t.madeAt[placed.batch]
	last := proposal{at: -endless}
	for _, p := range t.proposals[placed.batch] {
		if last.at < p.at && p.at <= ended {
			last = p
		}
	}
	if !hasEnded || !hasSigned || !wasMade || last.slot == 0 {
		return ends, false
	}
	voterID, counted := t.decidingVote(source, last)
	voter := &t.nodes[voterID]
	return way{
		toBatch:          made,
		toLeader:         cmp.Or(t.nodes[last.leader].batches[placed.batch], endless),
		awaitsProposal:   last.at,
		toVoter:          voter.proposals.reached(last.slot, last.at),
		voterLacksBatch:  voter.accepts.reached(last.slot, last.at),
		voterSyncs:       voter.votes[voterID].reached(last.slot, last.at),
		toSource:         counted,
		sourceLacksBatch: source.applied.reached(last.slot, last.at),
		awaitsBlockEnd:   ended,
		signing:          signed,
	}, true
}

// decidingVote returns whose vote for a proposal gave a core its majority, and when.
func (t *traces) decidingVote(core *nodeTrace, p proposal) (scenario.ID, time.Duration) {
	counted := make([]time.Duration, t.cores)
	for id := range counted {
		counted[id] = core.votes[scenario.ID(id)].reached(p.slot, p.at)
	}
	at := slices.Sorted(slices.Values(counted))[t.cores/2]
	return scenario.ID(slices.Index(counted, at)), at
}
