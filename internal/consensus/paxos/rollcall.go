package paxos

// A status says what a log lacked when it was sent, and the log may have got that block a moment later. So a core that
// learns of a loss calls the roll, and takes another to lack a block only by a status that answers the call.
//
// It calls when its own holes grow, and when a checkpoint comes that it would leap to. No checkpoint is made before a
// quorum has stored its block, so whoever lacks an earlier one even then has lost it, or was not needed.
//
// A read that failed proves nothing about the bytes. So a core answers no call while it doubts one of its holes.

import (
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

type rollCall struct {
	// count is of the calls of this run.
	count uint64
	// leapFrom is the latest block in whose place a checkpoint has come.
	leapFrom uint64
}

// present returns the cores whose status answers this core's call. That is all of them while it has none.
func (v *View) present() Set {
	call := v.Me().Call
	return v.All.Where(func(c record.Core) bool { return call == 0 || v.Peers[c].Answers[v.Self] == call }) | Only(v.Self)
}

func (n *Node) callRoll() {
	n.filling.roll.count++
	n.me.Call = max(uint64(n.me.Run)+n.filling.roll.count, 1)
	n.gossip.due = true
}

// answerCall takes a core's latest status.
func (n *Node) answerCall(s *Status) {
	if n.me.Answers[s.From] != s.Call {
		n.me.Answers[s.From] = s.Call
		n.gossip.due = true
	}
}

// setHoles takes those that the log has now.
func (n *Node) setHoles(holes record.Holes) {
	f := &n.filling
	grown := slices.ContainsFunc(holes, func(hole record.Hole) bool {
		known, ok := f.holes.At(hole.First)
		return !ok || known.Next < hole.Next
	})
	f.holes, n.me.Holes = holes, holes
	switch {
	case grown:
		n.callRoll()
	case n.me.Call != 0 && len(holes) == 0 && f.roll.leapFrom <= n.seq.Last().Number:
		n.me.Call = 0
	}
}

// confirmLeap takes note that a checkpoint has come in place of the next block, and reports whether to leap to it.
// The first time it never is, since the statuses that led to it are older than the checkpoint.
func (n *Node) confirmLeap() bool {
	lost := n.seq.Last().Number + 1
	if n.filling.roll.leapFrom != lost {
		n.filling.roll.leapFrom = lost
		n.callRoll()
	}
	return n.mustLeap()
}

// learnFrom takes this core's accepts as decided, if they lead to a checkpoint's trail, and reports whether that is news.
// It can then cut the blocks that it would leap over. Formats 1 to 4 made checkpoints before a quorum had those.
func (n *Node) learnFrom(checkpoint stream.Header) (news bool) {
	branch, trail := n.seq.Last().Branch, n.seq.LeaseClock().Trail
	var values []record.Accept
	for at := n.me.Applied + 1; at <= checkpoint.LastSlot; at++ {
		s := n.log.slots[at]
		if s == nil || s.accepted.Ballot.Round == 0 || s.accepted.Value.Branch > branch.Number { // A trail leaves out branches.
			return false
		}
		values = append(values, record.Accept{Slot: at, Ballot: decided, Value: s.accepted.Value})
		trail, news = s.accepted.Value.Trail(trail), news || !s.chosen
		if trail == 0 { // No later trail depends on this value.
			return false
		}
	}
	if trail != checkpoint.Lease.Trail || branch != checkpoint.Branch {
		return false
	}
	n.learn(values...)
	return news
}
