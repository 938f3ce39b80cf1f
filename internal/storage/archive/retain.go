package archive

// The retention goes by the time of the source's last block, which no single clock can move. It cuts a history only
// at a good checkpoint, and spares what a restore to any moment since the horizon needs. The start moves before
// anything goes.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/stream"
)

// expiry is one pass of the retention. What is before the horizon is past.
type expiry struct{ now, horizon stream.Time }

// expire deletes what the retention has passed, in the source's epoch and in those before it.
func (s *session) expire(ctx context.Context, head Head) error {
	if s.Retain == 0 {
		return nil
	}
	recorded, err := recordedSpan(ctx, s.store)
	now, span := max(head.Last.Time, s.reach().Time), stream.Time(0).Add(max(s.Retain, recorded))
	if err != nil || now <= span {
		return err
	}
	pass := expiry{now, now - span}
	var inUse []need
	for _, snapshot := range head.Snapshots {
		inUse = append(inUse, needOf(snapshot, head.Oldest.FirstIndex))
	}
	h, err := s.current(ctx)
	if err == nil && strandedBy(h.First, head) == nil { // or it would undo what reachBack is doing
		err = h.expire(ctx, pass, inUse)
	}
	if err == nil {
		err = s.expireEarlierEpochs(ctx, pass, h, head.Snapshots)
	}
	if err != nil {
		return fmt.Errorf("cannot delete what the archive's retention has passed: %w", err)
	}
	return nil
}

// expireEarlierEpochs keeps their part in the source's history until that can be restored without them.
func (s *session) expireEarlierEpochs(ctx context.Context, pass expiry, h *History, inUse []stream.Snapshot) error {
	a, err := Open(ctx, s.store)
	if err != nil {
		return err
	}
	stored, err := listAll(ctx, s.store, s.snapshots(), parseSnapshot)
	if err != nil {
		return err
	}
	var shared []need
	if h.End.NextIndex < s.Bootstrap.Epoch.FirstIndex ||
		slices.ContainsFunc(inUse, func(snapshot stream.Snapshot) bool { return !slices.Contains(stored, snapshot) }) {
		shared = []need{{from: s.Bootstrap.Epoch.FirstIndex}}
		for _, snapshot := range inUse {
			shared = append(shared, needOf(snapshot, 0))
		}
	}
	for _, folder := range a.before(s.epoch) {
		e, err := a.openEpoch(ctx, folder)
		if err != nil {
			return err
		}
		lines, err := e.lines(ctx)
		if err != nil {
			return err
		}
		if shared != nil || slices.ContainsFunc(lines, func(h *History) bool { return h.End.Time >= pass.horizon }) {
			err = lines[0].expire(ctx, pass, shared)
		} else {
			err = e.remove(ctx, lines[0].End)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// needsSince adds to some needs those of all moments since a checkpoint.
func (h *History) needsSince(ctx context.Context, since CheckpointName, given []need) ([]need, error) {
	e := h.parts[0].epoch
	state, err := h.metadataAt(ctx, since, since.Point)
	if err != nil {
		return nil, err
	}
	stored, err := listAll(ctx, e.store, e.snapshots(), parseSnapshot)
	if err != nil {
		return nil, err
	}
	named := slices.Concat(given, needsOf(state))
	needs := slices.Clone(named)
	for _, n := range named {
		if n.Index > 0 && !slices.Contains(stored, n.Snapshot) {
			needs = append(needs, needOf(substituteFor(n.Snapshot, stored), 0))
		}
	}
	for _, s := range stored {
		if s.Index >= since.NextIndex {
			break
		}
		seen, err := e.lastSighting(ctx, s)
		if err != nil {
			return nil, err
		}
		if seen.inUse && seen.time >= since.Time {
			needs = append(needs, needOf(s, state.TrimPoint()))
		}
	}
	return needs, nil
}

// substituteFor returns the stored snapshot from which the commands lead to one that is lacking. Its Index is 0 if
// only the whole log does.
func substituteFor(lacking stream.Snapshot, stored []stream.Snapshot) stream.Snapshot {
	for _, s := range slices.Backward(stored) {
		if s.Application == lacking.Application && s.Index < lacking.Index {
			return s
		}
	}
	return stream.Snapshot{}
}

// expire is for a history within one epoch. It also spares some needs that the history does not tell of.
func (h *History) expire(ctx context.Context, pass expiry, given []need) error {
	names, err := h.Checkpoints(ctx)
	names = slices.DeleteFunc(names, func(c CheckpointName) bool { return c.Time >= pass.horizon })
	if len(names) == 0 {
		return err
	}
	needs, err := h.needsSince(ctx, names[len(names)-1], given)
	names = slices.DeleteFunc(names, func(c CheckpointName) bool {
		return slices.ContainsFunc(needs, func(n need) bool { return h.First.NextIndex <= n.from && n.from < c.NextIndex })
	})
	if err != nil || len(names) == 0 {
		return err
	}
	e, cut := h.parts[0].epoch, names[len(names)-1]
	assert.That(cut.epoch == e.epochFolder && cut.Block <= h.End.Block, "the retention cuts within what an epoch has")
	state, err := h.metadataAt(ctx, cut, cut.Point)
	if err != nil {
		return err
	}
	if err := e.moveStart(ctx, cut.Point); err != nil {
		return err
	}
	// isPast reports whether a point is before the cut or, in a stretch that was undone, before the horizon.
	isPast := func(branch branchName, first uint64, end Point) bool {
		counts := slices.ContainsFunc(h.parts, func(p part) bool { return p.of == branch && first <= p.end.Block })
		undone := !counts && (branch.number < h.parts[len(h.parts)-1].of.number || slices.Contains(e.undone, branch))
		return end.Time < pass.horizon && (undone || (counts && end.Block <= cut.Block))
	}
	return errors.Join(
		e.deleteRuns(ctx, isPast),
		deleteFrom(ctx, e.store, e.checkpoints(), e.parseCheckpoint, CheckpointName.String, func(c CheckpointName) bool {
			return c != cut && isPast(c.branch, c.Block, c.Point)
		}),
		deleteFrom(ctx, e.store, e.gaps(), parseGap, e.gap, func(g Gap) bool { return g.End.Block <= cut.Block }),
		e.deleteSnapshots(ctx, cut.Point, slices.Concat(needs, needsOf(state)), pass.now))
}

// moveStart has the epoch begin after a point.
func (e *epoch) moveStart(ctx context.Context, to Point) error {
	to.Time = 0
	begins := start{max(e.begins.rank, e.forks[len(e.forks)-1].number), to, later(e.bounds().oldest, to)}
	if to.Block <= e.begins.first.Block {
		return nil
	}
	if err := put(ctx, e.store, e.start(begins), nil); err != nil {
		return err
	}
	return deleteFrom(ctx, e.store, e.starts(), parseStart, e.start,
		func(s start) bool { return e.start(s) < e.start(begins) })
}

// deleteRuns deletes the oldest runs of each branch, for as long as they are past.
func (e *epoch) deleteRuns(ctx context.Context, isPast func(branch branchName, first uint64, end Point) bool) error {
	for _, branch := range e.forks {
		for name, err := range e.runsNear(ctx, branch, blockTarget(0)) {
			if err == nil && !isPast(branch, name.firstBlock, name.end) {
				break
			}
			if err == nil {
				err = e.store.Delete(ctx, e.run(branch, name))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// remove deletes a whole epoch. Its manifest goes last, so the next writer finishes what a crash has left.
func (e *epoch) remove(ctx context.Context, end Point) error {
	if err := errors.Join(e.store.Delete(ctx, e.receipt()), e.deleteWitnesses(ctx)); err != nil {
		return err
	}
	if err := e.moveStart(ctx, end); err != nil {
		return err
	}
	snapshots, err := listWithReceipts(ctx, e.store, e.snapshots(), parseSnapshot)
	for _, s := range snapshots {
		if err == nil {
			err = e.deleteSnapshot(ctx, s)
		}
	}
	err = errors.Join(err,
		e.deleteRuns(ctx, func(branchName, uint64, Point) bool { return true }),
		deleteFrom(ctx, e.store, e.checkpoints(), e.parseCheckpoint, CheckpointName.String, all),
		deleteFrom(ctx, e.store, e.gaps(), parseGap, e.gap, all))
	if err == nil {
		err = e.store.Delete(ctx, e.end())
	}
	if err == nil {
		err = deleteFrom(ctx, e.store, e.undoneBranches(), parseBranch, e.undoneBranch, all)
	}
	if err == nil {
		err = deleteFrom(ctx, e.store, e.starts(), parseStart, e.start, all)
	}
	for _, name := range e.manifests() {
		if err == nil {
			err = e.store.Delete(ctx, name)
		}
	}
	return err
}

func all[Name any](Name) bool { return true }

func deleteFrom[Name comparable](ctx context.Context, s Store, folder string,
	parse func(string) (Name, bool), nameOf func(Name) string, goes func(Name) bool,
) error {
	objects, err := listWithReceipts(ctx, s, folder, parse)
	for _, object := range objects {
		if err == nil && goes(object) {
			err = deleteKept(ctx, s, nameOf(object))
		}
	}
	return err
}

// deleteKept deletes an object after its receipt.
func deleteKept(ctx context.Context, s Store, name string) error {
	if err := s.Delete(ctx, name+receiptSuffix); err != nil {
		return err
	}
	return s.Delete(ctx, name)
}
