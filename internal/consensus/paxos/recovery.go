package paxos

import (
	"slices"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
)

// recovery is a core's way from an unproven disk to being sure.
type recovery struct {
	// incarnation is the number under which the core votes, or will. In recovery
	// it is 0 until enough cores have told the earlier ones.
	incarnation uint64
	// learnedBefore is the next index as of when the core had learned all decisions, and 0 until then.
	learnedBefore uint64
	// finishing says that all is learned and on its way to the disk.
	finishing bool
}

// Recovery says what a core that is not sure waits for.
type Recovery struct {
	// Answered are the other cores that have answered, and Recovered those of them
	// that are sure. Whole are those with whole disks, this core included.
	Answered, Recovered, Whole Set
	// Needed is how many sure ones it takes. All the Witnesses would do too, if there are any.
	Needed    int
	Witnesses Set
	// RecoveredSuffice says that the sure ones suffice, and Enough that all of them do, so that only catching up is left.
	RecoveredSuffice, Enough bool
}

// Recovery returns the state of this core's recovery.
func (n *Node) Recovery() Recovery { return n.judge(n.answered()) }

func (n *Node) judge(cores Set) Recovery {
	r := Recovery{
		Answered:  cores,
		Recovered: cores.Where(func(c record.Core) bool { return n.promises[c].Recovered }),
		Whole:     cores.Where(func(c record.Core) bool { return n.promises[c].Promise.Voter.Whole }),
	}
	if n.disk.whole {
		r.Whole |= Only(n.view.Self)
	}
	roles := n.members.counted
	r.Needed = roles.majority()
	r.RecoveredSuffice = (r.Recovered & roles.members()).Len() >= r.Needed
	if n.members.applied.Frozen && roles.covered.Has(n.view.Self) {
		r.Witnesses = roles.witnesses
		r.RecoveredSuffice = r.RecoveredSuffice || r.Witnesses&^r.Recovered == 0
	}
	r.Enough = r.RecoveredSuffice || cores == n.othersAsked() && (r.Whole&roles.members()).Len() >= roles.majority()
	return r
}

// doubt starts a recovery.
func (n *Node) doubt() {
	n.me.Recovered, n.me.Leading, n.me.Vote, n.log.voting = false, false, Prefix{}, Prefix{}
	n.recovery, n.promises = recovery{}, [record.MaxCores]*heldPromise{}
	n.store(record.Recovered(false), 0)
}

func (n *Node) mergeIncarnations(told record.Incarnations) {
	merged := n.me.Incarnations
	for c := range merged {
		merged[c] = max(merged[c], told[c])
	}
	if merged == n.me.Incarnations {
		return
	}
	if self := n.view.Self; merged[self] > n.me.Incarnations[self] && (n.me.Recovered || n.recovery.incarnation > 0) {
		n.doubt() // an unfinished recovery of an earlier run took a higher number
	}
	n.me.Incarnations = merged
	n.storeVoter()
}

// AwaitSnapshots has a recovery last until the core has the snapshots that its lost disk may have been
// counted for, as it must have the commands. Poll asks lacks, which must not block.
func (n *Node) AwaitSnapshots(lacks func(metadata.Snapshot) bool) { n.disk.lacks = lacks }

// owes leaves out the snapshots of later commands, or a core on a thin line might never be done.
func (n *Node) owes(s metadata.Snapshot) bool {
	return s.Index < n.recovery.learnedBefore && n.disk.lacks != nil && n.disk.lacks(s)
}

func (n *Node) recover() {
	if n.me.Recovered || n.recovery.finishing {
		return
	}
	if n.recovery.incarnation == 0 {
		if r := n.Recovery(); r.Enough {
			if !r.RecoveredSuffice && n.me.Incarnations[n.view.Self] > 0 {
				if !n.keepProven() {
					return
				}
				n.drawBranch()
			}
			n.me.Incarnations[n.view.Self] = max(n.me.Incarnations[n.view.Self], n.members.applied.Generation<<generationShift) + 1
			n.recovery.incarnation, n.gossip.due = n.me.Incarnations[n.view.Self], true
			n.storeVoter()
		}
		return
	}
	absorbed := n.absorbed(n.answered())
	if !n.judge(absorbed).Enough || n.me.Gapped() {
		return
	}
	if n.recovery.learnedBefore == 0 {
		n.recovery.learnedBefore = n.LastIndex() + 1
	}
	if slices.ContainsFunc(n.seq.MetaTable().State.Snapshots(), n.owes) || (!n.disk.whole && n.Filling()) {
		return
	}
	for _, a := range n.highestAccepts(absorbed) {
		if a.Ballot.Round > 0 {
			n.accept(n.note(a), a)
		}
	}
	assert.That(n.recovery.incarnation == n.me.Incarnations[n.view.Self], "a core recovers as its latest self")
	n.recovery.finishing, n.disk.whole = true, true
	n.storeVoter()
	n.store(record.Recovered(true), 0)
	finished := n.recovery
	n.afterSync(func() {
		if n.recovery == finished {
			n.me.Recovered, n.promises = true, [record.MaxCores]*heldPromise{}
			n.planAt, n.gossip.due, n.gossip.promiseDue = n.now, true, true
			n.view.BallotAt = n.view.Now
		}
	})
}
