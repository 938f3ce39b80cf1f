package snapshot

// In format 2 each core noted its newest snapshot in a file. The log did not know of it.

import (
	"cmp"
	"context"
	"errors"

	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/history"
)

// inheritSnapshot puts the core's snapshot of format 2, if it has one, into the log.
func (k *Keeper) inheritSnapshot(ctx context.Context) {
	for old := k.Log.Legacy(); old.Index > 0; {
		err := k.await(ctx, func() bool { return k.Away() == "" }) // by when it has an epoch
		if err == nil {
			_, err = k.place(ctx, subscribe.Position{Index: old.Index + 1, Epoch: k.readers(old).Epoch})
		}
		if err == nil || errors.Is(err, errEndUnknown) { // Format 2 had no groups.
			err = k.decide(ctx, metadata.Inherit{Snapshot: old})
		}
		if history.Refuses(err) || errors.Is(err, publish.ErrAhead) {
			k.Logger.Warn("dropping a snapshot of commands that the cluster's history does not have", "index", old.Index)
			err = nil
		}
		if err == nil && k.Log.DropLegacy() == nil || k.Tasks.Sleep(ctx, choresEvery) != nil {
			return
		}
	}
}

// awaitInheritance keeps a trim from overtaking a snapshot of format 2 that only other cores know
// of. One that was acknowledged is on a majority, and any majority has one of those.
func (k *Keeper) awaitInheritance(ctx context.Context) error {
	k.mu.Lock()
	informed := k.informed
	k.mu.Unlock()
	if informed {
		return nil
	}
	ctx, cancel := k.Tasks.WithTimeout(ctx, patience, errUndecided)
	defer cancel()
	if err := errors.Join(k.awaitOwnInheritance(ctx), k.askMajority(ctx, ctx, request{Step: inherited}, stragglersFor)); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.informed = true
	return nil
}

func (k *Keeper) awaitOwnInheritance(ctx context.Context) error {
	return k.await(ctx, k.inherited.Load)
}
