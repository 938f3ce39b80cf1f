package paxos

// A vote is a prefix, so a core that is far behind adds none. If commits wait for it, it skips its backlog: it leaps to
// its parent's newest checkpoint, votes from there, and fills the hole afterwards.
//
// No policy asks for that yet, since the argument below has a gap: an old copy of a disk can get or bring back
// a hole, and is sure once its holder is silent. See journal 2306.
//
// # The argument
//
// The skipped slots are decided, and its ledger calls them applied, as after fetched blocks. What is new is that it cannot
// hand those out, and others give up a block that a sure majority lacks. So every majority must have a core that has stored it.
//
// A checkpoint waits until a quorum has stored its block. Before the first one after a block, no core had skipped that, so
// the quorum had it. If one of those loses its disk, it gets the block back before it is sure, since only a sure core skips.
// The majorities before and after a change of the members meet, and each change waits for a quorum that has filled its holes.

import (
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/stream"
)

// maySkip reports whether the policy wants a skip, and this core could make one. Blocks must first
// have taken the place of its votes, so that no command is on fewer disks afterwards.
func (n *Node) maySkip() bool {
	if !n.plan.Skip || !n.me.Sure || n.awaitsBranch() || n.forgetful() != 0 {
		return false
	}
	for at := n.log.covered + 1; at <= n.log.top; at++ {
		if s := n.log.slots[at]; s != nil && s.accepted.Ballot.Round > 0 {
			return false
		}
	}
	return true
}

// asksToSkip returns FetchBlocks.Skip. It does not ask again for a checkpoint that was of no use.
func (n *Node) asksToSkip() bool {
	offered := n.transfer.offered
	return n.maySkip() && (offered.Number <= n.seq.Last().Number || n.leadsTo(offered))
}

// leadsTo reports whether this log is a prefix of a checkpoint's, whose blocks every majority has.
// That rests on all cores, and until format 6 some may run v0.4.0.
func (n *Node) leadsTo(checkpoint stream.Header) bool {
	return checkpoint.Format >= stream.Format6 && checkpoint.Branch == n.seq.Last().Branch
}

// Unskipped returns what is left of some holes without the blocks that this process has skipped. Only their blocks count.
func (n *Node) Unskipped(holes record.Holes) record.Holes {
	for _, run := range n.transfer.skipped {
		holes = holes.Without(run)
	}
	return holes
}

// filled returns those of some cores that have every block from before the generation, or all that can be had.
func (n *Node) filled(cores Set) Set {
	return cores.Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		return p.VotedIn >= n.members.applied.Generation && (len(p.Holes) == 0 || !p.Disk.Fetching)
	})
}
