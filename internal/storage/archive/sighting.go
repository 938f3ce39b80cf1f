package archive

// A snapshot's index does not say when it counted, since one may be published at an old index. So a writer notes
// when it finds one in use. If the metadata at a later checkpoint do not name it, it had gone by then.

import (
	"context"
	"path"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

const sightingsFolder = "sightings"

// sighting is a time by which a snapshot was published.
type sighting struct {
	time stream.Time
	// inUse says that the metadata named it then. Otherwise it was only found in the archive, with no sighting.
	inUse bool
}

func parseSighting(name string) (sighting, bool) {
	n, ok := splitNumbers(name, 2)
	return sighting{stream.Time(n[0]), n[1] == 1}, ok
}

func (s sighting) String() string {
	if s.inUse {
		return joinNumbers(uint64(s.time), 1)
	}
	return joinNumbers(uint64(s.time), 0)
}

// sightings lies outside the epoch's folder, which v0.4.0 must be able to empty.
func (e epochFolder) sightings(s stream.Snapshot) string {
	return sightingsFolder + "/" + e.String() + "_" + path.Base(e.snapshot(s))
}

// lastSighting returns the zero one if there is none.
func (e *epoch) lastSighting(ctx context.Context, s stream.Snapshot) (sighting, error) {
	found, err := listAll(ctx, e.store, e.sightings(s), parseSighting)
	if len(found) == 0 {
		return sighting{}, err
	}
	return found[len(found)-1], nil
}

// sight puts a sighting in place of the earlier ones.
func (e *epoch) sight(ctx context.Context, s stream.Snapshot, seen sighting) error {
	if err := put(ctx, e.store, e.sightings(s)+"/"+seen.String(), nil); err != nil {
		return err
	}
	_ = e.forget(ctx, s, func(old sighting) bool { return old.time < seen.time }) // Only the last one counts.
	return nil
}

func (e *epoch) forget(ctx context.Context, s stream.Snapshot, goes func(sighting) bool) error {
	nameOf := func(seen sighting) string { return e.sightings(s) + "/" + seen.String() }
	return deleteFrom(ctx, e.store, e.sightings(s), parseSighting, nameOf, goes)
}

// deleteSnapshots deletes those that are known to have gone by a checkpoint, unless they are needed. The needs
// include that checkpoint's.
func (e *epoch) deleteSnapshots(ctx context.Context, cut Point, needs []need, now stream.Time) error {
	snapshots, err := listWithReceipts(ctx, e.store, e.snapshots(), parseSnapshot)
	for _, s := range snapshots {
		if s.Index >= cut.NextIndex || slices.ContainsFunc(needs, func(n need) bool { return n.Snapshot == s }) {
			continue
		}
		if err := e.deleteIfGone(ctx, s, cut.Time, now); err != nil {
			return err
		}
	}
	return err
}

func (e *epoch) deleteIfGone(ctx context.Context, s stream.Snapshot, cut, now stream.Time) error {
	seen, err := e.lastSighting(ctx, s)
	if err != nil || seen.time >= cut {
		return err
	}
	if seen.time == 0 {
		kept, err := has(ctx, e.store, e.snapshot(s)+receiptSuffix)
		if err != nil {
			return err
		}
		if kept {
			return e.sight(ctx, s, sighting{time: now})
		}
	}
	return e.deleteSnapshot(ctx, s)
}

func (e *epoch) deleteSnapshot(ctx context.Context, s stream.Snapshot) error {
	if err := e.store.Delete(ctx, e.snapshot(s)+receiptSuffix); err != nil {
		return err
	}
	if err := e.forget(ctx, s, all); err != nil {
		return err
	}
	return e.store.Delete(ctx, e.snapshot(s))
}
