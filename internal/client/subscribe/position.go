package subscribe

import (
	"errors"

	"tidewater.example/tidewater/internal/stream"
)

// Position is where a subscriber stands. It identifies all commands before it.
type Position struct {
	// Index is the next index wanted, at least 1.
	Index uint64
	// Epoch is that of the commands before Index, or 0 if unknown.
	Epoch uint64
	// Proof is the ProofText of the block of the command before Index, or empty.
	Proof string
}

// Admits reports whether a subscriber at p may read on in a history, of which an epoch
// and a branch are known. It may not yet if they are older than its own, and never,
// which is an error, if it has read past the point where the two part. A position
// from before all that the branch recalls passes for now: the block at its index will tell.
func (p Position) Admits(epoch stream.Epoch, branch stream.Branch) (bool, error) {
	switch {
	case p.acceptsAny(epoch):
		return true, nil
	case p.Epoch > max(epoch.Number, branch.Number):
		return false, nil
	case p.predates(epoch, branch):
		return true, nil
	}
	err := p.Prove(epoch, branch)
	return err == nil, err
}

// Prove returns an *EpochError unless an epoch and a branch show that their history has
// all commands before p. If they do not recall where the two part, it says to undo all.
func (p Position) Prove(epoch stream.Epoch, branch stream.Branch) error {
	// shares reports whether the commands before an index are those of the subscriber's epoch.
	shares := func(index uint64) bool {
		before, threshold := branch.Before(index), branch.Threshold(index)
		for number := range epoch.Sharing(index) {
			if p.Epoch == max(number, before) || p.Epoch == threshold && threshold > number {
				return true
			}
		}
		return false
	}
	if p.acceptsAny(epoch) || p.Index <= 1 || shares(p.Index) {
		return nil
	}
	undo := &doubt{EpochError{Was: p.Epoch, Epoch: max(epoch.Number, branch.Number), FirstIndex: 1}, lineage{epoch, branch}}
	consider := func(index uint64) {
		if index < p.Index && index >= undo.FirstIndex && shares(index) {
			undo.FirstIndex = index
		}
	}
	for f := range epoch.Forks {
		consider(f.FirstIndex)
	}
	for f := range branch.Forks {
		consider(f.FirstIndex)
	}
	return undo
}

// doubt is an *EpochError that rests on epochs alone, so a proof may yet overrule it.
type doubt struct {
	EpochError
	lineage
}

func (d *doubt) Unwrap() error { return &d.EpochError }

// told returns an error as a subscriber gets it, with no doubt left.
func told(err error) error {
	if d, is := errors.AsType[*doubt](err); is {
		return &d.EpochError
	}
	return err
}

// acceptsAny is also for a chunk's number, which is no place in a history: readChunk checks the chunk's epoch.
func (p Position) acceptsAny(epoch stream.Epoch) bool {
	return p.Epoch == 0 || stream.IsChunk(p.Index) || p.Epoch == stream.FirstEpoch && epoch.Parent == 0 && epoch.Number != stream.FirstEpoch
}

// predates reports whether p may lie in a branch of the history that is too old to be recalled.
func (p Position) predates(epoch stream.Epoch, branch stream.Branch) bool {
	var oldest stream.Fork
	for f := range branch.Forks {
		oldest = f
	}
	first := epoch.Number
	for number := range epoch.Sharing(p.Index) {
		first = min(first, number)
	}
	return p.Epoch >= first && p.Index < oldest.FirstIndex && p.Epoch < oldest.Parent
}
