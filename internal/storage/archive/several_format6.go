package archive

// A cluster in format 6 may have several archives, which v0.5.0 has registered. It deletes only what all were found to
// have at one time, so a writer that arrives ends the others' answers. Single runs would then never move the retention,
// unless each also read the other stores. With one archive, nothing here does anything.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

// answerForAll is answer for a single run.
func (s *session) answerForAll(ctx context.Context) error {
	const rounds = 2 // The first answer ends those that have grown old, and so brings up their questions.
	err := s.answer(ctx)
	for round := 0; round < rounds && err == nil && s.Registry != nil; round++ {
		asked, unread := s.Registry.ConfirmOthers(ctx, s.id)
		if !asked {
			break
		}
		s.answeredAt = time.Now() // It was not away, and its next answer must not end those.
		err = s.answer(ctx)
		if unread != nil {
			s.logger().Info("the cores delete nothing until another archive's writer follows", "cause", unread)
			break
		}
	}
	return err
}

// AnswerFor answers the question of the archive with an id, if a store is the very one that this writer has registered.
func (w *Writer) AnswerFor(ctx context.Context, id string, q metadata.Question) error {
	w.id = id
	place, err := w.placeOf(ctx, id)
	if err != nil {
		return err
	}
	if place.Marking != MarkedHere {
		return fmt.Errorf("%s may be a copy: this machine and these credentials have never registered it", w.Store)
	}
	found, err := w.find(ctx, q.LastIndex)
	if err := errors.Join(err, w.checkUnmarked(ctx)); err != nil {
		return err
	}
	return w.Registry.Confirm(ctx, q, found)
}
