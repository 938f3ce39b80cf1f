// Package trace names the steps on a command's way, for whoever wants to time them.
// Only the lab does.
package trace

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
)

// Kind is a step.
type Kind uint8

// The steps of agreement, and then those of gossip.
const (
	// HasBatch: the core made Batch, or got it.
	HasBatch Kind = iota
	// Proposed: the leader put Batch in Slot.
	Proposed
	// HasProposal: the core got the proposal for Slot.
	HasProposal
	// Accepted: it has the batches of Slot too, and begins to store them.
	Accepted
	// HasVote: it knows that the core From, which may be itself, has synced all up to Slot.
	HasVote
	// Applied: it has applied all up to Slot.
	Applied
	// Placed: Count commands of Batch are in Block, from Index on.
	Placed
	// Ended: the core has ended Block.
	Ended
	// Signed: it has signed Block, and hands it to gossip.
	Signed
	// HasPiece: the receiver has checked a Part of Block, which came from From.
	HasPiece
)

// Event is a step that has just been made. Its Kind says which fields count.
type Event struct {
	Kind         Kind
	Batch        record.BatchID
	Slot, Block  uint64
	Index, Count uint64
	Part         int
	From         string
	// Held is how long the sender had a piece before it sent it, and Check how long it took to verify.
	Held, Check time.Duration
}

// Func is told of events, on many goroutines. It must not block.
type Func func(Event)
