package stream

// An epoch that a restore has undone may have begun with the same commands as the restored one. It is recalled
// among the forks, like an ancestor, so that its readers undo no more than differs.

import "slices"

// Recalling returns the restored epoch e with a fork for another, if they are known to share commands and e has room.
// Each comes with the branch that its backup ended in.
func (e Epoch) Recalling(branch Branch, other Epoch, otherBranch Branch) Epoch {
	forks := slices.Collect(e.Forks)
	if len(forks) >= MaxForks || slices.ContainsFunc(forks, func(f Fork) bool { return f.Parent == other.Number }) {
		return e
	}
	shared := uint64(1)
	for _, f := range slices.Concat(forks, slices.Collect(branch.Forks), slices.Collect(other.Forks), slices.Collect(otherBranch.Forks)) {
		theirs := other.namesBefore(otherBranch, f.FirstIndex)
		if slices.ContainsFunc(e.namesBefore(branch, f.FirstIndex), func(name uint64) bool { return slices.Contains(theirs, name) }) {
			shared = max(shared, f.FirstIndex)
		}
	}
	if shared == 1 {
		return e
	}
	// Sharing stops at the first fork before an index, so this one must hide none, and be hidden by none.
	place := 1
	for place < len(forks) && forks[place].FirstIndex >= shared {
		place++
	}
	var earlier []byte
	for _, f := range slices.Insert(forks, place, Fork{shared, other.Number})[1:] {
		earlier = f.append(earlier)
	}
	e.earlier = string(earlier)
	return e
}

// withoutOne drops the last fork of an undone epoch, or else that of the oldest ancestor. The ancestors' numbers
// fall, while an undone epoch comes after one that it was restored from.
func withoutOne(forks []Fork) []Fork {
	dropped, ancestor := len(forks)-1, forks[0].Parent
	for i, f := range forks {
		if f.Parent > ancestor {
			dropped = i
		}
		ancestor = min(ancestor, f.Parent)
	}
	return slices.Delete(forks, dropped, dropped+1)
}

// namesBefore returns the numbers that each identify the commands before an index. Only a drawn one does.
func (e Epoch) namesBefore(branch Branch, index uint64) (names []uint64) {
	for number := range e.Sharing(index) {
		if number >= 1<<EpochRandomBits {
			names = append(names, max(number, branch.Before(index)))
		}
	}
	return names
}

// RecallingAs returns e with the earlier forks of another.
func (e Epoch) RecallingAs(other Epoch) Epoch {
	e.earlier = other.earlier
	return e
}
