package history

import (
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// Lineage is what a block, a tick or a node tells of its history.
type Lineage struct {
	Epoch  stream.Epoch
	Branch stream.Branch
}

// Of returns the lineage of a block.
func Of(block *stream.Signed) Lineage { return Lineage{block.Epoch, block.Branch} }

// OfTick returns the lineage of a tick's newest block.
func OfTick(tick stream.Tick) Lineage { return Lineage{tick.Epoch, tick.Branch} }

// Number returns the epoch of the history's next command. It is 0 for the zero Lineage.
func (l Lineage) Number() uint64 { return max(l.Epoch.Number, l.Branch.Number) }

// NewestFork returns the index at which the stretch of that number begins.
func (l Lineage) NewestFork() uint64 { return max(l.Epoch.FirstIndex, l.Branch.FirstIndex, 1) }

// Position returns that of an index in the history. It has no epoch if the lineage has forgotten that.
func (l Lineage) Position(index uint64) Position {
	oldest := l.oldestBlackout()
	if index < oldest.FirstIndex && oldest.Parent > l.Epoch.Number {
		return Position{Index: index}
	}
	return Position{Index: index, Epoch: l.Epoch.NumberBefore(l.Branch, index)}
}

// forkNumber returns the number of the place where a branch begins, or 0 if none begins at the index. It is just
// below the branch's own, which a reader may have from a history in which that branch began earlier.
func (l Lineage) forkNumber(index uint64) uint64 {
	number := l.Branch.Before(index + 1)
	if number <= l.Branch.Before(index) {
		return 0
	}
	return number - 1
}

// names returns the numbers that each stand for the history's commands before an index, the present one first.
// A restore gives the commands that it keeps its own number, and they still answer to their earlier ones.
func (l Lineage) names(index uint64) []uint64 {
	var names []uint64
	branch := l.Branch.Before(index)
	for epoch := range l.Epoch.Sharing(index) {
		names = append(names, max(epoch, branch))
	}
	return names
}

// answersTo reports whether a number stands for the history's commands before an index.
func (l Lineage) answersTo(number, index uint64) bool {
	names := l.names(index)
	return slices.Contains(names, number) || number == l.forkNumber(index) && number > slices.Min(names)
}

// forkIndexes returns where the restores and the blackouts that it recalls begin.
func (l Lineage) forkIndexes() []uint64 {
	var indexes []uint64
	for _, fork := range slices.Concat(slices.Collect(l.Epoch.Forks), slices.Collect(l.Branch.Forks)) {
		indexes = append(indexes, fork.FirstIndex)
	}
	return indexes
}

// oldestBlackout returns the first fork that the branch recalls, or the zero one.
func (l Lineage) oldestBlackout() (oldest stream.Fork) {
	for fork := range l.Branch.Forks {
		oldest = fork
	}
	return oldest
}

// origin returns the epoch in which the history began from an empty log, or 0 if that may be forgotten.
// Every number that stands for one of its commands is at least as high.
func (l Lineage) origin() uint64 {
	keptCommands := slices.Collect(l.Epoch.Sharing(2))
	if len(keptCommands) > stream.MaxForks {
		return 0
	}
	return slices.Min(keptCommands)
}
