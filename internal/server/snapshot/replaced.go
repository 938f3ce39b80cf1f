package snapshot

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// Has reports whether the core has a good copy of a snapshot.
func (k *Keeper) Has(s stream.Snapshot) bool { return k.has(s) }

// keptForArchives returns the replaced snapshots that the disk has room for. They can be made again from the commands,
// so they never take more than they leave to those.
func (k *Keeper) keptForArchives() (kept []metadata.Snapshot) {
	replaced := k.state().Replaced
	if len(replaced) == 0 {
		return nil
	}
	_, free, err := k.Log.Space()
	room := free - k.ReserveBytes - k.Headroom()
	for _, r := range slices.Backward(replaced) {
		if k.has(r.Snapshot.Snapshot) && (r.Snapshot.Size <= room || err != nil) {
			kept, room = append(kept, r.Snapshot), room-r.Snapshot.Size
		}
	}
	return kept
}

// restocking is how far a core has come in fetching the replaced snapshots, as it must after a refill. Keeper.mu guards it.
type restocking struct {
	restocks bool
	// skippedUntil has those that no core in reach has, or for which there is no room.
	skippedUntil map[stream.Snapshot]time.Duration
}

// lackedForArchives returns the replaced snapshots of which the core has no good copy, newest first. The caller holds mu.
func (k *Keeper) lackedForArchives() (lacked []stream.Snapshot) {
	for _, r := range slices.Backward(k.inventory.metaTable.State.Replaced) {
		if !k.inventory.Has(r.Snapshot.Snapshot) {
			lacked = append(lacked, r.Snapshot.Snapshot)
		}
	}
	return lacked
}

// owesArchives reports whether another core may have the last copy of one of those. The caller holds mu.
func (k *Keeper) owesArchives() bool {
	return slices.ContainsFunc(k.lackedForArchives(), func(s stream.Snapshot) bool { return k.skippedUntil[s] == 0 })
}

// restock starts to fetch them, unless that is under way.
func (k *Keeper) restock(ctx context.Context) {
	k.mu.Lock()
	defer k.mu.Unlock()
	lacked := k.lackedForArchives()
	maps.DeleteFunc(k.skippedUntil, func(s stream.Snapshot, _ time.Duration) bool { return !slices.Contains(lacked, s) })
	due := slices.DeleteFunc(lacked, func(s stream.Snapshot) bool { return k.now() < k.skippedUntil[s] })
	if k.restocks || len(due) == 0 || !k.inventory.settled {
		return
	}
	k.restocks = true
	k.Tasks.Go(func() {
		for _, s := range due {
			k.fetchForArchives(ctx, s)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.restocks = false
	})
}

func (k *Keeper) fetchForArchives(ctx context.Context, s stream.Snapshot) {
	_, free, err := k.Log.Space()
	if err != nil || ctx.Err() != nil { // The next round tries again.
		return
	}
	if fits := 2*s.Size <= free-k.ReserveBytes-k.Headroom()-sizeOfAll(k.keptForArchives()); fits && !isFutile(k.hold(ctx, s)) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.skippedUntil[s] = k.now() + LingerFor
}

func sizeOfAll(snapshots []metadata.Snapshot) (bytes int64) {
	for _, s := range snapshots {
		bytes += s.Size
	}
	return bytes
}
