// Package record is the vocabulary between agreement and its log: what a core
// asks to have stored, and what it finds again after a restart.
package record

import (
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// Record is one thing to store. A crash keeps a prefix of the records appended.
type Record interface{ isRecord() }

// Batch is a run of entries that one core took from its clients. The log can
// refer to it by ID until a Release names it.
type Batch struct {
	ID      BatchID
	Entries []byte
	// Compressed is nil, or Entries as a shorter row of package compress. The batch then travels and is stored so.
	Compressed []byte
}

// Release says that no later record refers to these batches, unless they are
// appended anew. It never names a batch of an Accept that is still in force.
// It need not be durable.
type Release struct{ IDs []BatchID }

// Accept is a vote for a value, whose batches were appended before it. It
// replaces any earlier Accept of the slot, and is in force until a block or a
// Rebase covers the slot.
type Accept struct {
	Slot   uint64
	Ballot Ballot
	Value  Value
}

// Voter is the part of an acceptor's state that belongs to no slot. Each
// replaces the last.
type Voter struct {
	Promised     Ballot
	Incarnations Incarnations
	Spares       Spares
	// Whole is true for a founded log, and once a recovery has finished on it.
	// It is false for one that began empty or lost a damaged part.
	Whole bool
	// Branch is the highest number that the core knows to be drawn for a stream.Branch.
	Branch uint64
}

// Recovered says whether the core trusts its disk from here on. While it does, the
// log keeps the mark that lets a restart prove that the disk is unchanged.
type Recovered bool

// Extent is a slice of a batch's entries.
type Extent struct {
	Batch          BatchID
	Offset, Length int
}

// Block is the next block of the stream. Its body is Body, or, so that a
// command is written only once, the concatenation of Extents.
type Block struct {
	Header  stream.Header
	Extents []Extent
	Body    []byte
	// Runs are those of Body, as in stream.Block.
	Runs compress.Runs
}

// Checkpoint is the client table at the end of a block. A restart replays only the blocks
// after the latest one. It is stored apart from the records, and nothing waits for it.
type Checkpoint struct {
	Header stream.Header
	// Table returns the encoded table. It is slow, and safe on any goroutine.
	Table func() []byte
}

// Rebase continues after a peer's checkpoint, for a core that cannot get its next block. If that block is trimmed,
// which Gone tells, all blocks are dropped. If no core has it, the log leaps: it keeps them.
type Rebase struct {
	Header stream.Header
	Table  []byte
	// Oldest is the first block that the peer keeps, or zero if that follows Header.
	// What the log lacks from there to Header is a Hole.
	Oldest stream.Header
	// Keep says that the log has commands which no trim has deleted. It is then set aside, and not removed.
	Keep bool
}

// Gone returns the last block that is not kept.
func (r Rebase) Gone() uint64 {
	if r.Oldest.Number > 0 {
		return r.Oldest.Number - 1
	}
	return r.Header.Number
}

func (Batch) isRecord()     {}
func (Release) isRecord()   {}
func (Accept) isRecord()    {}
func (Voter) isRecord()     {}
func (Recovered) isRecord() {}
func (Block) isRecord()     {}
func (Rebase) isRecord()    {}

// State is what a log holds when it is opened, all of it synced.
type State struct {
	Voter Voter
	// Recovered is true if the log proved that it is the one last written.
	Recovered bool
	// Checkpoint and Table are the latest Checkpoint or Rebase; zero if none.
	Checkpoint stream.Header
	Table      []byte
	// Last is the header of the last block, or Checkpoint if none follows it.
	Last stream.Header
	// Accepts are those in force, by rising slot, and Batches are theirs. Every
	// other batch counts as released.
	Accepts []Accept
	Batches []Batch
	// Gap is the one in force, if any.
	Gap Gap
}
