package archive

// A core of v0.5.0 could not replay the exchange of a token. Until the first in format 7, the time of the last reported
// block stands in for one. Each run moves that, and it never falls within a history, whatever its epochs and branches.

import (
	"context"
	"fmt"

	"tidewater.example/tidewater/internal/stream"
)

// checkAgainstReport refuses a store that has never been as far as the archive was reported to be.
// A store that has only lost objects still has its end, and one without any end is no copy that could pass for whole.
func (w *Writer) checkAgainstReport(ctx context.Context, standing Standing) error {
	if standing.Replace {
		return nil
	}
	a, err := openOrEmpty(ctx, w.Store)
	if err != nil {
		return err
	}
	hasEnd := false
	for _, folder := range a.epochs {
		e := &epoch{store: w.Store, epochFolder: folder}
		end, err := e.readEnd(ctx)
		if err != nil && !isA[*DamageError](err) {
			return err
		}
		lastRun, err := e.timeOfLastRun(ctx) // A slower writer may have put the end back.
		if err != nil || max(end.Time, lastRun) >= standing.ReportedTime {
			return err
		}
		hasEnd = end.Number != 0
	}
	if !hasEnd {
		return nil
	}
	return &RefusedError{fmt.Errorf("%s: %w", w.Store, errOutdated)}
}

// checkAgainstClaim compares indexes too. After a fast clock the time stands still, or an undone epoch has a later one.
func (s *session) checkAgainstClaim(ctx context.Context) error {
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

func (e *epoch) timeOfLastRun(ctx context.Context) (latest stream.Time, _ error) {
	branches, err := listAll(ctx, e.store, e.branches(), parseBranch)
	if err != nil {
		return 0, err
	}
	for _, branch := range branches {
		run, err := e.lastRun(ctx, branch)
		if err != nil {
			return 0, err
		}
		latest = max(latest, run.end.Time)
	}
	return latest, nil
}
