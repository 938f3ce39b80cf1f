package relay

// Which branch of its epoch a node follows. After a plain blackout the new branch
// goes on from all that the node holds, and nothing changes for it. If old copies
// of the cores' disks were put back, the node holds blocks that are undone.
//
// Of two rivals, neither of which goes on from the other, the numbers tell the later only if the cores' clocks were
// right. So a receiver takes a core's word for a rival, or else waits to see its ticks keep coming: a neighbor
// that lags in an undone branch has only old ones.

import (
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// inBranch is inEpoch for a block of the node's epoch, or for a tick's last block.
func (r *Relay) inBranch(now time.Duration, id gossip.Conn, block stream.Header) bool {
	switch branch := block.Branch; {
	case stream.IsChunk(block.Number):
	case r.undone(block):
		r.dismiss(now, id)
	case r.source != nil || branch.Number <= r.branch.Number || r.leadsTo(branch):
	case r.links[id].Peer().Role == identity.Core || recalls(branch, r.branch):
		r.enterBranch(now, branch)
	default:
		r.dismiss(now, id)
	}
	return r.links[id] != nil
}

// enterBranch gives up all blocks that the node holds.
func (r *Relay) enterBranch(now time.Duration, branch stream.Branch) {
	r.config.Node.Logger().Warn(
		"the cores went on from other blocks than this node holds: were old copies of their disks put back?",
		"epoch", branch.Number, "first_index", branch.FirstIndex)
	r.enterEpoch(now, r.epoch)
	r.branch = branch
}

// followRival moves to the branch of a tick, if that is a rival and goes on. A neighbor
// could be replaying ticks, so the node's own branch must be silent, or lose by the numbers.
func (r *Relay) followRival(now time.Duration, t stream.Tick) {
	undone := r.undone(lastOf(t))
	rival := undone || (t.Branch.Number > r.branch.Number && !r.leadsTo(t.Branch))
	if r.source != nil || t.Epoch != r.epoch || !rival {
		return
	}
	if r.rivals.ticks == nil {
		r.rivals.ticks = map[stream.Branch]tickRun{}
	}
	run := r.rivals.ticks[t.Branch]
	if t.Stamp <= run.lastStamp {
		return
	}
	run = run.with(now, t.Stamp)
	r.rivals.ticks[t.Branch] = run
	yields := now-r.heardAt > rivalPatience || !undone
	if yields && run.length(now) >= rivalPatience {
		r.enterBranch(now, t.Branch)
		r.receiveTick(now, t)
	}
}

// tickRun is a branch's latest ticks, whose stamps have kept pace with this node's clock.
type tickRun struct {
	beganAt               time.Duration
	firstStamp, lastStamp uint64
}

func (run tickRun) with(now time.Duration, stamp uint64) tickRun {
	if drift := time.Duration(stamp-run.firstStamp) - (now - run.beganAt); drift.Abs() > stream.DeliveryDeadline {
		run = tickRun{beganAt: now, firstStamp: stamp}
	}
	run.lastStamp = stamp
	return run
}

func (run tickRun) length(now time.Duration) time.Duration {
	return min(now-run.beganAt, time.Duration(run.lastStamp-run.firstStamp))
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
	if r.head == 0 {
		return r.branch.Number == 0
	}
	return r.head < later.FirstBlock && r.nextIndex <= later.FirstIndex &&
		later.Parent == r.branch.Before(later.FirstIndex)
}

// recalls reports whether a branch was drawn after another, whatever the clocks said.
func recalls(branch, other stream.Branch) bool {
	for fork := range branch.Forks {
		if fork.Parent == other.Number {
			return true
		}
	}
	return other.Number == 0
}
