package archive

// The cores delete nothing beside a registered archive but on its writer's word. That rests on nothing but what its
// store shows then.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

// Finding says that the archive with an id has a log's commands before NextIndex, but for those that it has given up.
type Finding struct {
	ID string
	// Epoch and Branch are the log's.
	Epoch, Branch, NextIndex uint64
	// Arrives is as in metadata.ConfirmArchive.
	Arrives bool
}

// Reach returns the first of a source's indexes that a store lacks, but looks no further than lastIndex. It fails unless
// the store holds the archive with an id, or a copy. It is for a check by hand, and licenses nothing.
func Reach(ctx context.Context, store Store, id string, source Source, lastIndex uint64) (nextIndex uint64, _ error) {
	w := &Writer{Store: store, Source: source, id: id}
	found, err := w.find(ctx, lastIndex)
	return found.NextIndex, cmp.Or(err, w.checkUnmarked(ctx))
}

// answer lets the cores delete what they wish to, as far as the store has that.
func (s *session) answer(ctx context.Context) error {
	if s.Registry == nil {
		return nil
	}
	standing, err := s.Registry.Standing(ctx, s.id)
	if err == nil && standing.Question != (metadata.Question{}) {
		err = s.answerQuestion(ctx, standing.Question)
	}
	if err == nil {
		s.answeredAt = time.Now()
	}
	return err
}

func (s *session) answerQuestion(ctx context.Context, q metadata.Question) error {
	wasAway := time.Since(s.answeredAt) > 2*noteEvery
	err := s.passToken(ctx, 0)
	unwritable, isUnwritable := errors.AsType[*tokenKeptError](err)
	if err != nil && !isUnwritable {
		return err
	}
	found, err := s.find(ctx, q.LastIndex)
	if err != nil {
		return err
	}
	found.Arrives = wasAway
	if isUnwritable { // Another copy may yet win the token, so only what that has too may go.
		reach := unwritable.kept.reachIn(max(found.Epoch, found.Branch))
		if reach <= s.head.Oldest.FirstIndex {
			return unwritable
		}
		found.NextIndex = min(found.NextIndex, reach)
	}
	return s.Registry.Confirm(ctx, q, found)
}

func (w *Writer) find(ctx context.Context, lastIndex uint64) (Finding, error) {
	if err := w.checkID(ctx); err != nil {
		return Finding{}, err
	}
	head, manifest, err := w.ask(ctx, false)
	if err != nil {
		return Finding{}, err
	}
	found := Finding{ID: w.id, Epoch: manifest.Bootstrap.Epoch.Number, Branch: head.Last.Branch.Number, NextIndex: head.Oldest.FirstIndex}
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
