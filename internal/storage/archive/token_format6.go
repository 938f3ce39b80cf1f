package archive

// A core of v0.5.0 could not replay the exchange of a token. Until format 7, the archive's last report stands in for one.
// It tells a copy only from another that has since got further commands.

import (
	"context"
	"fmt"
)

// checkAgainstReport refuses a new writer at a store that has never been as far as the archive was reported to be.
// A store that has only lost objects still has its end.
func (s *session) checkAgainstReport(ctx context.Context) error {
	isComparable := s.reached.Number != 0 && branchOf(s.reached) == branchOf(s.head.Last)
	isBehind := max(s.reached.NextIndex(), s.tip.NextIndex) < s.claimed.Load()
	if s.Registry == nil || !s.pass.at.IsZero() || !isComparable || !isBehind {
		return nil
	}
	standing, err := s.Registry.Standing(ctx, s.id)
	if err != nil || !standing.Reported || standing.HasToken || standing.Replace {
		return err
	}
	return &RefusedError{fmt.Errorf("%s: %w", s.Store, errOutdated)}
}
