package history

import (
	"slices"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/stream"
)

// Answer says what a history has of a reader's commands.
type Answer uint8

const (
	// Unknown is the answer for which there is no evidence.
	Unknown Answer = iota
	// Same says that it has them all.
	Same
	// Undone says that it has left the reader's history at some index.
	Undone
)

// Verdict is an Answer about a position.
type Verdict struct {
	Answer Answer
	// Kept is set for Undone. It is the position after the last command that both histories have.
	Kept Position
}

// Judge compares the commands before a position with those of the history.
//
// A history of which p is Ahead may yet become p's own. Ask then only if it is known to be the cluster's.
func (l Lineage) Judge(p Position) Verdict {
	if p.acceptsAny(l.Epoch) || p.Index <= 1 || p.Epoch == l.Epoch.NumberBefore(l.Branch, p.Index) {
		return Verdict{Answer: Same}
	}
	proof, _ := p.ReadProof() // a damaged proof is no evidence
	theirs := proof.Lineage
	kept := l.lastCommon(p, theirs)
	assert.That(kept.Index <= p.Index, "a reader keeps no more than it has")
	switch {
	case kept.Index == p.Index:
		return Verdict{Answer: Same}
	case kept.Index > 1:
		kept.Proof = theirs.proofAt(kept.Index)
		return Verdict{Undone, kept}
	case kept.Index == 1, l.beganApart(p, theirs):
		return Verdict{Undone, Position{Index: 1}}
	}
	return Verdict{Answer: Unknown}
}

// lastCommon returns the last position, up to p, for which the history and the reader have a common name.
// It returns the zero one if there is none. Names change only at forks, so no other index needs a look.
func (l Lineage) lastCommon(p Position, theirs Lineage) Position {
	indexes := slices.Concat([]uint64{p.Index}, l.forkIndexes(), theirs.forkIndexes())
	slices.Sort(indexes)
	for _, index := range slices.Backward(indexes) {
		if index > p.Index {
			continue
		}
		if l.answersTo(p.Epoch, index) {
			return Position{Index: index, Epoch: p.Epoch}
		}
		for _, name := range theirs.names(index) {
			if isDrawn(name) && l.answersTo(name, index) {
				return Position{Index: index, Epoch: name}
			}
		}
	}
	return Position{}
}

// beganApart reports whether the history and the reader's are known to stem from different empty logs.
func (l Lineage) beganApart(p Position, theirs Lineage) bool {
	own, other := l.origin(), theirs.origin()
	if own != 0 && other != 0 {
		return own != other
	}
	// A reader may give FirstEpoch for any origin.
	return p.Epoch < own && p.Epoch != stream.FirstEpoch || l.Number() < other
}

// isDrawn reports whether a number is one history's alone. The first release counted its epochs from 1.
func isDrawn(number uint64) bool { return number >= 1<<stream.EpochRandomBits }

// Ahead reports whether a position is of a later stretch than any in the lineage, which may then be out of date.
func (l Lineage) Ahead(p Position) bool { return !p.acceptsAny(l.Epoch) && p.Epoch > l.Number() }

// Forgets reports whether a position may lie in a branch of the history that is too old for the lineage to
// recall. The block at its index has an older lineage, which can tell.
func (l Lineage) Forgets(p Position) bool {
	oldest := l.oldestBlackout()
	if p.Index >= oldest.FirstIndex || p.Epoch >= oldest.Parent {
		return false
	}
	return p.Epoch >= slices.Min(slices.Collect(l.Epoch.Sharing(p.Index)))
}
