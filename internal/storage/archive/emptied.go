package archive

// An emptied or half-copied archive must not pass for a new one, or its writer would leave out all that the cores have
// trimmed. Whatever tells of its past may be what the copy lacks. So it is a new archive that has a mark, from before
// its id until its first blocks. And a start that a writer has chosen for want of any blocks hides none that come back.

import (
	"context"
	"errors"
	"io/fs"
	"slices"
)

// newMark has newText in a new archive, and is then emptied, since a writer needs no right to delete. It has a dot, so
// a store with nothing else counts as empty.
const newMark, newText = ".new", "This archive has no blocks yet.\n"

// openOrEmpty is Open, but takes a store without epochs too.
func openOrEmpty(ctx context.Context, store Store) (*Archive, error) {
	a, err := Open(ctx, store)
	if errors.Is(err, ErrNoArchive) {
		return &Archive{store: store}, nil
	}
	return a, err
}

// checkBeginning lets an epoch without blocks leave out the commands before a point only if the archive cannot have had
// them, or an operator gives them up. Its failure is no refusal, since a copy may be under way.
func (s *session) checkBeginning(ctx context.Context, a *Archive, oldest Point) error {
	gap := Gap{s.bounds().oldest, oldest}
	if s.Registry == nil || gap.End.NextIndex <= gap.After.NextIndex {
		return nil
	}
	if explained, err := s.pastExplains(ctx, a, oldest); explained || err != nil {
		return err
	}
	if isNew, err := s.isNew(ctx); isNew || err != nil {
		return err
	}
	s.withdrawClaim(ctx, gap.After)
	return s.askToGiveUp(gap, &LackError{End: gap.End, Trimmed: true})
}

// pastExplains reports whether the earlier epochs account for what is before a point. If they have some of the
// restored history, joinedToPast sees to the rest. If they can be read and have none, the restore went back behind them.
func (s *session) pastExplains(ctx context.Context, a *Archive, oldest Point) (bool, error) {
	if past, err := a.inheritedBy(ctx, s.epoch); past != nil || err != nil {
		return err == nil, err
	}
	earlier := a.before(s.epoch)
	for _, folder := range earlier {
		if _, err := readManifest(ctx, s.store, folder); IsLoss(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return len(earlier) > 0 && s.begins == (start{}) && oldest.NextIndex <= s.Bootstrap.Epoch.FirstIndex, nil
}

// isNew reports whether the archive has never had a block. A copy may have been made into a store with the mark.
func (s *session) isNew(ctx context.Context) (bool, error) {
	marked, err := hasNewMark(ctx, s.store)
	if !marked || movesOf(s.id) > 0 {
		return false, err
	}
	standing, err := s.Registry.Standing(ctx, s.id)
	return err == nil && !standing.Reported, err
}

// markIfEmpty marks a store as a new archive, unless it has something under some names. Whoever has emptied it may
// have left the last archive's mark, as 'rm *' does. In a file system an empty folder counts, since a copy may begin with those.
func markIfEmpty(ctx context.Context, store Store, names []string) error {
	for _, name := range names {
		bucket, is := store.(Bucket)
		if !is {
			return unmarkIfCopied(ctx, store)
		}
		if found, err := bucket.HasObjects(ctx, name); err != nil {
			return err
		} else if found {
			return unmarkIfCopied(ctx, store)
		}
	}
	return put(ctx, store, newMark, []byte(newText))
}

// unmarkIfCopied is for a store in which objects were just seen. A new archive gets its id before those, so one that
// still has none is not new, whatever mark a late first writer has left at its original.
func unmarkIfCopied(ctx context.Context, store Store) error {
	if _, err := readID(ctx, store); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return emptyNewMark(ctx, store)
}

func hasNewMark(ctx context.Context, store Store) (bool, error) {
	content, err := get(ctx, store, newMark, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && string(content) == newText, err
}

func emptyNewMark(ctx context.Context, store Store) error {
	if marked, err := hasNewMark(ctx, store); !marked {
		return err
	}
	return put(ctx, store, newMark, nil)
}

// markFirst notes that a writer is about to begin an epoch with a start. The mark is named as a receipt, so that every
// release deletes it with that start.
func (s *session) markFirst(ctx context.Context, begins start) error {
	return s.putReceipt(ctx, s.start(begins))
}

// readStart returns the one that counts, or the zero one. That is the highest, unless it is a first start that would hide runs.
func (e *epoch) readStart(ctx context.Context) (counts start, _ error) {
	starts, err := listAll(ctx, e.store, e.starts(), parseStart)
	if err != nil || len(starts) == 0 {
		return counts, err
	}
	counts = starts[len(starts)-1]
	for _, lower := range slices.Backward(starts[:len(starts)-1]) {
		if isFirst, err := has(ctx, e.store, e.start(counts)+receiptSuffix); !isFirst {
			return counts, err
		}
		if hides, err := e.hidesRuns(ctx, counts, lower); err != nil {
			return counts, err
		} else if hides {
			counts = lower
		}
	}
	return counts, nil
}

// hidesRuns reports whether readers get runs from a lower start that they do not get from a higher one.
func (e *epoch) hidesRuns(ctx context.Context, higher, lower start) (bool, error) {
	if lower.oldest.Block >= higher.oldest.Block {
		return false, nil
	}
	next := lower.first.Block + 1
	for _, branch := range e.forks {
		_, run, err := e.runsAround(ctx, branch, blockTarget(next))
		if err != nil || (run != (runName{}) && run.firstBlock <= max(higher.first.Block, next)) {
			return err == nil, err
		}
	}
	return false, nil
}
