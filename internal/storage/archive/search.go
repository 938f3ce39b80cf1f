package archive

// Blocks, indexes and times all rise together, so any of them is found by names alone.

import (
	"context"
	"iter"
	"slices"
	"sort"
)

// target says whether a run that ends at a point has come as far as what is sought. If so, all later ones have too.
type target func(end Point) bool

func blockTarget(number uint64) target { return func(end Point) bool { return end.Block >= number } }

// runsNear yields a branch's runs, from the last hour that begins short of a target. Of earlier hours it
// lists a few first names.
func (e *epoch) runsNear(ctx context.Context, branch branchName, reached target) iter.Seq2[runName, error] {
	return func(yield func(runName, error) bool) {
		hours, err := listAll(ctx, e.store, e.branch(branch), parseHour)
		if err != nil {
			yield(runName{}, err)
			return
		}
		// An hour that is empty or cannot be listed counts as past the target, which only starts the scan too early.
		past := sort.Search(len(hours), func(i int) bool {
			for first, err := range e.runsOfHour(ctx, branch, hours[i]) {
				return err != nil || reached(first.end)
			}
			return true
		})
		for _, hour := range hours[max(past-1, 0):] {
			for name, err := range e.runsOfHour(ctx, branch, hour) {
				if !yield(name, err) {
					return
				}
			}
		}
	}
}

func (e *epoch) runsOfHour(ctx context.Context, branch branchName, hour string) iter.Seq2[runName, error] {
	return listed(ctx, e.store, e.branch(branch)+"/"+hour, parseRun)
}

// runsAround returns the last run that is short of a target, and the first that reaches it. Either may be
// the zero name.
func (e *epoch) runsAround(ctx context.Context, branch branchName, reached target) (short, first runName, _ error) {
	for name, err := range e.runsNear(ctx, branch, reached) {
		if err != nil || reached(name.end) {
			return short, name, err
		}
		short = name
	}
	return short, runName{}, nil
}

// lastRun returns the run of a branch that goes furthest, or the zero name.
func (e *epoch) lastRun(ctx context.Context, branch branchName) (runName, error) {
	hours, err := listAll(ctx, e.store, e.branch(branch), parseHour)
	for _, hour := range slices.Backward(hours) {
		names, err := listAll(ctx, e.store, e.branch(branch)+"/"+hour, parseRun)
		if err != nil {
			return runName{}, err
		}
		if len(names) > 0 {
			return names[len(names)-1], nil
		}
	}
	return runName{}, err
}
