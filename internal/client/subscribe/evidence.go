package subscribe

// A receiver is not trusted, so its verdict counts only as far as a tick that a core has signed bears it out.

import (
	"context"
	"errors"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

var errUnproved = errors.New("it refuses the position, and shows no word of a core for that")

// IsVerdict reports whether an error says that commands are trimmed or lost, or refuses a position.
func IsVerdict(err error) bool { return isGone(err) || history.Refuses(err) }

// evidenceIn returns the tick in a node's error, or the zero one unless a core has signed it.
func (r *Remote) evidenceIn(err error) stream.Tick {
	evidence := detailOf[*v1.Evidence](err)
	in := codec.NewReader(evidence.GetTick())
	tick := stream.ReadTick(in)
	if in.Close() != nil || r.Credentials.AddWarrant(evidence.GetWarrant()) != nil || r.Credentials.CheckSigned(tick.Signer, tick.Verify) != nil {
		return stream.Tick{}
	}
	return tick
}

// borneOut returns what stands of claim, the FinalError of a receiver's err. It returns nil if nothing does.
func (c *remoteCursor) borneOut(ctx context.Context, at Position, claim, err error) error {
	if stream.IsChunk(at.Index) { // Without a chunk, a reader only chooses again.
		return claim
	}
	tick := c.evidenceIn(err)
	epoch := history.OfTick(tick).Number()
	trimmed, isTrim := errors.AsType[*TrimmedError](claim)
	switch {
	case errors.Is(claim, history.ErrBadProof):
		c.noteObjector()
	case epoch == 0: // No core has signed the tick.
	case history.Refuses(claim):
		return c.refusalBy(ctx, tick, at)
	case epoch < at.Epoch:
	case isTrim && at.Index < min(trimmed.Oldest, tick.Trim.Oldest):
		return &TrimmedError{Index: at.Index, Oldest: min(trimmed.Oldest, tick.Trim.Oldest), Archive: tick.Trim.Archive}
	case !isTrim && tick.Lost.First <= at.Index && at.Index < tick.Lost.Next:
		return &LostError{Index: at.Index, Next: tick.Lost.Next}
	}
	return nil
}

func (c *remoteCursor) noteObjector() {
	if !slices.Contains(c.objectors, c.node) {
		c.objectors = append(c.objectors, c.node)
	}
}

// refusalBy returns what a tick shows against a position, or nil. The position's proof may yet overrule that.
func (c *remoteCursor) refusalBy(ctx context.Context, tick stream.Tick, at Position) error {
	admitted, refusal := at.Admits(tick.Epoch, tick.Branch)
	if admitted {
		c.noteObjector()
		c.forgotten = history.OfTick(tick).Forgets(at)
	}
	if admitted || refusal != nil {
		return refusal
	}
	// The position is the later one. Either its history was given up, or the tick is an old one.
	present, answered := c.present(ctx)
	if !answered || present.NextEpoch >= at.Epoch {
		return nil
	}
	return history.Final(at.Prove(tick.Epoch, tick.Branch))
}

// checkAge refuses a block from before the position's epoch. Its node may lag in a history that is undone,
// unless a tick has shown the position to be forgotten, or the cores say that they have the block now.
func (c *remoteCursor) checkAge(ctx context.Context, block *stream.Signed, at Position) error {
	if c.forgotten || at.Index <= 1 || !history.Of(block).Ahead(at) {
		return nil
	}
	if at.Proof == "" { // Then the forks of no later history admit it.
		return errForged
	}
	present, _ := c.present(ctx)
	if !present.Has(Position{Index: block.NextIndex(), Epoch: block.EpochNumber()}) {
		return errForged
	}
	return nil
}

// present asks the cores for a read index, for a short while.
func (c *remoteCursor) present(ctx context.Context) (_ history.Present, answered bool) {
	if c.ReadPresent == nil {
		return history.Present{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	present, err := c.ReadPresent(ctx)
	return present, err == nil
}
