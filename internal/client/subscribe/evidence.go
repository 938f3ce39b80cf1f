package subscribe

// A receiver is not trusted, so its verdict counts only as far as a tick that a core has signed bears it out.

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/server/rpc"
	"tidewater.example/tidewater/internal/stream"
)

var errUnproved = errors.New("it refuses the position, and shows no word of a core for that")

// IsVerdict reports whether an error says that commands are trimmed, lost or undone.
func IsVerdict(err error) bool { return isGone(err) || isA[*EpochError](err) }

// prove is ToConnect for a caller that checks signatures.
func (h Handler) prove(err error) error {
	told := ToConnect(err)
	if h.Evidence == nil || !IsVerdict(err) {
		return told
	}
	tick := h.Evidence(err)
	warrant, unknown := h.credentials.Warrant(tick.Signer)
	if e, is := errors.AsType[*connect.Error](told); is && unknown == nil {
		return rpc.WithDetail(e, &v1.Evidence{Tick: tick.Append(nil), Warrant: warrant})
	}
	return told
}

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
	epoch := max(tick.Epoch.Number, tick.Branch.Number)
	trimmed, isTrim := errors.AsType[*TrimmedError](claim)
	switch {
	case errors.Is(claim, ErrBadProof):
		c.noteObjector()
	case epoch == 0: // No core has signed the tick.
	case isA[*EpochError](claim):
		return c.undoneBy(ctx, tick, at)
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

// undoneBy returns what a tick shows to be undone of a position, or nil. Its proof may yet overrule that.
func (c *remoteCursor) undoneBy(ctx context.Context, tick stream.Tick, at Position) error {
	admitted, doubt := at.Admits(tick.Epoch, tick.Branch)
	if admitted {
		c.noteObjector()
		c.predates = at.predates(tick.Epoch, tick.Branch)
	}
	if admitted || doubt != nil || c.PresentEpoch == nil {
		return doubt
	}
	// The position is the later one. Either its history was given up, or the tick is an old one.
	ctx, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	if epoch, err := c.PresentEpoch(ctx); err == nil && epoch < at.Epoch {
		return &EpochError{Was: at.Epoch, Epoch: max(tick.Epoch.Number, tick.Branch.Number), FirstIndex: 1}
	}
	return nil
}
