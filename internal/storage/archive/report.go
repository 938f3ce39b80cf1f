package archive

// The cores keep all that a writer does not claim for its archive. So a writer takes its claim back as soon as it finds
// that the archive has lost what they still have.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewater.example/tidewater/internal/stream"
)

const lostText = "it has lost commands, which are being copied again"

// claim outlasts a session.
type claim struct {
	// claimed is the index before which the cluster may take the archive to have all.
	claimed atomic.Uint64
	// lacking says that the archive may lack blocks before its end, which the source has.
	lacking atomic.Bool
}

// word is what a report says. In an idle stream only its time moves, with each run, and that outdates a clone until there is a token.
type word struct {
	time      stream.Time
	nextIndex uint64
	problem   string
}

// noted is what the archive says of its end.
type noted struct {
	end stream.Header
	// receipt says that the epoch has one, which it gets with its first runs.
	receipt bool
}

// noteProgress moves the archive's end, and then tells the Registry.
func (s *session) noteProgress(ctx context.Context, problem string) error {
	last := s.reach()
	if last.Number == 0 {
		return nil
	}
	if last != s.noted.end {
		if err := s.moveEnd(ctx, last); err != nil {
			return err
		}
		s.noted.end = last
	}
	err := s.passToken(ctx, passTokenEvery)
	if errors.Is(err, errOutdated) {
		return err
	}
	if errors.Is(err, errInDoubt) {
		err = nil
	}
	return cmp.Or(s.report(ctx, last, problem), err) // A full store takes no token, and the cores must hear of that.
}

// reaches reports whether one end is at least as far on as another.
func reaches(a, b stream.Header) bool {
	return a.Branch.Number > b.Branch.Number || (a.Branch.Number == b.Branch.Number && a.Number >= b.Number)
}

func (s *session) moveEnd(ctx context.Context, last stream.Header) error {
	if err := s.checkID(ctx); err != nil {
		return err
	}
	end, err := s.readEnd(ctx)
	if err != nil && !IsLoss(err) {
		return err
	}
	if slices.Contains(s.undone, branchOf(end)) {
		end = stream.Header{}
	}
	if s.Registry != nil && end.Branch.Number > max(last.Branch.Number, s.head.Last.Branch.Number) {
		return errOtherHistory
	}
	if !reaches(end, s.noted.end) {
		if err := s.checkSince(ctx, pointOf(end)); err != nil {
			return err
		}
	}
	if reaches(last, end) { // An end that is further on stays, as the witness of what is lost.
		if err := s.writeEnd(ctx, last); err != nil {
			return err
		}
	}
	if !s.noted.receipt {
		if err := emptyNewMark(ctx, s.store); err != nil {
			return err
		}
		if err := put(ctx, s.store, s.receipt(), nil); err != nil {
			return err
		}
		s.noted.receipt = true
	}
	return nil
}

// checkSince tells a store that was put back from a slower writer's word, when the end has gone back to a point.
func (s *session) checkSince(ctx context.Context, end Point) error {
	h, err := s.current(ctx)
	if err != nil {
		return err
	}
	for step, err := range h.steps(ctx, later(h.First, end)) {
		if err != nil {
			return err
		}
		if step.isHole() && !step.gapError().Accepted {
			s.rolledBack.Store(true)
			s.lacking.Store(true)
			s.withdrawClaim(ctx, step.After)
			return errRolledBack
		}
	}
	return nil
}

// withdrawClaim has the cores keep all, if they take the archive to go beyond a point. The writer goes on even if
// they do not answer, since a core without a majority still gives what it has.
func (s *session) withdrawClaim(ctx context.Context, has Point) {
	if s.claimed.Load() <= has.NextIndex {
		return
	}
	if err := s.report(ctx, stream.Header{}, lostText); err != nil {
		s.logger().Warn("the cores may delete what the archive lacks", "error", err)
	}
}

// reassure is a survey, after which the session repeats its claim if another writer has taken that back.
func (s *session) reassure(ctx context.Context) error {
	if s.Registry == nil {
		return s.survey(ctx)
	}
	standing, unknown := s.Registry.Standing(ctx, s.id)
	if err := s.survey(ctx); err != nil {
		return err
	}
	if unknown == nil && standing.Claimed != 0 && standing.Claimed < s.claimed.Load() {
		s.reporting <- struct{}{}
		s.told = nil
		<-s.reporting
	}
	return nil
}

// report tells the Registry what is news. It claims nothing while the archive is lacking.
func (s *session) report(ctx context.Context, reach stream.Header, problem string) error {
	s.reporting <- struct{}{}
	defer func() { <-s.reporting }()
	if s.lacking.Load() {
		reach, problem = stream.Header{}, cmp.Or(problem, lostText)
	}
	news := word{reach.Time, reach.NextIndex(), problem}
	if s.Registry == nil || (s.told != nil && *s.told == news) {
		return nil
	}
	if err := s.markPlace(ctx); err != nil {
		return err
	}
	if reach.Number == 0 { // That wipes the time by which the next writer would know a clone.
		_ = s.markIfOutdated(ctx, "") // The cores must hear of a loss even if the store takes nothing.
	}
	s.told = nil
	s.claimed.Store(max(s.claimed.Load(), news.nextIndex)) // A report that fails may yet be decided.
	if err := s.Registry.Report(ctx, s.id, s.Epoch, reach, problem); err != nil {
		return fmt.Errorf("the cores have not taken word of how far the archive reaches: %w", err)
	}
	s.told = &news
	s.claimed.Store(news.nextIndex)
	return nil
}
