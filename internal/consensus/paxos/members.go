package paxos

// The list of cores is a fact in the log, and each change begins a generation of it. A quorum is a
// majority of the members that includes a witness. As a rule all members are witnesses. While a core
// is set aside, neither it nor the covered cores are. Those are at most a majority together, so that
// strikes out one quorum at most, and never lowers the disks that a commit needs.
//
// An operator only asks: for a new learner, another address, or that a core leave. The leader changes
// the roles, and one core's membership at most in a generation. So the quorums of adjacent generations meet.
//
// # Why it is safe
//
// A change ends its block, and the next generation begins with the next slot. A core votes for
// no slot after a change until it has applied that, and its vote names its generation. It counts
// votes, promises and promises only by the generation that it has applied.
//
// Votes. A quorum for a slot thus voted for all slots since the generation began, and is of the
// generation that the slot belongs to.
//
// Leading. A leader stays across changes, though it was elected by a quorum P of one generation g.
// No lower ballot gets a quorum in g+1: that would meet P in a core which had applied the change
// before it promised, and the leader, which applies what P has, would not have been in g. Nor
// does it in a later one: a quorum meets the one that decided its generation's change, whose
// cores had promised that ballot, so the deciding ballots never fall from one generation to the next.
//
// Lost disks. A core recovers within one generation g, from promises that show no later one. If they
// meet every quorum of g-1, g and g+1 in another core, doc.go's argument holds for those. The
// earlier ones bind it no more: it has applied their slots, and the deciding ballots keep
// their promises. And no earlier run was in g+2, or the promises would meet the quorum that
// decided that, and show g+1. For the same reasons the promises tell every incarnation taken in
// the three generations, and one taken before those is lower, since the generation is its high part.
//
// A majority of the members meets all those quorums. So do the witnesses, all together, if the list is
// Frozen, which says that the three generations have the same roles. A covered core may recover from either.
// Any two such sets meet, since the witnesses and a majority outnumber its fellow members. Without the
// freeze it would not do. In g-1 the quorum that is struck out may have elected a leader, and in g+1 have
// committed, unknown to every witness. So a core is set aside in two steps, and comes back in two.
//
// No rule could spare that quorum. If it could commit while the witnesses are cut off, and the covered
// cores' disks then came back old, the witnesses would see nothing but a power cut.
//
// Places are used again. A status counts only with the ticket of the seat's holder, and two
// holders of a seat are at least two generations apart.
//
// # Why it goes on
//
// A core talks to those in the latest list that it has heard of, however far behind its log is.
// With a log that is two generations behind that list it counts nothing, and only catches up. It can:
// a quorum has stored the first of those changes. A leaving core is a learner before it is
// gone, so it is still heard by those that have yet to decide that it no longer votes.

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/consensus/record"
)

// generationShift puts the generation above the count of recoveries in an incarnation.
const generationShift = 24

// MinWitnesses is the fewest beside a core that is set aside, so that no single death stops a majority.
const MinWitnesses = 2

// roles is who counts in one generation.
type roles struct {
	witnesses, covered, aside, learners Set
}

func rolesOf(c *metadata.Cores) roles {
	with := func(role metadata.Role) Set {
		return allPlaces.Where(func(p record.Core) bool { return c.Seats[p].Role == role })
	}
	return roles{witnesses: with(metadata.Voter), covered: with(metadata.Covered), aside: with(metadata.Aside), learners: with(metadata.Learner)}
}

// assign gives some cores a role.
func assign(list metadata.Cores, cores Set, role metadata.Role) metadata.Cores {
	for c := range cores.All() {
		list.Seats[c].Role = role
	}
	return list
}

func (r roles) members() Set { return r.witnesses | r.covered | r.aside }

func (r roles) majority() int { return quorum.Majority(r.members().Len()) }

// quorum reports whether some cores include one.
func (r roles) quorum(cores Set) bool {
	return (cores&r.members()).Len() >= r.majority() && cores&r.witnesses != 0
}

// membership is what a core knows of the list of cores.
type membership struct {
	founders metadata.Cores
	// applied is the list as of the last block, and known the latest that was heard of, in the history knownIn.
	applied, known metadata.Cores
	knownIn        record.HistoryID
	// counted is the roles of applied, or nobody while known is two generations ahead.
	counted roles
	// judged is the count of metadata changes by which applied is current.
	judged uint64
	// toldAt is when known was last sent.
	toldAt time.Duration

	// proposer has the leader's step, while stepping is set. steps counts those.
	proposer metadata.Proposer
	stepping bool
	steps    uint64
}

// Cores returns the latest list of cores that this one has heard of. It is valid until the next call.
func (n *Node) Cores() *metadata.Cores { return &n.members.known }

// ListedIn returns the number of the epoch that the list belongs to, or 0 if that is not known.
func (n *Node) ListedIn() uint64 { return cmp.Or(n.me.Epoch.Number, n.members.knownIn.Epoch) }

// Seated reports whether this core is in that list. If not, it only tells that list.
func (n *Node) Seated() bool { return n.members.known.Holds(n.view.Self, n.me.Ticket) }

// followList runs after each block, and takes the log's list into force.
func (n *Node) followList() {
	m, metaTable := &n.members, n.seq.MetaTable()
	if metaTable.Count == m.judged {
		return
	}
	if m.judged = metaTable.Count; metaTable.State.Cores.Generation != m.applied.Generation {
		n.enterGeneration()
	}
}

func (n *Node) enterGeneration() {
	m := &n.members
	m.applied, n.lead.heldUp = n.asFound(n.seq.MetaTable().State.Cores.InForce(m.founders)), n.me.Proposed
	if !n.me.Recovered && !n.recovery.finishing {
		n.recovery = recovery{}
	}
	if m.applied.Generation >= m.known.Generation {
		n.know(m.applied)
	}
	n.recount()
}

func (n *Node) recount() {
	m := &n.members
	if m.counted = rolesOf(&m.applied); m.known.Generation > m.applied.Generation+1 {
		m.counted = roles{}
	}
}

// know has the core talk to those of a list, and forget what earlier holders of their seats have said.
func (n *Node) know(list metadata.Cores) {
	m := &n.members
	if list == m.known {
		return
	}
	if m.known != (metadata.Cores{}) {
		n.planAt, n.gossip.due = n.now, true
	}
	for p := range (allPlaces &^ Only(n.view.Self)).All() {
		if was := m.known.Seats[p]; was.Role != "" && !list.Holds(p, was.Ticket) {
			n.view.Peers[p], n.gossip.links[p], n.origins[p], n.promises[p], n.me.Have[p] = Peer{}, link{}, origin{}, nil, 0
			n.founding.heard &^= Only(p)
		}
	}
	if leavers(&list)&^leavers(&m.known) != 0 {
		n.stock.removals++
	}
	r := rolesOf(&list)
	m.known, m.toldAt, n.me.Generation = list, n.now-maxPlanEvery, list.Generation
	n.view.All, n.view.Learners, n.view.Aside, n.view.Covered = r.members()|r.learners, r.learners, r.aside, r.covered
	n.recount()
	if !n.Seated() {
		n.me.Leading = false
	}
}

// holdsUp reports whether this core leads, and has yet to decide what its election or the last change made wait.
// A removal has no hurry, so its next step waits for that. Otherwise their pauses would add up to one.
func (n *Node) holdsUp() bool {
	return n.me.Leading && (n.me.Applied < n.lead.heldUp || n.members.applied.Generation < n.members.known.Generation)
}

// leaveIfRemoved has a core hand over its leadership and its clients once it no longer votes.
func (n *Node) leaveIfRemoved() {
	if own := &n.members.known.Seats[n.view.Self]; own.Leaving && own.Role == metadata.Learner && !n.view.Leaving && !n.holdsUp() {
		n.Leave()
	}
}

// receiveSeating takes a later list of this core's own history. A log without one takes that of the latest
// history, and a draft's only while it has heard of none that is founded.
func (n *Node) receiveSeating(s Seating) {
	m := &n.members
	later, own, theirs := s.Cores.Generation > m.known.Generation, n.founding.bootstrap, s.Bootstrap.ID()
	switch {
	case n.founded():
		later = later && theirs.Epoch == own.Epoch.Number && !n.undone(s.Last) &&
			s.Last.Branch.Number >= n.seq.Last().Branch.Number // see View.furthestTold
	case own.Stage != record.Blank:
		later = later && s.Bootstrap.Stage == record.Founded && own.SameLog(s.Bootstrap, n.view.Self)
	case n.founding.latest.ID().After(theirs):
		later = false
	case (theirs.Epoch == 0) != (m.knownIn.Epoch == 0):
		later = theirs.Epoch != 0
	case theirs != m.knownIn:
		later = theirs.After(m.knownIn)
	}
	if later {
		m.knownIn = theirs
		n.know(s.Cores)
	}
}

// tellSeating sends the list to those that may lack it. A removed core may be the only one to
// know that it is, and after a blackout the others would wait for it. The founders' list is news
// only to an empty log that was told the list of an undone history, and so may not hear this core.
func (n *Node) tellSeating() {
	m := &n.members
	if n.now-m.toldAt < maxPlanEvery || m.known.Generation == 0 && !n.founded() {
		return
	}
	behind := n.view.Others().Where(func(c record.Core) bool { return !n.Seated() || n.view.Peers[c].Generation < m.known.Generation })
	if to := behind | n.me.Opinion.Gone | n.inStage(record.Blank); to != 0 {
		n.send(to, n.seating())
	}
	m.toldAt = n.now
}

// holdsChange reports whether a value, may change the list.
func (n *Node) holdsChange(v record.Value) bool {
	for _, id := range v.Batches {
		if b := n.pool.batches[id]; b == nil || b.reseats {
			return true
		}
	}
	return false
}

// live returns the sure cores with which this one can exchange messages.
func (n *Node) live() Set { return n.view.inTouch(n.view.All) }

// level returns those of them that can take over from a member that leaves: they could vote for the next
// slot without catching up, and have every snapshot, which may else be on the leaving one alone.
func (n *Node) level() Set {
	return n.view.Ready(n.live()).Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		// A status is a link's delay old, and under load this core may have dropped more slots in that time.
		keepsUp := p.VotedIn == n.members.applied.Generation
		return (p.Applied >= n.me.Dropped || keepsUp) && !p.Disk.Fetching
	})
}

// reseat has the leader propose the next step towards the roles that are wanted.
func (n *Node) reseat() {
	m := &n.members
	if m.stepping {
		m.proposer.Settle(n.seq.MetaTable(), n.own.abandoned)
	}
	if !n.me.Leading && m.stepping {
		m.proposer, m.stepping = metadata.Proposer{}, false
	}
	// A plan that is due may be of the list before.
	if !m.stepping && n.me.Leading && n.planAt > n.now && m.known.Generation == m.applied.Generation && n.stepDue() {
		if next := n.nextStep(); next != m.applied {
			next.Generation++
			m.steps++
			m.stepping = m.proposer.Propose((uint64(n.me.Run)+2*m.steps)|1, metadata.Reseat{Cores: next}, func(error) { m.stepping = false }) == nil
		}
	}
	if m.proposer.Waiting() && !n.Transferring() {
		n.Submit(n.now, m.proposer.Take(n.seq.MetaTable()))
	}
}

// stepDue reports whether nextStep is worth asking now. It is not while all cores vote and should.
func (n *Node) stepDue() bool {
	seats := &n.members.applied.Seats
	if n.view.All.Where(func(c record.Core) bool { return seats[c].Leaving }) != 0 {
		return !n.holdsUp()
	}
	return n.view.Learners|n.view.Aside|n.plan.Benched != 0 || n.members.applied.Frozen
}

// nextStep returns the list with one change, or as it is. No step leaves the live cores without a quorum, nor takes
// that from the able ones. Where those have none, as when all disks are low, a new core may be the cure.
func (n *Node) nextStep() metadata.Cores {
	list := n.members.applied
	for c := range (n.view.Learners & n.view.Others()).All() {
		if list.Seats[c].Leaving {
			list.Seats[c] = metadata.Seat{}
			return list
		}
	}
	for _, next := range n.wantedLists() {
		ready, leaving := n.live(), rolesOf(&next).learners&^n.view.Learners
		if leaving != 0 {
			// A status from before its sender heard of the removal tells of no reread, and only a vote shows that its disk works.
			ready = n.level().Where(func(c record.Core) bool { return n.view.Peers[c].VotedIn >= list.Generation })
		}
		if next == list || !rolesOf(&next).quorum(ready) {
			continue
		}
		if !sameMembers(&next, &list) && !n.members.counted.quorum(n.view.Ready(n.live())) {
			continue // No core passes such a change, so commits would wait until a late one has caught up.
		}
		if able := n.view.Able(); n.view.Quorum(able) && !rolesOf(&next).quorum(able) {
			continue
		}
		if leaving != 0 && n.checkLastCopies(leaving.First(), ready&rolesOf(&next).members()) != nil {
			continue
		}
		if list.Frozen {
			list.Frozen = false
			return list
		}
		return next
	}
	list.Frozen = n.view.Aside != 0 && (list.Frozen || !n.removalAwaitsVotes())
	return list
}

// removalAwaitsVotes reports whether votes of this generation are on their way that may let a core leave.
// A freeze would begin another, and so void them.
func (n *Node) removalAwaitsVotes() bool {
	list := &n.members.applied
	return leavers(list) != 0 && n.view.Ready(n.live()).Where(func(c record.Core) bool {
		return n.view.Peers[c].VotedIn < list.Generation
	}) != 0
}

// wantedLists returns the changes of roles that are wanted, the most urgent first. Nobody
// stays aside through a change of the members, since that changes what a majority is.
func (n *Node) wantedLists() (wanted []metadata.Cores) {
	now := rolesOf(&n.members.applied)
	list := assign(n.members.applied, now.members(), metadata.Voter)
	for c := range n.view.All.All() {
		switch leaving, learner := list.Seats[c].Leaving, now.learners.Has(c); {
		case leaving && !learner:
			wanted = append(wanted, assign(list, Only(c), metadata.Learner))
		case !leaving && learner && n.live().Has(c) && !n.plan.Benched.Has(c):
			wanted = append(wanted, assign(list, Only(c), metadata.Voter))
		}
	}
	aside := n.plan.Benched & now.members()
	covered := n.plan.Covered & now.members() &^ aside
	witnesses := now.members() &^ aside &^ covered
	if aside != 0 && covered != 0 && (aside|covered).Len() <= now.majority() && witnesses.Len() >= MinWitnesses {
		list = assign(assign(list, aside, metadata.Aside), covered, metadata.Covered)
	}
	return append(wanted, list)
}
