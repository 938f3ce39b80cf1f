package snapshot

// Until format 7 is in force, the log has neither wishes nor a motion by which an archive's writer deletes. The writer
// does the same all the same, and the cores make up the rest from the motions of format 6.

import (
	"cmp"
	"context"
	"errors"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/stream"
)

// inquire puts a trim on record, as facts.State.InquiredTrim reads it. It returns the index before which that deletes.
func (k *Keeper) inquire(ctx context.Context, motion facts.Trim) (before uint64, err error) {
	archived, _ := k.state().Archives.Floor()
	before = min(motion.Before, archived)
	// Other cores may be doing the same. Whichever overtakes this one finishes the job.
	decide := func(m facts.Motion) {
		if verdict := k.decide(ctx, m); !isRefusal(verdict, facts.Overtaken) {
			err = cmp.Or(err, verdict)
		}
	}
	state := k.state()
	if state.WaitingTrim(k.Log.Last()) >= before {
		return before, nil
	}
	if state.Inquiry.Expiring >= before { // A lower Expire would not be recorded. This withdraws the higher one.
		decide(facts.Retain{Version: state.KeepsVersion, Keeps: state.Keeps})
	}
	decide(facts.Inquire{Before: before})
	state = k.state()
	decide(facts.Expire{Version: state.KeepsVersion, Generation: state.Cores.Generation, Before: before, Reach: motion.Reach()})
	return before, err
}

// tendInquiry acts on the writers' answers. Every core does, since the leader may be of v0.5.0.
func (k *Keeper) tendInquiry(ctx context.Context) {
	state := k.state()
	if len(state.Archives) == 0 || state.FormatInForce() != stream.Format6 || k.Away() != "" {
		return
	}
	if trim, waits := state.InquiredTrim(); waits {
		k.finishTrim(ctx, state, trim)
	}
	for _, renewal := range renewals(state, k.Log.Last()) {
		_ = k.decide(ctx, renewal) // The next round tries again.
	}
}

// finishTrim makes a trim whose last answer has just come, or calls it off.
func (k *Keeper) finishTrim(ctx context.Context, state facts.State, trim facts.Trim) {
	var answeredAt stream.Time
	for _, a := range state.Archives {
		answeredAt = max(answeredAt, a.Look.Time)
	}
	var obstacle error
	switch {
	case trim.AskedIn <= k.Log.Charter().Opener.Number:
		obstacle = errors.New("the cluster has been restored")
	case !state.Archives.HaveAnswered(trim.AskedIn):
	case answeredAt.Add(facts.LookLife) < k.Log.Last().Time:
		obstacle = errors.New("the writer's answer has grown old")
	default:
		if err := k.decideTrim(ctx, trim); isRefusal(err, facts.Needed) {
			obstacle = err
		}
	}
	if obstacle != nil && k.decide(ctx, state.Cancellation()) == nil {
		k.Logger.Warn("called off a trim that has waited for the archive's writer", "before", trim.Before, "cause", obstacle)
	}
}

// renewals keeps the answers of some archives' writers alive until the last has answered too. Otherwise writers that
// never run at one time would stop the retention. So the last answer, and only that, is sure to be fresh at a deletion.
func renewals(state facts.State, last stream.Header) (motions []facts.Motion) {
	var awaited bool
	for _, name := range state.Archives.Names() {
		switch a := state.Archives[name]; {
		case a.Look.Expiring <= state.DeletedBefore():
			awaited = true
		case a.Look.Time.Add(facts.LookLife/2) < last.Time:
			look := facts.Look{Expiring: a.Look.Expiring, NextIndex: a.Look.Expiring + 1}
			motions = append(motions, facts.ConfirmArchive{ID: a.ID, Look: look, Branch: last.Branch.Number})
		}
	}
	if !awaited {
		return nil
	}
	return motions
}
