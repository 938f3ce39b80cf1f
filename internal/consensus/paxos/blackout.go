package paxos

// When most cores have rebooted, their disks may be old copies, and the history that was
// lost with the originals may have decided any slot otherwise that the copies do not prove
// decided. So a new stream.Branch begins with the first such slot, and an index and an
// epoch name the same commands in every history. After a plain blackout the disks prove
// every slot that a reader can have seen, so its position stands.
//
// The leader must propose the accepted batches again, since a lost disk may have held the
// deciding vote. But it may change a value's branch if no core will ever apply the value as
// it was. For that, a core that awaits a branch stops learning the decisions of ballots below
// its promise, and its promise tells those that it knows. The leader needs that promise from all.
//
// A spare's promise stands in for that of a core which is lost. If the former machine has applied a value as it
// was, it is stopped as replaced; if its disk is given to the spare, checkBranch stops that.

import (
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// drawBranch is for a recovery, other than an epoch's first, with no majority of proven disks.
// Statuses spread the highest number, and no vote of this core reaches a leader without it.
// They also spread a new ballot, or the recovered cores would vote for the old one's proposals.
func (n *Node) drawBranch() {
	floor := max(n.me.Epoch.Number, n.seq.Last().Branch.Number, n.me.Branch)
	n.me.Branch = stream.DrawAbove(floor, n.draw())
	n.raiseBallot(record.Ballot{Round: n.me.Ballot.Round + 1, Core: n.view.Self, Run: n.me.Run})
}

// keepProven applies what all cores' promises prove decided, and reports whether that is on disk.
// It comes before drawBranch, whose ballot spoils the proof.
func (n *Node) keepProven() bool {
	if others := n.othersAsked(); n.absorbed(others) != others || n.me.Gapped() {
		return false
	}
	generation := n.members.applied.Generation
	n.learn(n.proven()...)
	if n.apply(); n.members.applied.Generation != generation {
		return false // What follows is judged by the new list.
	}
	if applied := n.me.Applied; n.disk.syncingTo < applied {
		n.disk.syncingTo = applied
		n.afterSync(func() { n.disk.syncedTo = applied })
	}
	return n.disk.syncedTo >= n.me.Applied
}

// proven returns the next slots, up to the last that is known to be decided, or that a majority has on disk under
// the highest ballot that any core has promised. Every later leader, in any history, has had to keep them.
func (n *Node) proven() []record.Accept {
	n.promises[n.view.Self] = n.ownPromise()
	defer func() { n.promises[n.view.Self] = nil }()
	last, holders := n.me.Applied, map[uint64]Set{}
	for c := range n.Asked().All() {
		l := n.promises[c].Promise
		for _, a := range l.Accepts {
			if a.Ballot == n.me.Ballot && (l.Unsynced == 0 || a.Slot < l.Unsynced) {
				holders[a.Slot] |= Only(c)
			}
			if a.Ballot == decided || n.members.counted.quorum(holders[a.Slot]) {
				last = max(last, a.Slot)
			}
		}
	}
	values := n.highestAccepts(n.Asked())[:last-n.me.Applied]
	for i := range values {
		if values[i].Ballot.Round == 0 {
			return values[:i]
		}
		if values[i].Ballot = decided; n.holdsChange(values[i].Value) {
			return values[:i+1]
		}
	}
	return values
}

func (n *Node) mergeBranch(told uint64) {
	if told > n.me.Branch {
		n.me.Branch = told
		n.storeVoter()
	}
}

// newBranch returns the number that a leader's own values carry, until a block has it.
func (n *Node) newBranch() uint64 {
	if n.awaitsBranch() {
		return n.me.Branch
	}
	return 0
}

func (n *Node) awaitsBranch() bool { return n.me.Branch > n.seq.Last().Branch.Number }

// AfterBlackout reports whether the cores have yet to begin the branch that a blackout
// calls for. Until then a new leader may need to hear from them all.
func (n *Node) AfterBlackout() bool { return n.awaitsBranch() }

// moveToBranch gives the awaited branch to the accepts that a new leader is about to
// propose again, unless they are decided. It returns false if it lacks a promise for that.
func (n *Node) moveToBranch(accepts []record.Accept) bool {
	if !n.awaitsBranch() {
		return true
	}
	answered, last := n.answered(), n.me.Applied
	for c := range answered.All() {
		last = max(last, n.promises[c].lastDecided())
	}
	open := accepts[min(last-n.me.Applied, uint64(len(accepts))):]
	if !slices.ContainsFunc(open, func(a record.Accept) bool { return a.Value.Branch < n.me.Branch }) {
		return true
	}
	if answered != n.Asked() {
		return false
	}
	for i := range open {
		open[i].Value.Branch = n.me.Branch
	}
	return true
}

// orphaned reports whether the ballot may be one from before the awaited branch, whose proposals have yet to move.
func (n *Node) orphaned() bool {
	return n.awaitsBranch() && n.view.Peers[n.me.Ballot.Core].Run != n.me.Ballot.Run
}

// lastDecided returns the highest slot that the sender knew to be decided.
func (l *heldPromise) lastDecided() uint64 {
	last := max(l.floor(), l.Chosen.To)
	for _, a := range l.Promise.Accepts {
		if a.Ballot == decided {
			last = max(last, a.Slot)
		}
	}
	return last
}
