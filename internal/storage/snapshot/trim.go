package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/storage/trim"
	"tidewater.example/tidewater/internal/stream"
)

// lookPatience is how long a call for a trim waits for looks at the archives.
const lookPatience = 3 * stream.Promise

// After it has asked the fleet, a retention rests so many times as long as that took, up to a limit.
const askRestRatio, longestAskRest = 20, 5 * stream.Promise

// trimming is how far the log has followed the facts. Keeper.mu guards it.
type trimming struct {
	// plan is the latest, and pastSnapshots says that no line holds it back.
	plan          trim.Plan
	pastSnapshots bool
	advice        trim.Advice
	failing       bool
	// informed says that a majority has been found to have nothing of format 2 left to inherit.
	informed bool
	// unanswered is that of the last trim whose patience has ended, at unansweredAt.
	unanswered   inquiry
	unansweredAt time.Duration
}

// inquiry is a trim's question. It is in the block askedIn, and no look that answers it began before askedAt.
type inquiry struct {
	before, askedIn uint64
	askedAt         time.Duration
}

// Trim has every core give up the commands before an index, unless a line needs them.
func (k *Keeper) Trim(ctx context.Context, beforeIndex uint64, pastSnapshot bool) (oldestIndex uint64, err error) {
	if !pastSnapshot {
		err = k.awaitInheritance(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("nothing was trimmed: this core cannot hear from a majority whether there is a snapshot; try again: %w", err)
	}
	if floor, lost := floorOfLost(k.state(), k.finder(ctx)); beforeIndex > floor && !pastSnapshot {
		return 0, facts.Verdict{Refusal: facts.Needed, Text: fmt.Sprintf("nothing was trimmed: in %s no core has a good copy of the snapshot at index %d, or none that answers, "+
			"and new depots need the log from index %d; publish it again or a newer one, or add --past-snapshot", facts.LineName(lost.Application), lost.Index, floor)}.Err()
	}
	if err := k.decideTrim(ctx, facts.Trim{Before: beforeIndex, PastSnapshot: pastSnapshot}); err != nil {
		return 0, err
	}
	if err := k.applyTrim(); err != nil {
		return 0, fmt.Errorf("the trim is decided, but this core cannot make it yet: %w", err)
	}
	oldest, err := k.Log.OldestAfterTrim(k.state().TrimPoint())
	return min(oldest.FirstIndex, max(k.state().TrimPoint(), 1)), err
}

// decideTrim has the registered archives looked at first, if the trim needs that.
func (k *Keeper) decideTrim(ctx context.Context, motion facts.Trim) error {
	err := k.proposeTrim(ctx, motion)
	if !isUnseen(err) {
		return err
	}
	asked, err := k.inquire(ctx, motion.Before)
	if err != nil {
		return err
	}
	motion.AskedIn = asked.askedIn
	due := k.now() + lookPatience
	for !k.state().AskedArchives().HaveAnswered(motion.AskedIn) && k.now() < due {
		if err := k.Tasks.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
	if err = k.proposeTrim(ctx, motion); isUnseen(err) {
		k.mu.Lock()
		k.unanswered, k.unansweredAt = asked, k.now()
		k.mu.Unlock()
	}
	return err
}

func isUnseen(err error) bool {
	refused, is := errors.AsType[*facts.RefusedError](err)
	return is && refused.Refusal == facts.Unseen
}

// inquire puts a trim's question. A repeat keeps the last one, but no number of repeats keeps it beyond a look's life.
func (k *Keeper) inquire(ctx context.Context, before uint64) (inquiry, error) {
	now := k.now()
	k.mu.Lock()
	last, since := k.unanswered, now-k.unansweredAt
	k.mu.Unlock()
	if last.before == before && since < facts.RepeatWithin && now-last.askedAt < facts.LookLife {
		return last, nil
	}
	state := k.state()
	var question facts.Motion = facts.Inquire{Before: before}
	if state.TakesRemarks() {
		question = facts.Remark{Inquire: &facts.Inquire{Before: before}}.Motion()
	}
	err := k.decide(ctx, question)
	return inquiry{before, k.state().Inquiry.AskedIn, now}, err
}

// finder returns a function that asks whether any core has a snapshot. Its calls share one wait.
func (k *Keeper) finder(ctx context.Context) func(facts.Snapshot) bool {
	deadline := sync.OnceValue(func() time.Time { return k.Tasks.Now().Add(stream.Promise) })
	return func(s facts.Snapshot) bool {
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
	// A core that refills proposes nothing, nor does one of v0.4.0. So the leader acts for those, once they are low.
	survey.Tight = k.Tight != nil && (k.Tight() && k.Away() == "" || survey.Leading && survey.AnyLow)
	survey.ByRemark = k.retainsByRemark(ctx, survey)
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
	if plan.Motion == nil || k.awaitInheritance(ctx) != nil {
		return
	}
	// Whatever the verdict, the next round goes by the facts.
	if expire, expires := plan.Motion.(facts.Expire); expires && survey.ByRemark {
		_ = k.expireByRemark(ctx, expire)
	} else {
		_ = k.decide(ctx, plan.Motion)
	}
}

// limitToSubscriptions lets a plan delete only on a fresh answer. To ask a large fleet is much work, so it rests in between.
func (k *Keeper) limitToSubscriptions(ctx context.Context, plan trim.Plan) trim.Plan {
	began := k.now()
	if began < k.askAt {
		plan.Motion, plan.Subscriptions = nil, k.plan.Subscriptions
		return plan
	}
	plan = plan.Limit(k.Hold(ctx, k.state()), k.state())
	rest := min(askRestRatio*(k.now()-began), longestAskRest)
	if plan.Subscriptions != "" {
		rest = max(rest, stream.Promise)
	}
	k.askAt = k.now() + rest
	return plan
}

// advise works out the retention's part of the status, and logs what is new in it.
func (k *Keeper) advise(survey trim.Survey, plan trim.Plan) {
	used, free, err := k.Log.Space()
	if err != nil { // The core logs that.
		return
	}
	room := used + free - k.ReserveBytes - k.Headroom()
	advice := survey.Advise(trim.Room{Oldest: k.Log.Oldest().FirstIndex, Bytes: room, BytesPerSecond: k.Log.Growth()})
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
func (k *Keeper) beginsTooLateFor(state facts.State, name string) bool {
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
