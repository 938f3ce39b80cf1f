package subscribe

import "tidewater.example/tidewater/internal/stream"

// lineage is what a node or a block tells of its history. The zero lineage stands for any.
type lineage struct {
	epoch  stream.Epoch
	branch stream.Branch
}

func lineageOf(block *stream.Signed) lineage { return lineage{block.Epoch, block.Branch} }

// number is the epoch of the history's next command.
func (l lineage) number() uint64 { return max(l.epoch.Number, l.branch.Number) }

// newestFork is where the history's last epoch begins.
func (l lineage) newestFork() uint64 { return max(l.epoch.FirstIndex, l.branch.FirstIndex, 1) }

// precedes reports whether a restore or a blackout has led from l to another.
func (l lineage) precedes(other lineage) bool { return l.number() != 0 && other.number() > l.number() }

// position returns that of an index in the history. It has no epoch if the branch does not recall that.
func (l lineage) position(index uint64) Position {
	recalled := l.branch.Before(index) == 0
	for f := range l.branch.Forks {
		recalled = recalled || f.FirstIndex <= index
	}
	if !recalled {
		return Position{Index: index}
	}
	return Position{Index: index, Epoch: l.epoch.NumberBefore(l.branch, index)}
}
