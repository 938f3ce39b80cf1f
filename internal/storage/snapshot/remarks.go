package snapshot

// In format 5, a core proposes only the deletions that format 6 would grant. facts.Remark says how it asks for the looks.

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/storage/trim"
)

// remarking belongs to the chores.
type remarking struct {
	// besideOldCore is what HasOldCore said last. At reviewAt it is asked again, and an open question is repeated.
	besideOldCore bool
	reviewAt      time.Duration
}

func mayAskByRemark(state facts.State) bool {
	return state.TakesRemarks() && len(state.AskedArchives()) > 0
}

// retainsByRemark is false beside a core of v0.4.0, since a writer that calls that one hears no question.
func (k *Keeper) retainsByRemark(ctx context.Context, survey trim.Survey) bool {
	if !mayAskByRemark(k.state()) {
		return false
	}
	if (survey.Leading || survey.Tight || k.besideOldCore) && k.now() >= k.reviewAt {
		k.besideOldCore = k.HasOldCore(ctx)
		if question, open := k.state().OpenExpiry(); open && survey.Leading && !k.besideOldCore {
			_ = k.decide(ctx, facts.Remark{Expire: &question}.Motion()) // for the cores that have restarted, until it is settled
		}
		k.reviewAt = k.now() + longestAskRest
	}
	return !k.besideOldCore
}

// expireByRemark asks for looks, and deletes as much as those have found so far.
func (k *Keeper) expireByRemark(ctx context.Context, motion facts.Expire) (err error) {
	if err := k.decide(ctx, facts.Remark{Expire: &motion}.Motion()); err != nil {
		return err
	}
	state := k.state()
	if motion.Before, err = state.Rehearse(motion, k.Log.Last()); err != nil || motion.Before <= state.DeletedBefore() {
		return err
	}
	return k.decide(ctx, motion)
}

// proposeTrim is decideAsSeen for a trim that may need looks.
func (k *Keeper) proposeTrim(ctx context.Context, motion facts.Trim) error {
	if !k.state().TakesRemarks() {
		return decideAsSeen(ctx, k, motion)
	}
	if mayAskByRemark(k.state()) && !k.HasOldCore(ctx) {
		if err := k.decide(ctx, facts.Barrier{}); err != nil { // This core may have yet to hear of a report.
			return err
		}
		before, err := k.state().Rehearse(motion, k.Log.Last())
		if err != nil {
			return err
		}
		motion.Before = min(motion.Before, before)
	}
	motion.AskedIn = 0 // A core of v0.4.0 would stop at that field.
	return decideAsSeen(ctx, k, motion)
}
