package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
)

// trimming is how far the log has followed the facts. Keeper.mu guards it.
type trimming struct {
	// trimmedBefore is the last facts.State.TrimmedBefore that the log was given.
	trimmedBefore uint64
	// wanted is the index before which the retention would delete more, and holders the lines that keep it from that.
	wanted  uint64
	holders []string
	failing bool
	// informed says that a majority has been found to have nothing of format 2 left to inherit.
	informed bool
}

// Trim has every core give up the commands before an index, unless a line needs them.
func (k *Keeper) Trim(ctx context.Context, beforeIndex uint64, pastSnapshot bool) (oldestIndex uint64, err error) {
	if !pastSnapshot {
		err = k.awaitInheritance(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("nothing was trimmed: this core cannot hear from a majority whether there is a snapshot; try again: %w", err)
	}
	// A trim is for all cores, and any of them may have the log from its start.
	if floor, lost := k.floorOfLost(ctx, k.state(), 1); beforeIndex > floor && !pastSnapshot {
		return 0, facts.Verdict{Refusal: facts.Needed, Text: fmt.Sprintf("nothing was trimmed: in %s no core has a good copy of the snapshot at index %d, or none that answers, "+
			"and new depots need the log from index %d; publish it again or a newer one, or add --past-snapshot", facts.LineName(lost.Application), lost.Index, floor)}.Err()
	}
	if err := decideAsSeen(ctx, k, facts.Trim{Before: beforeIndex, PastSnapshot: pastSnapshot}); err != nil {
		return 0, err
	}
	if err := k.applyTrim(); err != nil {
		return 0, fmt.Errorf("the trim is decided, but this core cannot make it yet: %w", err)
	}
	return k.Log.Oldest().FirstIndex, nil
}

// floorOfLost returns the first index that readers need because no core is found to have a line's newest snapshot, and
// that snapshot. The facts know of no loss. A way that begins before oldest, or is trimmed, holds nothing.
// The last that is left holds even if it is not found, since a core that does not answer may have it.
func (k *Keeper) floorOfLost(ctx context.Context, state facts.State, oldest uint64) (floor uint64, lost facts.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	exists := func(s facts.Snapshot) bool {
		return k.has(s.Snapshot) || k.ask(ctx, ctx, k.otherMembers(), 1, request{Step: has, Snapshot: s}, 0) == nil
	}
	floor = math.MaxUint64
	for _, line := range state.Lines {
		// The ways into a line are its snapshots, and last the log from its start.
		ways := slices.DeleteFunc(append(slices.Clone(line), facts.Snapshot{}), func(s facts.Snapshot) bool {
			return s.Index+1 < max(oldest, state.TrimmedBefore)
		})
		for len(ways) > 1 && !exists(ways[0]) {
			ways = ways[1:]
		}
		if len(ways) > 0 && ways[0].Index < line.Newest().Index && ways[0].Index+1 < floor {
			floor, lost = ways[0].Index+1, line.Newest()
		}
	}
	return floor, lost
}

// floorIn returns the first index that a retention must keep of a log that begins at oldest, and the lines that need it.
func (k *Keeper) floorIn(ctx context.Context, state facts.State, oldest uint64, reach facts.Reach) (floor uint64, holders []string) {
	if floor, holders = state.FloorIn(oldest, reach); reach == facts.PastSnapshots {
		return floor, holders
	}
	if needed, lost := k.floorOfLost(ctx, state, oldest); needed < floor {
		return needed, []string{lost.Application}
	}
	return floor, holders
}

// applyTrim has the log follow the operators' trims.
func (k *Keeper) applyTrim() error {
	if !k.writing.TryRLock() {
		return subscribe.ErrClosed
	}
	defer k.writing.RUnlock()
	k.mu.Lock()
	before, done := k.docket.State.TrimmedBefore, k.trimmedBefore
	k.mu.Unlock()
	if before <= done {
		return nil
	}
	if err := k.Log.Trim(before); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.trimmedBefore = max(k.trimmedBefore, before)
	return nil
}

// retain applies the retention, as far as the cores have released the log for it. The snapshot
// before the newest is kept usable, unless that would keep a full disk from taking commands.
func (k *Keeper) retain(ctx context.Context) {
	if k.Retain == (store.Retention{}) {
		k.noteTrimming(k.applyTrim())
		return
	}
	reach := facts.ToFallback
	if k.RetainPastSnapshot {
		reach = facts.PastSnapshots
	} else if k.Low() {
		reach = facts.ToNewest
	}
	state := k.state()
	floor, holders := k.floorIn(ctx, state, k.Log.Oldest().FirstIndex, reach)
	wanted, err := k.Log.Retain(k.Retain, time.Now(), max(min(floor, state.ReleasedBefore), 1))
	if wanted <= floor {
		holders = nil
	}
	k.mu.Lock()
	k.wanted, k.holders = wanted, holders
	k.mu.Unlock()
	k.noteTrimming(errors.Join(err, k.applyTrim()))
	if wanted == 0 || k.Away() == "" {
		k.release(ctx, facts.Release{Before: min(wanted, floor), Reach: reach}) // the next round goes by the facts, or asks again
	} else if floor := k.askRelease(ctx, facts.Release{Before: wanted, Reach: reach}); floor > 1 {
		_, err := k.Log.Retain(k.Retain, time.Now(), floor)
		k.noteTrimming(err)
	}
}

func (k *Keeper) noteTrimming(err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil && !k.failing {
		k.Node.Logger().Warn("could not trim the log", "error", err)
	}
	k.failing = err != nil
}
