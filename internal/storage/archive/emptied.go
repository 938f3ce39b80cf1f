package archive

// The highest start counts for good. So a writer that took an emptied or half-copied archive for a new one would hide all that
// the cores have trimmed, even after those objects are back.

import (
	"context"
	"errors"
	"slices"
)

func (s *session) hasNoOtherEpoch(ctx context.Context) (bool, error) {
	a, err := Open(ctx, s.store)
	if errors.Is(err, ErrNoArchive) {
		return true, nil
	}
	return err == nil && slices.Equal(a.epochs, []epochFolder{s.epochFolder}), err
}

// checkIsNew lets an archive without blocks begin after a gap only if it never had any, or an operator gives those up. Its
// failure is no refusal, since a copy may be under way.
func (s *session) checkIsNew(ctx context.Context, gap Gap) error {
	if s.Registry == nil {
		return nil
	}
	standing, err := s.Registry.Standing(ctx, s.id)
	if wasUsed := standing.Reported || s.hadBlocks.Load() || movesOf(s.id) > 0; err != nil || !wasUsed {
		return err
	}
	s.withdrawClaim(ctx, gap.After)
	return s.askToGiveUp(gap, &LackError{End: gap.End, Trimmed: true})
}
