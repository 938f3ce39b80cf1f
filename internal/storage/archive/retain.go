package archive

// The retention goes by the time of the archive's last block, which no single clock can move. It cuts a history
// only at a good checkpoint, so every moment that is left can be restored. The start moves before anything goes.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// expire deletes what the retention has passed, in the source's epoch and in those before it.
func (s *session) expire(ctx context.Context, head Head) error {
	now := s.reach().Time
	if s.Retain == 0 || now <= stream.Time(0).Add(s.Retain) {
		return nil
	}
	horizon := now - stream.Time(0).Add(s.Retain)
	h, err := s.current(ctx)
	if err == nil {
		err = h.expire(ctx, horizon, head.Snapshots)
	}
	if err == nil {
		err = s.expireEarlierEpochs(ctx, horizon)
	}
	if err != nil {
		return fmt.Errorf("cannot delete what the archive's retention has passed: %w", err)
	}
	return nil
}

func (s *session) expireEarlierEpochs(ctx context.Context, horizon stream.Time) error {
	a, err := Open(ctx, s.store)
	if err != nil {
		return err
	}
	for _, folder := range a.epochs[:max(slices.Index(a.epochs, s.epochFolder), 0)] {
		e, err := a.openEpoch(ctx, folder)
		if err != nil {
			return err
		}
		lines, err := e.lines(ctx)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(lines, func(h *History) bool { return h.End.Time >= horizon }) {
			err = lines[0].expire(ctx, horizon, nil)
		} else {
			err = e.remove(ctx, lines[0].End)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expire is for a history within one epoch. The snapshots in use stay.
func (h *History) expire(ctx context.Context, horizon stream.Time, inUse []stream.Snapshot) error {
	names, err := h.Checkpoints(ctx)
	names = slices.DeleteFunc(names, func(c CheckpointName) bool { return c.Time >= horizon })
	if len(names) == 0 {
		return err
	}
	e, cut := h.parts[0].epoch, names[len(names)-1]
	checkpoint, err := h.Checkpoint(ctx, cut)
	if err != nil {
		return err
	}
	docket, err := sequencer.ReadDocket(record.State{Checkpoint: checkpoint.Header, Last: checkpoint.Header,
		Table: checkpoint.Table}, nil)
	if err != nil {
		return err
	}
	if err := e.moveStart(ctx, cut.Point); err != nil {
		return err
	}
	// isPast reports whether a point is before the cut or, in a stretch that was undone, before the horizon.
	isPast := func(branch branchName, first uint64, end Point) bool {
		counts := slices.ContainsFunc(h.parts, func(p part) bool { return p.of == branch && first <= p.end.Block })
		undone := !counts && branch.number < h.parts[len(h.parts)-1].of.number
		return end.Time < horizon && (undone || (counts && end.Block <= cut.Block))
	}
	return errors.Join(
		e.deleteRuns(ctx, isPast),
		deleteFrom(ctx, e.store, e.checkpoints(), e.parseCheckpoint, CheckpointName.String, func(c CheckpointName) bool {
			return c != cut && isPast(c.branch, c.Block, c.Point)
		}),
		deleteFrom(ctx, e.store, e.gaps(), parseGap, e.gap, func(g Gap) bool { return g.End.Block <= cut.Block }),
		deleteFrom(ctx, e.store, e.snapshots(), parseSnapshot, e.snapshot, func(s stream.Snapshot) bool {
			return isReplaced(s, docket.State) && !slices.Contains(inUse, s)
		}))
}

// isReplaced reports whether a snapshot has left its line, which has a later one. One of a retired line
// stays with its epoch.
func isReplaced(s stream.Snapshot, state facts.State) bool {
	line := state.Lines[s.Application]
	return s.Index < line.Newest().Index && line.At(s.Index).Snapshot != s
}

// moveStart has the epoch begin after a point.
func (e *epoch) moveStart(ctx context.Context, to Point) error {
	to.Time = 0
	begins := start{max(e.begins.branch, e.forks[len(e.forks)-1].number), to, later(e.bounds().oldest, to)}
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
	if err := errors.Join(e.store.Delete(ctx, e.receipt()), e.moveStart(ctx, end)); err != nil {
		return err
	}
	err := errors.Join(
		e.deleteRuns(ctx, func(branchName, uint64, Point) bool { return true }),
		deleteFrom(ctx, e.store, e.checkpoints(), e.parseCheckpoint, CheckpointName.String, all),
		deleteFrom(ctx, e.store, e.gaps(), parseGap, e.gap, all),
		deleteFrom(ctx, e.store, e.snapshots(), parseSnapshot, e.snapshot, all))
	if err == nil {
		err = e.store.Delete(ctx, e.end())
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
