package snapshot

// In format 2 each core noted its newest snapshot in a file, and trimmed by itself. The log knew of neither.

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/publish"
	"tidewater.example/tidewater/internal/subscribe"
	"tidewater.example/tidewater/internal/wake"
)

// inheritTrims follows inheritSnapshot, and puts on record where the core's log began. The retention must not wait
// for it: a core that catches up also has a log that begins later than its own facts allow, and can have nothing decided.
// A refill has no trims of its own, and the peer that releases commands for its retention would wait for it.
func (k *Keeper) inheritTrims(ctx context.Context, oldest uint64) {
	release := facts.Release{Before: oldest, Reach: facts.PastSnapshots}
	for !k.Refilling && release.Before > max(k.state().ReleasedBefore, 1) && ctx.Err() == nil {
		if k.decide(ctx, release) == nil {
			break
		}
		_ = wake.After(ctx, choresEvery) // the loop sees that ctx has ended
	}
	k.inherited.Store(ctx.Err() == nil)
}

// inheritSnapshot puts the core's snapshot of format 2, if it has one, into the log.
func (k *Keeper) inheritSnapshot(ctx context.Context) {
	for old := k.Log.Legacy(); old.Index > 0; {
		err := await(ctx, func() bool { return k.Away() == "" }) // by when it has an epoch
		if err == nil {
			_, err = k.place(ctx, subscribe.Position{Index: old.Index + 1, Epoch: k.readers(old).Epoch})
		}
		if err == nil {
			err = k.decide(ctx, facts.Inherit{Snapshot: old})
		}
		if _, undone := errors.AsType[*subscribe.EpochError](err); undone || errors.Is(err, publish.ErrAhead) {
			k.Node.Logger().Warn("dropping a snapshot of commands that the cluster's history does not have", "index", old.Index)
			err = nil
		}
		if err == nil && k.Log.DropLegacy() == nil || wake.After(ctx, choresEvery) != nil {
			return
		}
	}
}

// awaitInheritance keeps a trim from overtaking a snapshot of format 2 that only other cores know
// of. One that was acknowledged is on a majority, and any majority has one of those. Likewise it
// keeps a snapshot from being taken whose next command a majority has trimmed.
func (k *Keeper) awaitInheritance(ctx context.Context) error {
	k.mu.Lock()
	informed := k.informed
	k.mu.Unlock()
	if informed {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := errors.Join(k.awaitOwnInheritance(ctx), k.askMajority(ctx, ctx, request{Step: inherited}, stragglersFor)); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.informed = true
	return nil
}

func (k *Keeper) awaitOwnInheritance(ctx context.Context) error {
	return await(ctx, k.inherited.Load)
}
