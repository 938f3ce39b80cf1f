package history

import "tidewater.example/tidewater/internal/stream"

// Present is where a history ends, as a read index tells it.
type Present struct {
	// Position is after the last command, and a state that is as far with the same epoch has only the history's
	// commands. After a blackout, a state that is further on in LastEpoch may have commands that a rollback has
	// undone. So until the next command, the epoch here is the number of the fork itself.
	Position
	// LastEpoch is that of the last command, and NextEpoch that of the commands to come.
	LastEpoch, NextEpoch uint64
}

// Present returns that of the history, if it ends before the index next and has a format in force.
func (l Lineage) Present(next uint64, format stream.Format) Present {
	p := Present{LastEpoch: l.Epoch.NumberBefore(l.Branch, next), NextEpoch: l.Number()}
	p.Position = Position{Index: next, Epoch: l.PresentEpoch(next), Proof: l.ProofAt(next, format)}
	return p
}

// PresentEpoch returns the epoch of the Present of the history, if it ends before the index next.
func (l Lineage) PresentEpoch(next uint64) uint64 {
	last := l.Epoch.NumberBefore(l.Branch, next)
	if l.Number() == last {
		return last
	}
	return max(l.forkNumber(next), last+1) // v0.5.0 may have drawn the very next number for the branch
}

// Has reports whether the present's proof shows that its history has all commands before a position.
func (p Present) Has(at Position) bool {
	proof, _ := p.ReadProof() // a damaged proof is no evidence
	return proof.Lineage != Lineage{} && proof.Lineage.Judge(at).Answer == Same
}

// Proves reports whether a position names the history's own commands before it. Unlike a reader's, one that
// would be accepted in any history does not. The history must have reached the position.
func (l Lineage) Proves(at Position) bool {
	return at.Index <= 1 || !at.acceptsAny(l.Epoch) && l.Judge(at).Answer == Same
}
