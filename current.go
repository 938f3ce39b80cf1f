package tidewater

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/client/current"
)

// ReadIndex returns the position after a command that is at least as late as every command acknowledged,
// to anybody, before the call. It commits nothing, rests on no clock, and takes about one round trip to a majority
// of the cores, or until the block that is open ends. It waits as long as ctx lasts. Concurrent calls share their round trips.
//
// A state that is as far, with the same epoch, is current. After a blackout that takes a new command, which
// [Reader.ReadPresent] does not.
//
// The receiver must be able to reach a core. A [Subscriber] checks that core's signature.
func (r Reader) ReadIndex(ctx context.Context) (Position, error) {
	return positionAfter(r.readIndex(ctx))
}

// Present is what a state must have reached to be current.
type Present struct {
	// Next is as from [Reader.ReadIndex], and NextEpoch is the epoch of the commands from there on.
	Next      Position
	NextEpoch uint64
	// No reader had seen a later LeaseTime, or more Restores, before the call.
	LeaseTime time.Time
	Restores  uint64
}

// EpochAt returns the epoch that a current state's position has at an index. One that is
// past Next in an earlier epoch has applied commands that were undone.
func (p Present) EpochAt(index uint64) uint64 {
	if index > p.Next.Index {
		return p.NextEpoch
	}
	return p.Next.Epoch
}

// ReadPresent is ReadIndex for a caller who compares its own state with the answer.
func (r Reader) ReadPresent(ctx context.Context) (Present, error) {
	last, err := r.readIndex(ctx)
	if err != nil {
		return Present{}, err
	}
	next := Position{Index: last.Next.Index, Epoch: last.Next.LastEpoch, Proof: last.Next.Proof}
	return Present{Next: next, NextEpoch: last.Next.NextEpoch, LeaseTime: last.LeaseTime.UTC(), Restores: last.Restores}, nil
}

// ReadIndex is as [Reader.ReadIndex].
func (c *Client) ReadIndex(ctx context.Context) (Position, error) {
	return positionAfter(c.current.ReadIndex(ctx))
}

func positionAfter(last current.Index, err error) (Position, error) {
	if err != nil {
		return Position{}, err
	}
	return Position(last.Next.Position), nil
}

// Arrival is what [Client.Await] waits for:
//
//	Index   uint64        // of the command
//	Epoch   uint64        // the command's; 0 means the command that has the index now
//	Name    string        // of the subscription, as given to [Reader.Named]
//	Zone    string        // only depots in this zone count; empty is all
//	Timeout time.Duration // up to an hour; with 0, each depot is only asked
//	Declared bool         // only depots with a declared worker of the name count
type Arrival = current.Arrival

// StragglersError ends an Await at its timeout. Its field Stragglers lists the depots that it still waited for.
type StragglersError = current.StragglersError

// Straggler is a depot that is not known to have applied a command:
//
//	Depot   string
//	Reason  string // such as "behind" or "silent"; docs/current.md has all
//	Applied uint64 // the last index that it says it has applied, or 0
type Straggler = current.Straggler

// ErrNotExpected ends an Await for which no depot counts.
var ErrNotExpected = current.ErrNotExpected

// Await waits until a named subscription has applied a command at every depot on the roster, and returns at how many
// it has. A depot counts also while it is down, and if it has never run the subscription, unless an operator has excused it.
//
// Await fails with a [*StragglersError], with [ErrNotExpected], with an [*EpochError] if the command
// may be undone, with an [*UnknownHistoryError] if the cluster does not recall its epoch, or with the error of ctx. It needs a majority of the cores.
// One of the last commands before a crash may have come back under a new epoch, so look in the stream before you submit it again.
func (c *Client) Await(ctx context.Context, a Arrival) (depots int, err error) {
	return c.current.Await(ctx, a)
}
