package archive

// What a restore needs is decided here. Verify demands it, and the retention spares it.

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// need is one way for a new depot to start: from a snapshot, or from none if its Index is 0.
type need struct {
	stream.Snapshot
	// from is the first of the commands that go with it. It is past all if the cores had given those up.
	from uint64
}

func (n need) String() string {
	if n.Index == 0 {
		return metadata.LineName(n.Application) + ", which has no snapshot,"
	}
	return fmt.Sprintf("the snapshot at index %d in %s", n.Index, metadata.LineName(n.Application))
}

func (n need) strandedAt(oldest Point) error {
	return fmt.Errorf("%v needs the commands from %d on, and the archive begins at %d, so no new depot could start "+
		"after a restore; publish a later snapshot, or begin a new archive", n, n.from, oldest.NextIndex)
}

// needsOf returns what a restore to a moment with some metadata needs, beside the blocks that lead there from a checkpoint.
func needsOf(state metadata.State) (needs []need) {
	for _, application := range state.Applications() {
		line := state.Lines[application]
		if len(line) == 0 {
			needs = append(needs, needOf(stream.Snapshot{Application: application}, state.TrimPoint()))
		}
		for _, s := range line {
			needs = append(needs, needOf(s.Snapshot, state.TrimPoint()))
		}
	}
	return needs
}

func needOf(s stream.Snapshot, trimPoint uint64) need {
	if s.Index+1 < trimPoint {
		return need{s, math.MaxUint64}
	}
	return need{s, s.Index + 1}
}

// metadataAt returns those at a checkpoint or, by the blocks after that, at a later point.
func (h *History) metadataAt(ctx context.Context, from CheckpointName, at Point) (_ metadata.State, err error) {
	var checkpoint record.Rebase
	if from.Block > 0 {
		if checkpoint, err = h.Checkpoint(ctx, from); err != nil {
			return metadata.State{}, err
		}
	}
	next, stop := iter.Pull2(h.Blocks(ctx, pointOf(checkpoint.Header)))
	defer stop()
	state := record.State{Checkpoint: checkpoint.Header, Table: checkpoint.Table, Last: stream.Header{Number: at.Block}}
	metaTable, err := sequencer.ReadTable(state, func(uint64) (stream.Block, error) {
		block, err, _ := next()
		return block, err
	})
	return metaTable.State, err
}

// rehearse notes what a restore of the history that counts would lack. A receipt cannot tell of that if it was
// lost with its object, or if the object was never stored.
func (v *verifier) rehearse(ctx context.Context, store Store) error {
	a, err := Open(ctx, store)
	if err != nil {
		return err
	}
	h, err := a.History(ctx, 0)
	if err != nil {
		return err
	}
	checkpoints, err := h.Checkpoints(ctx)
	var from CheckpointName
	switch {
	case err != nil:
		return err
	case len(checkpoints) > 0:
		from = checkpoints[len(checkpoints)-1]
	case h.First.Block > 0:
		return &DamageError{h.parts[0].checkpoints(), fmt.Errorf("no checkpoint leads to block %d", h.End.Block)}
	}
	state, err := h.metadataAt(ctx, from, h.End)
	if err != nil {
		return err
	}
	due := time.Now().Add(surveyEvery) // A writer that runs may store a snapshot after the block that names it.
	for _, n := range needsOf(state) {
		if n.from < h.First.NextIndex && n.Index == state.Lines[n.Application].Newest().Index {
			v.Problems = append(v.Problems, n.strandedAt(h.Oldest))
		}
		if n.Index == 0 {
			continue
		}
		if stored, err := a.awaitSnapshot(ctx, n.Snapshot, due); err != nil {
			return err
		} else if !stored {
			v.Problems = append(v.Problems, fmt.Errorf("the archive lacks %v: it is lost, or no writer has copied it yet", n))
		}
	}
	return nil
}

// strandedBy returns the need of an application's newest snapshot, if that is for commands before a point that a log
// still has. A snapshot may be published at an index that the retention has passed.
func strandedBy(first Point, head Head) *need {
	for _, snapshot := range head.Snapshots {
		isLater := func(o stream.Snapshot) bool { return o.Application == snapshot.Application && o.Index > snapshot.Index }
		n := needOf(snapshot, head.Oldest.FirstIndex)
		if n.from < first.NextIndex && !slices.ContainsFunc(head.Snapshots, isLater) {
			return &n
		}
	}
	return nil
}

func (a *Archive) awaitSnapshot(ctx context.Context, s stream.Snapshot, due time.Time) (stored bool, _ error) {
	for {
		holders, err := a.holdersOf(ctx, s)
		if len(holders) > 0 || err != nil || time.Now().After(due) || wake.After(ctx, retryAfter) != nil {
			return len(holders) > 0, cmp.Or(err, ctx.Err())
		}
	}
}
