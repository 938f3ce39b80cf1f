package tidewater

// A program may answer an EpochError with From(FirstIndex). That position has no epoch, and would accept a history
// from which a second restore has taken earlier commands too. So the process recalls each undo until a
// subscription has applied a command from there, and gives such a position the epoch that it kept.

import (
	"errors"
	"slices"
	"sync"
)

// maxUndos bounds those that nobody answers. The oldest is forgotten.
const maxUndos = 4096

// undo is the position that an EpochError has sent a reader of a cluster back to.
type undo struct {
	cluster string
	kept    Position
}

// undos belongs to the process, since a program may start over with a new Subscriber or Receiver.
var undos struct {
	sync.Mutex
	open []undo
}

// asKept returns a position with its epoch and its proof, if it has none and answers an undo.
func (r Reader) asKept(from Position) Position {
	undos.Lock()
	defer undos.Unlock()
	for _, u := range undos.open {
		if from.Epoch == 0 && u.cluster == r.cluster && u.kept.Index == from.Index {
			return u.kept
		}
	}
	return from
}

// noteUndo takes the error that ends a subscription from a position, and returns it.
func (r Reader) noteUndo(from Position, err error) error {
	e, undone := errors.AsType[*EpochError](err)
	if !undone {
		return err
	}
	r.closeUndo(from)
	if e.KeptEpoch() != 0 {
		kept := Position{Index: e.FirstIndex, Epoch: e.KeptEpoch(), Proof: e.KeptProof()}
		undos.Lock()
		defer undos.Unlock()
		undos.open = append(undos.open[max(len(undos.open)+1-maxUndos, 0):], undo{r.cluster, kept})
	}
	return err
}

// closeUndo says that a reader has left a position for good.
func (r Reader) closeUndo(from Position) {
	undos.Lock()
	defer undos.Unlock()
	i := slices.IndexFunc(undos.open, func(u undo) bool {
		return u.cluster == r.cluster && u.kept.Index == from.Index && u.kept.Epoch == from.Epoch
	})
	if i >= 0 {
		undos.open = slices.Delete(undos.open, i, i+1)
	}
}
