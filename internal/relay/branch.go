package relay

// Which branch of its epoch a node follows. After a plain blackout the new branch
// goes on from all that the node holds, and nothing changes for it. If old copies
// of the cores' disks were put back, the node holds blocks that are undone.

import (
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// inBranch is inEpoch for a block of the node's epoch, or for a tick's last block.
func (r *Relay) inBranch(now time.Duration, id gossip.Conn, block stream.Header) bool {
	switch branch := block.Branch; {
	case stream.IsChunk(block.Number):
	case r.undone(block):
		r.dismiss(now, id)
	case r.source == nil && branch.Number > r.branch.Number && !r.leadsTo(branch):
		r.config.Node.Logger().Warn("the cores went on from other blocks than this node holds: were old copies of their disks put back?",
			"epoch", branch.Number, "first_index", branch.FirstIndex)
		r.enterEpoch(now, r.epoch)
		r.branch = branch
	}
	return r.links[id] != nil
}

// undone reports whether the node's branch rules out a block of another.
func (r *Relay) undone(block stream.Header) bool {
	switch own := r.branch; {
	case block.Branch.Number > own.Number:
		return block.Branch == r.rivals.abandonedBranch
	case block.Branch.Number == own.Number:
		return block.Branch != own && block.Number >= own.FirstBlock
	default:
		return own.Replaces(block)
	}
}

// lastOf returns as much of a tick's last block as tells its history.
func lastOf(t stream.Tick) stream.Header {
	return stream.Header{Number: t.Last, FirstIndex: t.NextIndex, Branch: t.Branch}
}

// leadsTo reports whether a later branch is known to go on from the node's head.
func (r *Relay) leadsTo(later stream.Branch) bool {
	return r.head == 0 || r.head < later.FirstBlock && r.nextIndex <= later.FirstIndex &&
		later.Parent == r.branch.Before(later.FirstIndex)
}
