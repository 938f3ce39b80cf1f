package paxos

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// Policy makes every choice that agreement leaves open. Any answer is safe and
// keeps memory bounded; a poor one only costs time. It must not change a View.
type Policy interface {
	// Observe takes one measurement.
	Observe(v *View, s Sample)
	// Plan is asked about twice a beat, and when a ballot or a complaint changes.
	Plan(v *View) Plan
	// Pull says which of the holders to ask for something that is missing, and
	// how long after it was missed, or last asked for, to do so.
	Pull(v *View, lack Lack) (from record.Core, wait time.Duration)
	// Readings explains the tuned values.
	Readings() []estimate.Reading
}

// Lack describes something that is missing.
type Lack struct {
	// Holders have it, and are in reach. There is at least one.
	Holders Set
	// Pusher is the core that made it, if it is a batch that may be on its way.
	Pusher Set
	// Stray says that it is a batch whose maker has restarted or left, so that no push is to be expected.
	Stray bool
	// Tries counts the requests so far, which went to Asked.
	Tries int
	Asked Set
	// Busy is for how long after the last request its core went on answering
	// earlier ones.
	Busy time.Duration
	// Age is how long ago it was first missed.
	Age time.Duration
}

// View is what a core knows of the cluster.
type View struct {
	// Now, and every time in a View, is on a clock that stands still while this
	// core is stalled.
	Now  time.Duration
	Self record.Core
	// All are the cores of the latest list, in any places. Learners do not count. Aside and Covered
	// make no quorum among themselves.
	All, Learners, Aside, Covered Set
	// Peers holds each core's latest status, this one's too.
	Peers [record.MaxCores]Peer
	// BallotAt is when the ballot last rose.
	BallotAt time.Duration
	// BlockedFor is how long nothing has been decided while this core had work
	// for the leader, or lacked what it needs to vote. A wait for disks is not
	// counted, since another leader would not end it.
	BlockedFor time.Duration
	// Lag is how long ago another core had applied what this one has yet to.
	Lag time.Duration
	// Reachable are the cores that this one can fetch from.
	Reachable Set
	// Backlog is the unsynced data as a share of the most that may be unsynced.
	Backlog float64
	// HistoryBytes counts what has been sent under Plan.HistoryRate.
	HistoryBytes uint64
	// Saving is what compression takes off the latest batches.
	Saving Saving
	// Leaving says that the process is about to exit.
	Leaving bool
	Fleet   Fleet
}

// Fleet is what the receivers that are a core's neighbors say of themselves, which is zero without any, and OwnDelay.
type Fleet struct {
	// Uplink is a typical one's, in bytes a second.
	Uplink int
	// HostDelay is how long the slower ones wait for a processor.
	HostDelay time.Duration
	// Spacing is the time between blocks that those with the most children need.
	Spacing time.Duration
	// OwnDelay is how long the core itself waits for a processor.
	OwnDelay time.Duration
}

// Peer is what is known of one core.
type Peer struct {
	// Status has no Run until the core has been heard from.
	Status
	// HeardAt is when a new status last came, and DirectAt when one last came
	// on the direct link.
	HeardAt, DirectAt time.Duration
}

// Me returns this core's own status.
func (v *View) Me() *Status { return &v.Peers[v.Self].Status }

// Others returns all cores but this one.
func (v *View) Others() Set { return v.All &^ Only(v.Self) }

// Majority returns the size of a majority.
func (v *View) Majority() int { return quorum.Majority((v.All &^ v.Learners).Len()) }

func (v *View) majorityIn(cores Set) bool { return (cores &^ v.Learners).Len() >= v.Majority() }

// Leader returns the owner of the highest ballot, and whether it has won it.
func (v *View) Leader() (owner record.Core, won bool) {
	ballot := v.Me().Ballot
	return ballot.Core, v.Peers[ballot.Core].Leading && v.Peers[ballot.Core].Ballot == ballot
}

// Deciding reports whether the current ballot is won, and has a majority that is
// level with its owner.
func (v *View) Deciding() bool {
	owner, won := v.Leader()
	chosen := v.Me().Chosen
	return won && chosen.Ballot == v.Me().Ballot && chosen.To >= v.Peers[owner].Applied
}

// Counted returns the cores whose votes count.
func (v *View) Counted() Set { return v.All &^ v.Learners }

// Witnesses returns those of them of which every quorum has one.
func (v *View) Witnesses() Set { return v.Counted() &^ v.Aside &^ v.Covered }

// Quorum reports whether some cores include one.
func (v *View) Quorum(cores Set) bool {
	return roles{witnesses: v.Witnesses(), covered: v.Covered, aside: v.Aside}.quorum(cores)
}

// SampleKind says what was measured.
type SampleKind uint8

// The kinds of Sample.
const (
	// Gap is the time between two statuses on the direct link from Peer.
	Gap SampleKind = iota
	// Pause is the time between two statuses in a row as Peer sent them, by its
	// own clock. No link has a part in it.
	Pause
	// RoundTrip is one round trip to Peer.
	RoundTrip
	// Commit is the time in which one of this core's batches, of Bytes, was applied.
	Commit
	// Trail is the time for which a batch of Bytes, pushed by Peer, was known and missing.
	Trail
	// Transit is View.Now less Peer's clock, from the sending of a payload of Bytes to
	// its arrival. Only the differences between such samples mean anything.
	Transit
	// StatusTransit is the same for a status.
	StatusTransit
	// Sync is the time that a vote or a promise took to reach the disk.
	Sync
	// Wake is how long after Effects.WakeAt the next Poll came, if none came before.
	Wake
)

// Sample is one measurement.
type Sample struct {
	Kind  SampleKind
	Peer  record.Core
	Time  time.Duration
	Bytes int
	// FlightBytes is that of a Block or a BlockPiece in Transit. Batch says that it is a Batch, which moves no cursor.
	FlightBytes int
	Batch       bool
	// Later says that it is a BlockPiece but the first, and InTurn that it is one of the next block to install.
	Later, InTurn bool
	// Trip is the round trip that a status in StatusTransit has ended, or 0.
	Trip time.Duration
}

// Opinion is the part of a Plan that the other cores are told.
type Opinion struct {
	// Deaf are the cores not heard on the direct link; others pass their
	// statuses on. Gone are those not heard at all.
	Deaf, Gone Set
	// Successor is the core that should lead next.
	Successor record.Core
	// Complains says that the current ballot should end.
	Complains bool
	// Fit says that this core could lead well.
	Fit bool
	// Late says that this core wants no batches pushed to it, unless it is Ahead: it then votes past a gap.
	Late, Ahead bool
	// Overflow says that a link into this core has just been so full that it dropped a status.
	Overflow bool
	// Parent is the core from which it takes finished blocks, or is empty.
	Parent Set
	// RoundTrip has the round trips to the other cores.
	RoundTrip [record.MaxCores]time.Duration
	// Price has, for the link from each core, the queue that a sender should reckon with.
	Price [record.MaxCores]time.Duration
	// Delay has the queue that the latest batches from each core met, or 0 if none came.
	Delay [record.MaxCores]time.Duration
	// Rest is how much longer than usual this core may take to send its next status.
	Rest time.Duration
	// The cores in Seldom get one status in SeldomEvery, in place of all those. That is MaxSeldomEvery at most.
	Seldom      Set
	SeldomEvery time.Duration
	// RoundEvery is the time between its rounds of proposals, should it lead.
	RoundEvery time.Duration
	// Lateness has, on a leader, how much longer than its quickest status each core's batches
	// take, or 0 if none came.
	Lateness [record.MaxCores]time.Duration
}

// Reason is why a ballot should end, as a clause. The empty one is none.
type Reason string

// Plan is a policy's standing answers.
type Plan struct {
	Opinion Opinion
	// Nominate raises the ballot, for Opinion.Successor. Reason says why, for the log.
	Nominate bool
	Reason   Reason
	// A leader keeps the learners in Benched as they are. It sets the members in it aside, if
	// there are others in Covered, and all those together are at most a majority and leave MinWitnesses.
	Benched, Covered Set
	// Pass has the core vote past the slots that it lacks and the leader has applied.
	Pass bool
	// Expires, if it is ahead of View.Now, is when the next plan is wanted at the latest.
	Expires time.Duration
	// Beat is the longest time between two statuses.
	Beat time.Duration

	// A core closes a batch once in BatchEvery, counted from BatchPhase, unless it is
	// full. It keeps no more than OpenBytes of its batches unapplied.
	BatchEvery, BatchPhase time.Duration
	OpenBytes              int
	// Tree is the way of its batches.
	Tree Tree
	// WantBytes is how much of the batches that it lacks it asks for at a time, or 0 for the most.
	WantBytes int
	// WindowBytes is how much Opinion.Parent may have on its way here, and FeedRate how
	// many bytes it may send in a second, or 0 for no limit.
	WindowBytes int
	FeedRate    uint64
	// HistoryRate is the bytes a second for cores and receivers that are behind, or 0 for no limit.
	HistoryRate float64

	// The leader proposes once in ProposeEvery, counted from 0 on the clock of its statuses,
	// and keeps no more than FlightBytes undecided.
	ProposeEvery time.Duration
	FlightBytes  int
	// It ends a block with the round of proposals in which that comes to hold
	// SealBytes, or which is about SealEvery after the last block.
	SealEvery time.Duration
	SealBytes int
	// Grain is how finely its blocks are cut.
	Grain stream.Grain
}

// silentAfter is how long a core is waited for that may have what the others lack.
const silentAfter = 5 * stream.DeliveryDeadline

// Awaited returns the other cores that have not long been silent.
// ok says that those are all, or that a sure majority shows that this core is not cut off.
func (v *View) Awaited() (awaited Set, ok bool) {
	awaited = v.Others().Where(func(p record.Core) bool { return v.Now-v.Peers[p].HeardAt < silentAfter })
	recovered := (awaited | Only(v.Self)).Where(func(p record.Core) bool { return v.Peers[p].Recovered })
	return awaited, awaited == v.Others() || v.majorityIn(recovered)
}
