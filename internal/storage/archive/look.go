package archive

// Before the cores delete commands, they ask whether each registered archive still has them. The answer rests on
// nothing but what its store shows then.

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
)

// Finding says that the archive with an id has a log's commands before NextIndex, but for those that it has given up.
type Finding struct {
	ID string
	// Epoch and Branch are the log's.
	Epoch, Branch, NextIndex uint64
	// Arrives is as in facts.ConfirmArchive.
	Arrives bool
}

// Look finds how many of a source's commands, up to an index, a store has. It fails unless that holds the archive with
// an id, or a copy.
func Look(ctx context.Context, store Store, id string, source Source, lastIndex uint64) (Finding, error) {
	return (&Writer{Store: store, Source: source, id: id}).look(ctx, lastIndex)
}

// CheckPlace fails unless a store is the very one that an id stands for.
func CheckPlace(ctx context.Context, store Store, id string) error {
	place, err := (&Writer{Store: store}).placeOf(ctx, id)
	if err == nil && place.Marking != MarkedHere {
		err = fmt.Errorf("%s may be a copy of the archive: no writer has registered it from here. If it is the "+
			"archive itself, run 'tidewater archive' here once with --register", store)
	}
	return err
}

// answer looks at the store, if the cluster waits for that.
func (w *Writer) answer(ctx context.Context) error {
	if w.Registry == nil {
		return nil
	}
	standing, err := w.Registry.Standing(ctx, w.id)
	if err != nil {
		return err
	}
	if standing.Question != (facts.Question{}) {
		wasAway := time.Since(w.answeredAt) > 2*noteEvery
		found, err := w.look(ctx, standing.Question.LastIndex)
		if err != nil {
			return err
		}
		found.Arrives = wasAway
		if err := w.Registry.Confirm(ctx, standing.Question, found); err != nil {
			return err
		}
	}
	w.answeredAt = time.Now()
	return nil
}

// answerForAll is for a single run, whose look will not count when another archive's writer comes.
func (w *Writer) answerForAll(ctx context.Context) error {
	if err := w.answer(ctx); err != nil || w.Registry == nil {
		return err
	}
	if err := w.Registry.ConfirmOthers(ctx, w.id); err != nil {
		w.logger().Info("the cores' retention needs a writer with --follow for another archive", "cause", err)
	}
	// To look at the others is not to be away, or the next answer would end those very looks.
	w.answeredAt = time.Now()
	return w.answer(ctx) // An earlier run's look may have ended only now.
}

func (w *Writer) look(ctx context.Context, lastIndex uint64) (Finding, error) {
	if err := w.checkID(ctx); err != nil {
		return Finding{}, err
	}
	head, manifest, err := w.ask(ctx, false)
	if err != nil {
		return Finding{}, err
	}
	found := Finding{ID: w.id, Epoch: manifest.Charter.Epoch.Number, Branch: head.Last.Branch.Number, NextIndex: head.Oldest.FirstIndex}
	e, err := (&Archive{store: w.Store}).openEpoch(ctx, manifest.folder())
	if isMissing(err) { // No writer has run since a restore.
		return found, nil
	}
	if err == nil {
		found.NextIndex, err = e.unbrokenFrom(ctx, head, lastIndex)
	}
	return found, cmp.Or(err, w.checkID(ctx))
}

// unbrokenFrom returns the first of a log's indexes that the epoch should have and lacks, or one past lastIndex.
func (e *epoch) unbrokenFrom(ctx context.Context, head Head, lastIndex uint64) (nextIndex uint64, _ error) {
	tip, shared := e.sharedWith(head.Last.Branch)
	h, err := e.latest(ctx, tip)
	if err != nil {
		return 0, err
	}
	at := later(h.First, pointBefore(head.Oldest))
	for step, err := range h.steps(ctx, at) {
		if err != nil {
			return 0, err
		}
		if at.NextIndex > lastIndex || (step.isHole() && !step.gapError().Accepted) {
			break
		}
		at = step.End
	}
	return max(min(at.NextIndex, shared), head.Oldest.FirstIndex), nil
}
