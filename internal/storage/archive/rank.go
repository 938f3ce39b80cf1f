package archive

// Numbers order histories, and a wrong clock can give an earlier one the higher number. So a writer notes each branch
// that a majority of the cores has left for one with a lower number, and readers pass over those.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

const undoneFolder = "undone"

// undoneBranches lies outside the epoch's folder, which v0.4.0 must be able to empty.
func (e epochFolder) undoneBranches() string           { return undoneFolder + "/" + e.String() }
func (e epochFolder) undoneBranch(b branchName) string { return e.undoneBranches() + "/" + b.String() }

func (e *epoch) loadUndone(ctx context.Context) (err error) {
	if e.forks[len(e.forks)-1].number == 0 {
		return nil
	}
	e.undone, err = listAll(ctx, e.store, e.undoneBranches(), parseBranch)
	var undone, rest []branchName
	for _, b := range e.forks {
		if slices.Contains(e.undone, b) {
			undone = append(undone, b)
		} else {
			rest = append(rest, b)
		}
	}
	e.forks = slices.Concat(undone, rest)
	return err
}

// rivalsOf returns the branches that readers would prefer to a log's.
func (e *epoch) rivalsOf(head Head) []branchName {
	return slices.DeleteFunc(slices.Clone(e.forks), func(b branchName) bool {
		return b.number <= head.Last.Branch.Number || slices.Contains(e.undone, b)
	})
}

// goesBeyond reports whether the archive has an epoch that replaces another.
func (a *Archive) goesBeyond(folder epochFolder) bool {
	return slices.ContainsFunc(a.epochs, func(e epochFolder) bool { return e.compare(folder) > 0 })
}

// checkRank sees to it that readers of the archive get the cores' history, or refuses to go on. It overrules neither
// a restore, which the authority has ranked, nor another writer.
func (s *session) checkRank(ctx context.Context) error {
	if s.Registry == nil {
		return nil
	}
	a, err := Open(ctx, s.store)
	if errors.Is(err, ErrNoArchive) {
		return nil
	} else if err != nil {
		return err
	}
	replaced := a.goesBeyond(s.epochFolder) || slices.Contains(s.undone, branchOf(s.head.Last))
	rivals := s.rivalsOf(s.head)
	if !replaced && len(rivals) == 0 {
		return nil
	}
	head, manifest, err := s.ask(ctx, true) // Only a majority's word since then shows that the head is not just stale.
	if err != nil || manifest.folder() != s.epochFolder || head.Last.Branch != s.head.Last.Branch {
		return cmp.Or(err, errOtherHistory)
	}
	if !replaced {
		return s.overrule(ctx, rivals)
	}
	err = refuse("%s has a history that replaced the one that the cores go on with, so a restore from it "+
		"would take the wrong one; begin a new archive, with --register and --replace", s.Store)
	return errors.Join(err, s.report(ctx, stream.Header{}, err.Error()))
}

// overrule notes some branches as undone. If the archive begins within those, it first begins anew.
func (s *session) overrule(ctx context.Context, rivals []branchName) error {
	_, common, err := s.lastInCommon(ctx)
	if err == nil && common.Block < s.begins.first.Block {
		err = s.startAtSource(ctx, max(s.begins.rank+1, s.head.Last.Branch.Number), false)
	}
	for _, branch := range rivals {
		if err == nil {
			err = put(ctx, s.store, s.undoneBranch(branch), nil)
		}
	}
	if err != nil {
		return err
	}
	return s.loadUndone(ctx)
}
