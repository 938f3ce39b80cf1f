package archive

// A core of v0.5.0 could not replay the exchange of a token. Until the first in format 7, the archive's last report stands in for one.
// It tells a copy only from another that has since got further commands.

import (
	"context"
	"fmt"
)

// checkAgainstReport refuses a new writer at a store that has never been as far as the archive was reported to be.
// A store that has only lost objects still has its end.
func (s *session) checkAgainstReport(ctx context.Context) error {
	// A report outlasts a blackout only if the commands before it do. But a core that has missed one may tell of an undone report.
	isComparable := s.reached.Number != 0 && s.reached.Branch.Number <= s.head.Last.Branch.Number
	reach := max(s.reached.NextIndex(), s.tip.NextIndex)
	if s.Registry == nil || !s.pass.at.IsZero() || !isComparable || reach >= s.claimed.Load() {
		return nil
	}
	standing, err := s.Registry.Standing(ctx, s.id)
	if err != nil || !standing.Reported || reach >= standing.Claimed || standing.Token != "" || standing.Replace {
		return err
	}
	return &RefusedError{fmt.Errorf("%s: %w", s.Store, errOutdated)}
}
