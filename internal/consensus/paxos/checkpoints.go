package paxos

// A start reads no block before its checkpoint, and claims them all. If this core alone had cut one of those, and its disk
// spoiled that, the others would have to leap over commands that their votes still hold. So a checkpoint waits for a quorum,
// unless an operator has given up the block that keeps the others from getting there.

import (
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
)

// maxHeldCheckpoints bounds those that wait. The latest takes the place of the one before it.
const maxHeldCheckpoints = 4

// holdCheckpoint takes the one that the sequencer has made, if any.
func (n *Node) holdCheckpoint() {
	if checkpoint, due := n.seq.Checkpoint(); due {
		kept := min(len(n.disk.checkpoints), maxHeldCheckpoints-1)
		n.disk.checkpoints = append(n.disk.checkpoints[:kept], checkpoint)
	}
}

// releaseCheckpoints hands out those whose blocks this core and a quorum have stored.
func (n *Node) releaseCheckpoints() {
	for len(n.disk.checkpoints) > 0 {
		checkpoint := n.disk.checkpoints[0]
		block := checkpoint.Header.Number
		stored := n.view.Others().Where(func(c record.Core) bool {
			return n.view.Peers[c].LastBlock >= block+n.view.Peers[c].UnsyncedBlocks
		})
		if n.seq.Last().Number < block+n.me.UnsyncedBlocks || !n.view.Quorum(stored|Only(n.view.Self)) && !n.strandsOthers() {
			return
		}
		n.out.Checkpoints, n.disk.checkpoints = append(n.out.Checkpoints, checkpoint), n.disk.checkpoints[1:]
		n.disk.releasedTo = block
	}
}

// strandsOthers reports whether an operator has trimmed past a hole that no core can fill now, and no checkpoint follows it yet.
// The cores behind it will never store a later block without one.
func (n *Node) strandsOthers() bool {
	trimmed := n.seq.MetaTable().State.TrimmedBefore
	return slices.ContainsFunc(n.filling.holes, func(hole record.Hole) bool {
		copies := n.view.copiesOf(hole)
		return hole.Indexes.Next <= trimmed && hole.Next > n.disk.releasedTo+1 && copies.held == 0 && copies.uncut != 0
	})
}
