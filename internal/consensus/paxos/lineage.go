package paxos

// Cores of one epoch can still hold two histories: after copies were put back, or a disk was given up, and
// that disk then returns. stream.Branch.Replaces tells the two apart, and the later branch is the cluster's.
// So whatever comes from a log that is replaced is of no use here, and a core whose own log is replaced stops.

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// last returns as much of the sender's last header as tells its history.
func (s *Status) last() stream.Header {
	return stream.Header{Number: s.LastBlock, FirstIndex: s.NextIndex, Branch: s.InBranch}
}

// replacement returns a branch, this core's or another's, that replaces blocks of a log which reaches a header.
func (n *Node) replacement(last stream.Header) (stream.Branch, bool) {
	for c := range n.view.Others().All() {
		if theirs := n.view.Peers[c].InBranch; theirs.Replaces(last) {
			return theirs, true
		}
	}
	own := n.seq.Last().Branch
	return own, own.Replaces(last)
}

// undone reports whether a header is of a history that the cluster has left. One that
// replaces this core's log is not called so, since that must stop the core.
func (n *Node) undone(h stream.Header) bool {
	_, replaced := n.replacement(h)
	return replaced && !h.Branch.Replaces(n.seq.Last())
}

// checkBranch returns an error if another core's branch has replaced blocks that this one has finished. A log
// cannot take a block back, and must not go on from it.
func (n *Node) checkBranch() error {
	if branch, replaced := n.replacement(n.seq.Last()); replaced {
		return errReplacedBy(branch)
	}
	for c := range n.forgetful().All() {
		// Each block takes a slot, so more blocks in no more slots are not a continuation.
		if p, last := &n.view.Peers[c], n.seq.Last(); p.LastBlock > last.Number && p.Applied <= last.LastSlot {
			return errReplacedBy(p.InBranch)
		}
	}
	return nil
}

// forgetful returns the cores that are too far on to tell whether they have replaced this log. While there
// are any, it goes on only with their blocks, since those show that, and slots do not.
func (n *Node) forgetful() Set {
	last := n.seq.Last()
	return n.view.Others().Where(func(c record.Core) bool {
		theirs := &n.view.Peers[c].InBranch
		return theirs.Number > last.Branch.Number && theirs.Forgets(last)
	})
}

// ErrDecidedAnew ends a core whose last blocks a later branch has replaced.
var ErrDecidedAnew = errors.New("the cores decided the last blocks of this log anew")

func errReplacedBy(branch stream.Branch) error {
	return fmt.Errorf("%w, in epoch %d or before, while its disk was away; "+
		"empty its data folder, and it refills from the others", ErrDecidedAnew, branch.Number)
}

// Confirmed reports whether the others bear out that this core's history is the cluster's: a majority shares
// it, or all others do that have any. No restore or rollback can have passed all of those by. Where they do not
// recall enough to tell, this core must first have gone on with their blocks.
func (n *Node) Confirmed() bool {
	alike := n.alike()
	return n.founded() && n.checkBranch() == nil && !n.AwaitsFounders() && n.forgetful() == 0 &&
		(n.view.majorityIn(alike|Only(n.view.Self)) || n.view.Others()&^alike&^n.inStage(record.Blank) == 0)
}

// alike returns the other cores that were heard with this one's history.
func (n *Node) alike() Set {
	return n.view.Others().Where(func(c record.Core) bool { return n.view.Peers[c].Run != 0 && n.view.Peers[c].Epoch == n.me.Epoch })
}
