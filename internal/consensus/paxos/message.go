package paxos

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// Message is what one core sends another. Nobody changes one after it is sent.
type Message interface {
	// Append appends the message's encoding, but for its Payload, which follows
	// it on the wire.
	Append(b []byte) []byte
}

// decided stands in place of the ballot for a value that is known to be decided.
var decided = record.Ballot{Round: math.MaxUint64}

// Prefix is all slots up to To, under one ballot.
type Prefix struct {
	Ballot record.Ballot
	To     uint64
}

// Status is what a core tells all others, at every beat and whenever it has
// voted, proposed or changed its mind.
type Status struct {
	From record.Core
	Run  record.Run
	// Ticket is that of the sender's seat, and Generation that of the latest list of cores that it knows.
	Ticket, Generation uint64
	// Seq numbers the statuses of a run.
	Seq uint64
	// Epoch is zero until the sender's is founded. Bootstrap record is present until then,
	// and while the sender knows a core whose epoch is not.
	Epoch     stream.Epoch
	Bootstrap *record.Bootstrap

	// SentAt is the sender's clock. Echo returns each core's latest SentAt,
	// plus the time that it was held, which gives that core the round trip. To a
	// core that the sender is deaf to, it gives only the age of this status.
	SentAt time.Duration
	Echo   [record.MaxCores]time.Duration
	// Clock is the sender's wall clock.
	Clock stream.Time

	// Recovered is false while the sender recovers.
	Recovered    bool
	Incarnations record.Incarnations
	// Spares has, in the sender's own place, that as which it runs.
	Spares record.Spares
	// Branch is as in record.Voter.
	Branch uint64
	// Ballot is the highest that the sender has seen. Leading says that it owns
	// it and has won it, and Proposed is then its last slot.
	Ballot   record.Ballot
	Leading  bool
	Proposed uint64
	// Vote is on the sender's disk. Chosen has a majority's votes.
	Vote, Chosen Prefix
	// VotedIn is the generation of the slots that the vote may decide. Without a gap, the sender had applied that.
	VotedIn uint64

	// Passed is the last slot that the sender has passed or parked, if it is after Applied: see gap.go.
	Passed uint64
	// AppliedIn is the generation of the slot after Applied, and Trail that of the values up to there. Only a leader tells them.
	AppliedIn, Trail uint64

	// Applied is the last slot applied. Those after Dropped are in memory, with
	// their batches; for the others the sender has only blocks.
	Applied, Dropped uint64
	LastBlock        uint64
	// UnsyncedBlocks of those are not in its log yet, so it cannot feed them.
	UnsyncedBlocks uint64
	// InBranch and NextIndex are those of LastBlock.
	InBranch  stream.Branch
	NextIndex uint64
	Disk      Disk
	// Hung says that no write has reached the disk for stream.DeliveryDeadline, though one waits.
	Hung bool
	// Holes are those in its log. If they are too many to tell, they are those within the blocks of HolesIn.
	Holes   record.Holes
	HolesIn record.Hole
	// Call is the sender's roll call, or 0, and Answers has the latest that it has heard of each core.
	Call    uint64
	Answers [record.MaxCores]uint64
	// Retention stays the same for a run.
	Retention metadata.Retention
	// LackedBefore and DeletedBefore are those of the sender's metadata.
	LackedBefore, DeletedBefore uint64

	// The sender's own batches up to Closed need no ordering. It holds all of
	// each core's later batches up to Have.
	Closed uint64
	Have   [record.MaxCores]uint64

	Opinion Opinion

	// Proposals are those made since the sender's last status.
	Proposals []record.Accept
	// Promise is present while a ballot's owner or a recovering core needs it.
	Promise *Promise

	// Listening says that the sender has just started, and may have yet to hear cores that run.
	Listening bool
	// Sightings are present while an election is in sight.
	Sightings []Sighting
}

// Sighting says that a core has known the values with a trail for some time.
type Sighting struct {
	Trail uint64
	Age   time.Duration
}

// Disk is what the caller knows of a core's disk.
type Disk struct {
	// Low says that too little space is left to take new commands.
	Low bool
	// Fetching says that it lacks a snapshot or a block that another core may have, and Stocked that it is no snapshot.
	Fetching, Stocked bool
	// Base is the last block that was trimmed away.
	Base uint64
	// Oldest is the first index in the log, or 0 while the core has yet to look.
	Oldest uint64
	// Aside has the commands of a log that was set aside for a checkpoint.
	Aside stream.Indexes
	// KeptTo is the last block of a log that is rewound, or 0. It serves none after Status.LastBlock until it is past it again.
	// Only the last release heeds it.
	KeptTo uint64
	// Faulty says that reads fail, so the blocks of its holes may be intact.
	Faulty bool
}

// Promise is a core's answer to a new ballot, or to a core that recovers.
type Promise struct {
	// Voter is on the sender's disk.
	Voter record.Voter
	// Heard holds the run of each core that the sender had heard from.
	Heard [record.MaxCores]record.Run
	// Trail is that of the applied values. The sender has known those, and Accepts, for Age.
	Trail uint64
	Age   time.Duration
	// Accepts are all that the sender has after Status.Applied.
	Accepts []record.Accept
	// Unsynced is the first slot whose accept is not yet on disk, or 0.
	Unsynced uint64
	// Gap ends at Status.Passed. Accepts leaves out its parked slots.
	Gap record.Gap
}

// Seating tells of a list of cores that was decided in the history with a bootstrap record. Last ends the sender's log.
type Seating struct {
	Bootstrap record.Bootstrap
	Cores     metadata.Cores
	Last      stream.Header
	// Ticket is that of the sender's seat. Quorate says that it is in touch with a quorum.
	Ticket  uint64
	Quorate bool
}

// Tree has, for each core, those to which it passes a batch on.
type Tree [record.MaxCores]Set

// Batch carries a batch, and what is left of its way. SentAt, here and in the other
// messages with a payload, is the sender's clock.
type Batch struct {
	record.Batch
	Tree   Tree
	SentAt time.Duration
}

// FetchBatches asks for batches.
type FetchBatches struct{ IDs []record.BatchID }

// FetchSlots asks for the values of the slots from From on.
type FetchSlots struct{ From uint64 }

// Slots answers FetchSlots with decisions and proposals.
type Slots struct{ Values []record.Accept }

// FetchBlocks opens a cursor on the receiver's log, or moves it. A Feed answers it.
type FetchBlocks struct {
	// Cursor names the cursor. One with another name takes its place.
	Cursor uint64
	// From is the first block that the sender lacks. It has EarlyBytes of later ones.
	From       uint64
	EarlyBytes int
	// WindowBytes is how much may be on its way. 0 closes the cursor.
	WindowBytes int
	// BytesPerSecond is the pace of the blocks, or 0 for none.
	BytesPerSecond uint64
	// Until is the first block that is not wanted, or 0 if the cursor is at the end of the sender's log.
	Until uint64
	// Leap says that no core has the block From, and that a later checkpoint will do.
	Leap bool
	// Pieces says that a block may come as BlockPieces. v0.5.0 neither says nor heeds that.
	Pieces bool
}

// Detour carries a fetch, an AskAccepted or an Accepted to a core that does not hear its sender.
type Detour struct {
	From, To record.Core
	// Passed are the cores that have had it.
	Passed  Set
	Request Message
}

// Block is a finished block, for a cursor.
type Block struct {
	stream.Block
	// Compressed is nil, or the shorter row that travels in place of the body.
	Compressed []byte
	// Epoch is the number of the history that it is from.
	Epoch  uint64
	SentAt time.Duration
	// FlightBytes were on their way once it had been sent.
	FlightBytes int
}

// BlockPiece is a piece of a finished block, for a cursor. SentAt and FlightBytes are as in Block.
type BlockPiece struct {
	Whole       Whole
	Offset      int
	SentAt      time.Duration
	FlightBytes int
	Piece       []byte
}

// Base is a piece of a checkpoint. The pieces, in order, precede the blocks
// when those that were asked for are trimmed, or leapt.
type Base struct {
	// Header and Oldest are those of the record.Rebase.
	Header, Oldest stream.Header
	// Branch is that of the first good block after the one that was asked for.
	Branch        stream.Branch
	Offset, Total int
	SentAt        time.Duration
	Piece         []byte
}

// Payload returns the bulk of a message, and whether it is of a kind that has
// one. Messages without one must never wait behind those with one.
func Payload(m Message) (payload []byte, bulk bool) {
	switch m := m.(type) {
	case Batch:
		return asSent(m.Entries, m.Compressed), true
	case Block:
		return asSent(m.Body, m.Compressed), true
	case BlockPiece:
		return m.Piece, true
	case Base:
		return m.Piece, true
	default:
		return nil, false
	}
}
