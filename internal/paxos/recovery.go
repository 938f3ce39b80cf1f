package paxos

import (
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// recovery is a core's way from an unproven disk to being sure.
type recovery struct {
	// incarnation is the number under which the core votes, or will. In recovery
	// it is 0 until enough cores have told the earlier ones.
	incarnation uint64
	// finishing says that all is learned and on its way to the disk.
	finishing bool
}

// Recovery says what a core that is not sure waits for.
type Recovery struct {
	// Answered are the other cores that have answered, and Sure those of them
	// that are sure. Whole are those with whole disks, this core included.
	Answered, Sure, Whole Set
	// Enough says that they suffice, so that only catching up is left.
	Enough bool
}

// Recovery returns the state of this core's recovery.
func (n *Node) Recovery() Recovery { return n.judge(n.answered()) }

func (n *Node) judge(cores Set) Recovery {
	r := Recovery{
		Answered: cores,
		Sure:     cores.Where(func(c record.Core) bool { return n.ledgers[c].Sure }),
		Whole:    cores.Where(func(c record.Core) bool { return n.ledgers[c].Ledger.Voter.Whole }),
	}
	if n.disk.whole {
		r.Whole |= Only(n.view.Self)
	}
	majority := n.view.Majority()
	r.Enough = r.Sure.Len() >= majority || cores == n.view.Others() && r.Whole.Len() >= majority
	return r
}

// doubt starts a recovery.
func (n *Node) doubt() {
	n.me.Sure, n.me.Leading, n.me.Vote, n.log.voting = false, false, Prefix{}, Prefix{}
	n.recovery, n.ledgers = recovery{}, [record.MaxCores]*heldLedger{}
	n.store(record.Sure(false), 0)
}

func (n *Node) mergeIncarnations(told record.Incarnations) {
	merged := n.me.Incarnations
	for c := range merged {
		merged[c] = max(merged[c], told[c])
	}
	if merged == n.me.Incarnations {
		return
	}
	if self := n.view.Self; merged[self] > n.me.Incarnations[self] && (n.me.Sure || n.recovery.incarnation > 0) {
		n.doubt() // an unfinished recovery of an earlier run took a higher number
	}
	n.me.Incarnations = merged
	n.storeVoter()
}

// drawBranch is for a recovery, other than an epoch's first, with no majority of proven disks.
// They may all be old copies, so the commands that follow begin a new stream.Branch. Statuses
// spread the highest number, and no vote of this core reaches a leader without it.
func (n *Node) drawBranch() {
	floor := max(n.me.Epoch.Number, n.seq.Last().Branch.Number, n.me.Branch)
	n.me.Branch = stream.DrawAbove(floor, n.founding.draw)
}

func (n *Node) mergeBranch(told uint64) {
	if told > n.me.Branch {
		n.me.Branch = told
		n.storeVoter()
	}
}

// newBranch returns the number that a leader's own values carry, until a block has it.
func (n *Node) newBranch() uint64 {
	if n.me.Branch > n.seq.Last().Branch.Number {
		return n.me.Branch
	}
	return 0
}

func (n *Node) recover() {
	if n.me.Sure || n.recovery.finishing {
		return
	}
	if n.recovery.incarnation == 0 {
		if r := n.Recovery(); r.Enough {
			if r.Sure.Len() < n.view.Majority() && n.me.Incarnations[n.view.Self] > 0 {
				n.drawBranch()
			}
			n.me.Incarnations[n.view.Self]++
			n.recovery.incarnation, n.gossip.due = n.me.Incarnations[n.view.Self], true
			n.storeVoter()
		}
		return
	}
	absorbed := n.absorbed(n.answered())
	if !n.judge(absorbed).Enough {
		return
	}
	for _, a := range n.highestAccepts(absorbed) {
		if a.Ballot.Round > 0 {
			n.accept(n.note(a), a)
		}
	}
	n.recovery.finishing, n.disk.whole = true, true
	n.storeVoter()
	n.store(record.Sure(true), 0)
	finished := n.recovery
	n.afterSync(func() {
		if n.recovery == finished {
			n.me.Sure, n.ledgers = true, [record.MaxCores]*heldLedger{}
			n.planAt, n.gossip.due, n.gossip.ledgerDue = n.now, true, true
			n.view.BallotAt = n.view.Now
		}
	})
}
