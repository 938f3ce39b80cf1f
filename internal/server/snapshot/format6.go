package snapshot

// Until format 7 is in force, the log has neither wishes nor a metadata change by which an archive's writer deletes. The writer
// does the same all the same, and the cores make up the rest from the metadata changes of format 6.

import (
	"cmp"
	"context"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

// inquire puts a trim on record, as metadata.State.InquiredTrim reads it. It returns the index before which that deletes.
func (k *Keeper) inquire(ctx context.Context, metaChange metadata.Trim) (before uint64, err error) {
	archived, _ := k.state().Archives.Floor()
	before = min(metaChange.Before, archived)
	// Other cores may be doing the same. Whichever overtakes this one finishes the job.
	decide := func(m metadata.Change) {
		if verdict := k.decide(ctx, m); !isRefusal(verdict, metadata.Overtaken) {
			err = cmp.Or(err, verdict)
		}
	}
	state := k.state()
	if state.WaitingTrim(k.Log.Last()) >= before {
		return before, nil
	}
	if state.Inquiry.Expiring > state.DeletedBefore() { // It would hide a lower Expire, and lend its looks to a higher one.
		decide(state.Withdrawal())
		state = k.state()
	}
	decide(metadata.Inquire{Before: before})
	decide(metadata.Expire{Version: state.KeepsVersion, Generation: state.Cores.Generation, Before: before, Reach: metaChange.Reach()})
	return before, err
}

// tendInquiry acts on the writers' answers to a trim. Every core does, since the leader may be of v0.5.0.
func (k *Keeper) tendInquiry(ctx context.Context) {
	state := k.state()
	trim, waits := state.InquiredTrim()
	if !waits || len(state.Archives) == 0 || k.Away() != "" {
		return
	}
	if trim.AskedIn > k.Log.Bootstrap().Opener.Number {
		k.finishTrim(ctx, state, trim)
		return
	}
	for _, metaChange := range state.Cancellation() {
		if k.decide(ctx, metaChange) != nil {
			return
		}
	}
	k.Logger.Warn("the restore has called off a trim that waited for the archive's writer", "before", trim.Before)
}

// finishTrim deletes what the writers have just found, as far as the snapshots allow. It does so by an Expire, since a
// Trim would be granted on looks of any age, and also if it is ordered after its cancellation.
func (k *Keeper) finishTrim(ctx context.Context, state metadata.State, trim metadata.Trim) {
	expire := metadata.Expire{Version: state.KeepsVersion, Generation: state.Cores.Generation, Before: trim.Before, Reach: trim.Reach()}
	if !expire.Advances(state, k.Log.Last()) {
		return
	}
	floor, _ := Floor(k.finder(ctx))(state.Current(), expire.Reach)
	expire.Before = min(expire.Before, floor)
	if !expire.Advances(state, k.Log.Last()) || k.decide(ctx, expire) != nil {
		return // The next round tries again.
	}
	if deleted := k.state().DeletedBefore(); deleted > state.DeletedBefore() {
		_ = k.decide(ctx, metadata.Trim{Before: deleted}) // It deletes no more, but has the logs search for damage.
	}
}

// finishOnCallersLooks serves the command 'trim' of v0.5.0, which looks at the stores itself. No Expire goes by those
// looks. They count only during the call that has asked for them.
func (k *Keeper) finishOnCallersLooks(ctx context.Context, calledAfter uint64) {
	state := k.state()
	trim, waits := state.InquiredTrim()
	if waits && trim.AskedIn > calledAfter && state.HasLooksOnlyFor(trim) {
		_ = k.decideTrim(ctx, trim) // The caller goes by the metadata.
	}
}
