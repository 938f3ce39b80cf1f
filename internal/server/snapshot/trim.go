package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/stream"
)

// writerPatience is how long a call for a trim waits for the archive's writer. The trim goes on waiting without it.
const writerPatience = 3 * stream.DeliveryDeadline

// After it has asked the fleet, a retention rests so many times as long as that took, up to a limit.
const askRestRatio, longestAskRest = 20, 5 * stream.DeliveryDeadline

// trimming is how far the log has followed the metadata. Keeper.mu guards it.
type trimming struct {
	// plan is the latest, and pastSnapshots says that no line holds it back.
	plan          retention.Plan
	pastSnapshots bool
	advice        retention.Advice
	failing       bool
	// informed says that a majority has been found to have nothing of format 2 left to inherit.
	informed bool
}

// Trim has every core give up the commands before an index, unless a line needs them. Beside a registered archive it
// fails if that one's writer does not make the trim soon.
func (k *Keeper) Trim(ctx context.Context, beforeIndex uint64, pastSnapshot bool) (oldestIndex uint64, err error) {
	if !pastSnapshot {
		err = k.awaitInheritance(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("nothing was trimmed: this core cannot hear from a majority whether there is a snapshot; try again: %w", err)
	}
	metaChange, calledAfter := metadata.Trim{Before: beforeIndex, PastSnapshot: pastSnapshot}, k.Log.Last().Number
	err = k.decideTrim(ctx, metaChange)
	wished := min(beforeIndex, k.state().WaitingTrim(k.Log.Last()))
	if isRefusal(err, metadata.Unseen) {
		wished, err = k.inquire(ctx, metaChange)
	}
	if err == nil {
		err = k.awaitWriter(ctx, wished, calledAfter)
	}
	if err != nil {
		return 0, err
	}
	if err := k.applyTrim(); err != nil {
		return 0, fmt.Errorf("the trim is decided, but this core cannot make it yet: %w", err)
	}
	oldest, err := k.Log.OldestAfterTrim(k.state().TrimPoint())
	return min(oldest.FirstIndex, max(k.state().TrimPoint(), 1)), err
}

// decideTrim first checks for lost snapshots, of which the metadata know nothing.
func (k *Keeper) decideTrim(ctx context.Context, metaChange metadata.Trim) error {
	if floor, lost := floorOfLost(k.state(), k.finder(ctx)); metaChange.Before > floor && !metaChange.PastSnapshot {
		return metadata.Verdict{Refusal: metadata.Needed, Text: fmt.Sprintf("nothing was trimmed: in %s no core has a good copy of the snapshot at index %d, or none that answers, "+
			"and new depots need the log from index %d; publish it again or a newer one, or add --past-snapshot", metadata.LineName(lost.Application), lost.Index, floor)}.Err()
	}
	return decideAsSeen(ctx, k, metaChange)
}

func isRefusal(err error, why metadata.Refusal) bool {
	refused, is := errors.AsType[*metadata.RefusedError](err)
	return is && refused.Refusal == why
}

// awaitWriter returns nil once the commands before an index are deleted. The call has come after a block.
func (k *Keeper) awaitWriter(ctx context.Context, before, calledAfter uint64) error {
	due := k.now() + writerPatience
	for k.state().DeletedBefore() < before && k.now() < due {
		k.finishOnCallersLooks(ctx, calledAfter)
		if err := k.Tasks.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
	switch state := k.state(); {
	case state.DeletedBefore() >= before:
		return nil
	case state.WaitingTrim(k.Log.Last()) >= before:
		return errors.New("the trim is on record, and waits for the archive's writer; the next run of 'tidewater archive' makes it")
	default:
		return errors.New("the trim has not been made; run 'tidewater archive', and then this again")
	}
}

// Clear takes the answer of an archive's writer, and deletes what has waited for it. A wish may be days old, so this
// asks again what the snapshots and the subscriptions need.
func (k *Keeper) Clear(ctx context.Context, answer metadata.Clear) error {
	state := k.state()
	open, floorOf := state.OpenWishes(k.Log.Last()), Floor(k.finder(ctx))
	limit := func(w metadata.Wish) uint64 {
		floor, _ := floorOf(state.Current(), w.Reach)
		return min(w.Before, floor)
	}
	answer.TrimBefore, answer.ExpireBefore = limit(open.Trim), limit(open.Expiry)
	if answer.ExpireBefore > 0 && !open.Expiry.Urgent && k.Hold != nil {
		answer.ExpireBefore = min(answer.ExpireBefore, k.Hold(ctx, state).Floor)
	}
	return k.decide(ctx, answer)
}

// finder returns a function that asks whether any core has a snapshot. Its calls share one wait.
func (k *Keeper) finder(ctx context.Context) func(metadata.Snapshot) bool {
	deadline := sync.OnceValue(func() time.Time { return k.Tasks.Now().Add(stream.DeliveryDeadline) })
	return func(s metadata.Snapshot) bool {
		ctx, cancel := k.Tasks.WithTimeout(ctx, deadline().Sub(k.Tasks.Now()), nil)
		defer cancel()
		return k.has(s.Snapshot) || k.ask(ctx, ctx, k.otherMembers(), 1, request{Step: has, Snapshot: s}, 0) == nil
	}
}

// applyTrim has the log follow the trim point.
func (k *Keeper) applyTrim() error {
	if !k.writing.TryRLock() {
		return subscribe.ErrClosed
	}
	defer k.writing.RUnlock()
	return k.follower.Follow(k.state())
}

// retain takes the next step that the retentions call for.
func (k *Keeper) retain(ctx context.Context) {
	survey := k.Survey()
	// A core that refills proposes nothing. So the leader acts for it, once it is low.
	survey.Tight = k.Tight != nil && (k.Tight() && k.Away() == "" || survey.Leading && survey.AnyLow)
	staleErr := k.Log.EndStaleSegment(survey.Keeps[survey.Self].Retention.Age, k.Tasks.Now())
	plan, err := survey.Plan(k.Log, k.state(), Floor(k.finder(ctx)))
	if k.Hold != nil && survey.AsksSubscriptions(plan) {
		plan = k.limitToSubscriptions(ctx, plan)
	}
	k.mu.Lock()
	k.plan, k.pastSnapshots = plan, survey.PastSnapshots()
	k.mu.Unlock()
	k.noteTrimming(errors.Join(staleErr, err, k.applyTrim(), k.follower.Anticipate(survey)))
	k.advise(survey, plan)
	if plan.MetaChange == nil || k.awaitInheritance(ctx) != nil {
		return
	}
	_ = k.decide(ctx, plan.MetaChange) // Whatever the verdict, the next round goes by the metadata.
}

// limitToSubscriptions lets a plan delete only on a fresh answer. To ask a large fleet is much work, so it rests in between.
func (k *Keeper) limitToSubscriptions(ctx context.Context, plan retention.Plan) retention.Plan {
	began := k.now()
	if began < k.askAt {
		plan.MetaChange, plan.Subscriptions = nil, k.plan.Subscriptions
		return plan
	}
	plan = plan.Limit(k.Hold(ctx, k.state()), k.state())
	rest := min(askRestRatio*(k.now()-began), longestAskRest)
	if plan.Subscriptions != "" {
		rest = max(rest, stream.DeliveryDeadline)
	}
	k.askAt = k.now() + rest
	return plan
}

// advise works out the retention's part of the status, and logs what is new in it.
func (k *Keeper) advise(survey retention.Survey, plan retention.Plan) {
	used, free, err := k.Log.Space()
	if err != nil { // The core logs that.
		return
	}
	room := used + free - k.ReserveBytes - k.Headroom()
	advice := survey.Advise(retention.Room{Oldest: k.Log.Oldest().FirstIndex, Bytes: room, BytesPerSecond: k.Log.Growth()})
	if plan.Subscriptions != "" {
		advice.Notes = append(advice.Notes, fmt.Sprintf("the log is kept beyond its retention for %s, until a disk is nearly full; "+
			"let each catch up, or run 'tidewater retire' with its name", plan.Subscriptions))
	}
	if k.Away() != "" { // It may have yet to hear the others.
		advice.Notes = nil
	}
	k.mu.Lock()
	was := k.advice
	k.advice = advice
	k.mu.Unlock()
	// Their figures change, so only their number tells of news.
	if texts := slices.Concat(advice.Warnings, advice.Notes); len(texts) > len(was.Warnings)+len(was.Notes) {
		k.Logger.Warn(strings.Join(texts, ". Also, "))
	}
}

// FollowsEveryLine reports whether the log has the commands after each line's newest snapshot, where the cluster does.
func (k *Keeper) FollowsEveryLine() bool {
	state := k.state()
	return !slices.ContainsFunc(state.Applications(), func(name string) bool { return k.beginsTooLateFor(state, name) })
}

// beginsTooLateFor reports whether the log is short, and lacks what the cluster keeps after a line's newest snapshot.
func (k *Keeper) beginsTooLateFor(state metadata.State, name string) bool {
	next := state.Lines[name].Newest().Index + 1
	return next > 1 && state.TrimPoint() <= next && next < k.Log.Oldest().FirstIndex
}

func (k *Keeper) noteTrimming(err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil && !k.failing {
		k.Logger.Warn("could not trim the log", "error", err)
	}
	k.failing = err != nil
}
