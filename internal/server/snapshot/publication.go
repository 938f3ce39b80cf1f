package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Step is what a core asks of others.
type Step string

// The steps of a publication, in their order.
const (
	Hold   Step = "hold"   // Fetch the snapshot and store it, and then follow.
	Follow Step = "follow" // Answer once it has acted on so many metadata changes.
	Keep   Step = "keep"   // Follow, and then answer once it has the snapshot, if that still counts.
)

// propose has a majority hold a snapshot's bytes, and then the cores decide on it. That majority also stores the
// blocks up to the barrier before Place, so that no blackout can give the snapshot's commands another epoch.
//
// It then counts the holders again. An earlier answer may be that of a disk which has since been lost, and refilled
// before the decision. But once a majority has the decision, every recovery learns of it.
func (k *Keeper) propose(ctx context.Context, s metadata.Snapshot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	k.Tasks.Go(func() { // it must stay however long the others take
		for k.Tasks.Sleep(ctx, LingerFor/2) == nil {
			k.use(s.Snapshot)
		}
	})
	hold := request{Step: Hold, Snapshot: s, MetaChanges: k.metaTable().Count}
	for {
		metaChange := metadata.Publish{Snapshot: s, Sweeps: k.state().SweepsOf(s.Snapshot), Kept: true}
		err := k.hold(ctx, s.Snapshot)
		if err == nil {
			err = k.askMajority(ctx, k.life, hold, stragglersFor)
		}
		if err != nil {
			return fmt.Errorf("the snapshot is not stored: %w", err)
		}
		err = k.decideNow(ctx, func() error { return k.decide(ctx, metaChange) })
		if err == nil {
			return k.countHolders(ctx, s)
		}
		if refused, ok := errors.AsType[*metadata.RefusedError](err); !ok || refused.Refusal != metadata.Swept {
			return err
		}
	}
}

func (k *Keeper) countHolders(ctx context.Context, s metadata.Snapshot) error {
	metaChanges := k.metaTable().Count
	for _, step := range []Step{Follow, Keep} {
		err := k.askMajority(ctx, ctx, request{Step: step, Snapshot: s, MetaChanges: metaChanges}, 0)
		if err != nil {
			return fmt.Errorf("the snapshot is not known to be stored: %w", err)
		}
	}
	return nil
}

// errEndUnknown refuses a snapshot only at this core, and only for now.
var errEndUnknown = errors.New("this core cannot tell whether the snapshot ends within a group")

// Place returns the branch and the proof for a snapshot before a position, unless that is not in the log's history,
// or may lie within a group. The log must hold a barrier that was proposed since the position was read.
func Place(log *store.Log, next subscribe.Position) (none metadata.Snapshot, _ error) {
	block, unread := blockAt(log, next.Index-1)
	placed, err := placeInHistory(log, next, block.Proof())
	if err != nil {
		return none, err
	}
	if unread != nil && !splitsNoGroup(log, next.Index, unread) {
		return none, fmt.Errorf("%w: %w", errEndUnknown, unread)
	}
	if err := block.CheckEnd(next.Index - 1); err != nil {
		return none, fmt.Errorf("%w: %w", publish.ErrInvalid, err)
	}
	return placed, nil
}

// placeInHistory takes the proof that the log has for the command before the position.
func placeInHistory(log *store.Log, next subscribe.Position, logged stream.Proof) (none metadata.Snapshot, _ error) {
	index := next.Index - 1
	given, err := next.ReadProof()
	if err != nil {
		return none, fmt.Errorf("%w: %w", publish.ErrInvalid, err)
	}
	last := log.Last().NextIndex() - 1
	branch, err := log.BranchOf(index)
	if err != nil {
		return none, err
	}
	current := log.Epoch()
	placed := metadata.Snapshot{Branch: branch, Proof: cmp.Or(logged, given.Proof)}
	if given.Trail != 0 && given.Trail == logged.Trail { // The counts differ if a restore has ended amid the block.
		return placed, nil
	}
	// The newest block recalls the latest forks, and the snapshot's own block the earlier ones.
	refusal := next.Prove(current, log.Last().Branch)
	if _, unknown := errors.AsType[*history.UnknownHistoryError](refusal); unknown {
		refusal = next.Prove(current, branch)
	}
	switch {
	case refusal != nil:
		return none, refusal
	case index > last:
		return none, fmt.Errorf("%w: it is at index %d, and the log ends at %d", publish.ErrAhead, index, last)
	case given.Trail != 0 && given.Proof != placed.Proof:
		return none, &history.UnknownHistoryError{Was: next.Epoch, Epoch: current.NumberBefore(branch, index+1)}
	}
	return placed, nil
}

// blockAt returns a command's block, or the zero one with an error.
func blockAt(log *store.Log, index uint64) (stream.Block, error) {
	number, err := log.FindBlock(index)
	if err != nil {
		return stream.Block{}, err
	}
	block, err := log.ReadBlock(number)
	if err != nil {
		return stream.Block{}, err
	}
	return block, nil
}

// splitsNoGroup reports whether that is known of a snapshot without its last block, which unread has kept from being read.
//
// No group spans two blocks. And of the snapshots in what is trimmed, the cores take only one at the last block's end,
// or one in what this core has trimmed alone. That was up to format 4.
func splitsNoGroup(log *store.Log, next uint64, unread error) bool {
	damage, damaged := errors.AsType[*store.DamageError](unread)
	return log.Last().Format < stream.Format7 || errors.Is(unread, store.ErrTrimmed) || damaged && next == damage.Hole.Indexes.Next
}
