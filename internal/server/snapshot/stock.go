package snapshot

// How a core comes to have every snapshot.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// countElsewhere finds those of some snapshots that a majority has without this core.
func (k *Keeper) countElsewhere(ctx context.Context, snapshots []metadata.Snapshot) {
	ctx, cancel := k.Tasks.WithTimeout(ctx, stream.DeliveryDeadline, nil)
	defer cancel()
	peers, elsewhere := k.otherMembers(), map[stream.Snapshot]bool{}
	for _, s := range snapshots {
		elsewhere[s.Snapshot] = k.inventory.standingWith(s) == spared ||
			k.ask(ctx, ctx, peers, majorityOf(peers), request{Step: has, Snapshot: s}, 0) == nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.inventory.SetElsewhere(elsewhere)
}

// fetchAll keeps a good copy of every snapshot on the disk.
func (k *Keeper) fetchAll(ctx context.Context) {
	for ctx.Err() == nil {
		current := k.Away() == "" && k.Log.Legacy().Index == 0
		if _, err := k.refresh(ctx); err != nil {
			return
		}
		current = current && k.confirm(ctx)
		k.mu.Lock()
		lacking := k.inventory.Lacking()
		k.mu.Unlock()
		if !current {
			k.countElsewhere(ctx, lacking)
		}
		problems := map[stream.Snapshot]error{}
		for _, s := range lacking {
			if err := k.fetchKept(ctx, s); err != nil {
				problems[s.Snapshot] = err
			}
		}
		k.mu.Lock()
		k.inventory.Fetched(problems, current)
		err := errors.Join(slices.Collect(maps.Values(problems))...)
		if err != nil && current && !k.warned && ctx.Err() == nil {
			k.Logger.Warn("cannot get a good copy of a snapshot; still trying", "error", err)
		}
		k.warned = err != nil && (current || k.warned)
		settled := k.inventory.settled
		k.announce()
		k.mu.Unlock()
		switch {
		case err != nil:
			k.waitAtMost(ctx, choresEvery, k.news)
		case !settled:
			k.waitAtMost(ctx, pollEvery, k.news)
		default:
			k.Tasks.Select(k.news, ctx.Done(), nil)
		}
	}
}

// confirm reports whether the core has heard of all that was withdrawn while it was down.
func (k *Keeper) confirm(ctx context.Context) bool {
	k.mu.Lock()
	needless := k.inventory.settled || len(k.inventory.metaTable.State.Snapshots()) == 0
	k.mu.Unlock()
	return needless || k.decide(ctx, metadata.Barrier{}) == nil
}

// fetchKept fails only if the snapshot still counts, and ends when it no longer does. The others
// remove such bytes, so the fetch would wait for any silent core, and hold up those that are needed.
func (k *Keeper) fetchKept(ctx context.Context, s metadata.Snapshot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	gone := func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		return !k.inventory.Counts(s.Snapshot)
	}
	k.Tasks.Go(func() {
		defer cancel()
		_ = k.await(ctx, gone) // or the fetch has ended
	})
	err := k.hold(ctx, s.Snapshot)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.inventory.shelf.Published(s.Snapshot)
	if !k.inventory.Counts(s.Snapshot) {
		return nil
	}
	return err
}
