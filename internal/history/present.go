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

// PresentAfter returns the Present of a history that ends with a block.
func PresentAfter(epoch stream.Epoch, last stream.Header) Present {
	l, next := Lineage{epoch, last.Branch}, last.NextIndex()
	p := Present{LastEpoch: epoch.NumberBefore(l.Branch, next), NextEpoch: l.Number()}
	p.Index, p.Epoch = next, p.LastEpoch
	if p.NextEpoch > p.LastEpoch {
		p.Epoch = max(l.forkNumber(next), p.LastEpoch+1)
	}
	if last.Format >= stream.Format7 {
		p.Proof = l.proofAt(next)
	}
	return p
}

// Has reports whether the present's proof shows that its history has all commands before a position.
func (p Present) Has(at Position) bool {
	proof, _ := p.ReadProof() // a damaged proof is no evidence
	return proof.Lineage != Lineage{} && proof.Lineage.Judge(at).Answer == Same
}
