package paxos

// A core that commits wait for votes before it has caught up. It takes its leader's word that all slots up to one
// are decided, and passes them: they are its gap. It accepts the later slots as usual, and once those are decided it
// parks them, which moves them from memory to files. Meanwhile the cursor fetches the gap. See parking.go for how it closes.
//
//	Applied           Passed
//	   | gap | parked | accepted | ...        There may be several gaps, each with its parked slots.
//
// The invariant: a vote covers only slots that are on the core's disk, or were decided before. The core claims no
// block that it lacks, since Applied and LastBlock stay true, and its log gets no hole.
//
// # Why it is safe
//
// Copies. Nobody can have passed a slot when it is first decided, so a quorum then has its batches on disk. A parked
// slot stays there until a block holds it. No timeout drops one, nor does lack of room: the core stops voting instead.
//
// Promises. The proofs in doc.go, members.go and read.go use one fact about a core that has voted for a slot: its later
// promises and answers show the value, or oblige their reader to apply the slot. Passed does the second, as Applied
// does. It is on disk before the vote, it never falls, and absorbs and lastAccepted go by the higher of the two. So
// no leader proposes in a slot that one of its quorum has passed, and no core recovers before it has those commands.
// A core with a gap neither leads nor ends a recovery, and one that is not sure passes nothing.
//
// Roles. A vote names the generation of the slots that it may decide. With a gap that is not the one which the core has
// applied, but the one that the leader had applied at the gap's end. The vote stops at a change as any does, and goes on
// once a leader says that it has applied the change. So a quorum is still of the generation that its slot belongs
// to, and whoever counts it goes by that generation's roles. A core that was set aside votes in this way, also as a
// witness: a covered core that recovers from it must apply all that it has passed.
//
// Members. Every majority includes a core that has a given slot. A new list keeps that true only because the quorum that
// decides it has all earlier slots. So a core with a gap accepts no change of the members, passes none, and is not level.
//
// Branches. A gap lies within one branch: nothing is passed, accepted beyond it or parked while a branch is awaited. A
// leader renames no slot that a promise has passed, and needs all promises to rename any.

import (
	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// gap is what a core has passed and parked.
type gap struct {
	record.Gap
	// list is the one in force after Status.Passed, if told is set.
	list metadata.Cores
	told bool
	// recent says that this run has passed a slot.
	recent bool
	parking
}

// Gapped reports whether the sender's vote covers slots that it has yet to apply, and does not hold in memory.
func (s *Status) Gapped() bool { return s.Passed > s.Applied }

// floor returns the last slot that the sender knows to be decided, and leaves out of its promise's accepts.
func (s *Status) floor() uint64 { return max(s.Applied, s.Passed) }

// setGap takes one that is stored, or on its way to the log.
func (n *Node) setGap(g record.Gap) {
	n.gap.Gap, n.me.Passed = g, g.End().Slot
	n.gap.ripeTo, n.gap.ripeBytes = n.me.Passed, 0
}

// passGap moves the vote on to the slot that the leader has applied.
func (n *Node) passGap() {
	owner, won := n.view.Leader()
	leader, voted := &n.view.Peers[owner].Status, n.votedTo()
	if !won || leader.Applied < voted || !n.wantsToPass(leader, voted) || !n.mayPass(leader) {
		return
	}
	n.ripen()
	n.park()
	if leader.Applied > n.me.floor() {
		if !n.makeRoomToPass(leader.Applied) {
			return
		}
		end := record.Mark{Slot: leader.Applied, Trail: leader.Trail}
		n.setGap(n.gap.After(n.me.Applied).Passing(n.seq.Last().Branch.Number, end))
		n.store(n.gap.Gap, 0)
		n.gap.recent, n.planAt = true, n.now
	}
	n.gap.list, n.gap.told = n.members.known, leader.Applied == n.me.Passed
}

// wantsToPass reports whether the policy wants a vote that cannot go on otherwise.
func (n *Node) wantsToPass(leader *Status, voted uint64) bool {
	if n.me.Gapped() && !n.knowsListAfter(voted) {
		return n.plan.Pass || n.me.Opinion.Ahead
	}
	next := n.log.slots[voted+1]
	atHand := n.votable(next) && n.pool.holdsAll(next.proposal.Value)
	return n.plan.Pass && leader.Applied > voted && !atHand
}

// mayPass reports whether a leader's word can end a gap. Cores of format 6 would not heed Status.Passed.
func (n *Node) mayPass(leader *Status) bool {
	last, m := n.seq.Last(), &n.members
	sameBranch := leader.InBranch == last.Branch && !n.awaitsBranch()
	sameCores := leader.AppliedIn == m.known.Generation && sameMembers(&m.applied, &m.known)
	return last.Format >= stream.Format7 && leader.Trail != 0 && sameBranch && sameCores
}

// makeRoomToPass drops the proposals that a gap up to a slot would strand in memory. It reports whether a
// promise could still tell all that is left.
func (n *Node) makeRoomToPass(last uint64) bool {
	accepts := 0
	for at, s := range n.log.between(n.me.Applied+1, last) {
		if s.accepted.Ballot.Round > 0 {
			accepts++
		} else if at > n.me.Applied+maxAheadSlots {
			delete(n.log.slots, at)
		}
	}
	return accepts <= maxAheadSlots && len(n.gap.After(n.me.Applied).Stretches) < record.MaxStretches
}

// knowsListAfter reports whether gap.list is that of the slot after the last that has a vote.
func (n *Node) knowsListAfter(voted uint64) bool {
	return n.gap.told && (voted == n.me.Passed || !n.log.slots[voted].reseats)
}

// votePastGap is vote for a core with a gap.
func (n *Node) votePastGap() {
	if !n.gap.told || n.awaitsBranch() {
		return
	}
	to := n.votedTo()
	for !n.backlogged() && n.log.aheadBytes < maxAheadBytes && n.knowsListAfter(to) {
		s := n.log.slots[to+1]
		if !n.votable(s) || !n.pool.holdsAll(s.proposal.Value) || !n.fitsGap(s.proposal.Value) {
			break
		}
		n.accept(s, s.proposal)
		to++
	}
	assert.That(to >= n.me.Passed, "a vote past a gap covers the gap")
	n.castVote(to, n.gap.list.Generation)
	if n.ripen() {
		n.park()
	}
}

// fitsGap reports whether a value, whose batches are in the pool, leaves the branch and the members as they are.
func (n *Node) fitsGap(v record.Value) bool {
	for _, id := range v.Batches {
		if b := n.pool.batches[id]; b.reseats {
			next, ok := metadata.ReseatIn(b.Entries)
			if !ok || !sameMembers(&next.Cores, &n.gap.list) {
				return false
			}
		}
	}
	return v.Branch <= n.gap.Branch
}

// sameMembers reports whether a majority means the same in two lists.
func sameMembers(a, b *metadata.Cores) bool {
	members := rolesOf(a).members()
	replaced := members.Where(func(c record.Core) bool { return a.Seats[c].Ticket != b.Seats[c].Ticket })
	return members == rolesOf(b).members() && replaced == 0
}
