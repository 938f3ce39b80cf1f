package restore

// Disks can hold different accepts for a slot. A restore decides among them as a new leader would: a decided block
// stands, and otherwise the highest ballot. A value that was decided is that of every later ballot, so no disk
// overrules a vote that helped to decide it. And a core votes in slot order, so one disk has the whole run that stands,
// unless a core has voted past a gap: see gaps.go.
//
// A leader hears from a majority, and a restore may not. A disk that is lost can have had a still higher ballot,
// which took up the value that loses here. So to leave out any source's accepted commands takes consent.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/storage/store"
)

// hasAccepts reports whether the part ends with blocks that were made of accepts.
func (p part) hasAccepts() bool { return p.end.Block > p.proven().Block }

// withoutOverruled drops the blocks that were made of a disk's accepts, if another source has decided ones that differ.
func withoutOverruled(ctx context.Context, p part, sources []*Source) (part, error) {
	undone := func(s *Source) bool { return p.branch.Replaces(s.Report.Last) || p.branch.Forgets(s.Report.Last) }
	sources = slices.DeleteFunc(slices.Clone(sources), undone)
	overruled := slices.ContainsFunc(sources, func(s *Source) bool { return s.proven().Block >= p.end.Block })
	for block, err := range p.blocks(ctx, p.proven()) {
		if _, lost := errors.AsType[*hole](err); lost {
			break
		}
		if err != nil {
			return p, err
		}
		differs := func(s *Source) bool { return s.Report.Last.Number == block.Number && s.Report.Last != block.Header }
		overruled = overruled || slices.ContainsFunc(sources, differs)
	}
	if overruled {
		p.end, p.branch = p.proven(), p.Report.Last.Branch
	}
	return p, nil
}

// standsUpTo returns the slot up to which no higher ballot has other values than a part's accepts, or 0 if it has none.
func (p part) standsUpTo(all []part) uint64 {
	if !p.hasAccepts() {
		return 0
	}
	last := p.span().Last.LastSlot
	for _, vote := range p.votes {
		if slices.ContainsFunc(all, func(other part) bool { return other.outvotes(vote) }) {
			return min(last, vote.Slot-1)
		}
	}
	return last
}

func (s *Source) outvotes(other store.Vote) bool {
	i, found := slices.BinarySearchFunc(s.votes, other, func(a, b store.Vote) int { return cmp.Compare(a.Slot, b.Slot) })
	return found && s.votes[i].Value != other.Value && s.votes[i].Ballot.Compare(other.Ballot) > 0
}

// votedAfter reports whether the source has a vote for a later slot.
func (s *Source) votedAfter(slot uint64) bool {
	return len(s.votes) > 0 && s.votes[len(s.votes)-1].Slot > slot
}

// doubtRivals notes in a report if the line leaves out commands that a rival has accepted.
func (l line) doubtRivals(ctx context.Context, r *store.Report) error {
	for _, p := range l.rivals {
		has, err := l.hasAcceptsOf(ctx, p)
		if err != nil {
			return err
		}
		if !has {
			r.Doubt = errors.Join(r.Doubt, fmt.Errorf("%s and %s accepted different commands after index %d, "+
				"and neither proves which were acknowledged; those of %[1]s are kept", l.parts[0].name, p.name, l.proven.NextIndex-1))
		}
	}
	return nil
}

func (l line) hasAcceptsOf(ctx context.Context, p part) (bool, error) {
	next, stop := l.pull(ctx, p.Report.Last)
	defer stop()
	for theirs, err := range p.read(ctx, p.proven()) {
		own, ownErr := next(theirs.Number)
		err = cmp.Or(err, ownErr)
		if _, lost := errors.AsType[*hole](err); lost {
			return false, nil
		}
		if err != nil || (theirs.Count > 0 && !bytes.HasPrefix(own.Body, theirs.Body)) {
			return false, err
		}
	}
	return true, nil
}
