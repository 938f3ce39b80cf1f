package history

import (
	"errors"

	"tidewater.example/tidewater/internal/stream"
)

// Position is where a reader stands. It identifies all commands before it.
type Position struct {
	// Index is the next index wanted, at least 1.
	Index uint64
	// Epoch is that of the commands before Index, or 0 if unknown.
	Epoch uint64
	// Proof is the text of the Proof of the command before Index, or empty.
	Proof string
}

// Prove is Judge for callers that pass on an error. It returns nil, or a *RefusalError.
func (p Position) Prove(epoch stream.Epoch, branch stream.Branch) error {
	l := Lineage{epoch, branch}
	switch verdict := l.Judge(p); verdict.Answer {
	case Same:
		return nil
	case Undone:
		return &RefusalError{l, NewEpochError(p.Epoch, l.Number(), verdict.Kept)}
	default:
		return &RefusalError{l, &UnknownHistoryError{Was: p.Epoch, Epoch: l.Number()}}
	}
}

// ProveCommand is Prove for a caller that asks after one command, and may submit it again if that is undone.
// A command that was under way in a crash may be ordered again under a new number, and no name shows whether it is the same.
// So it counts as undone only if it is from before the history's founding, and that took over no command at its index.
//
// restoredBefore is the index after the restored log, or 0 if the history began empty.
func (l Lineage) ProveCommand(index, epoch, restoredBefore uint64) error {
	err := Position{Index: index + 1, Epoch: epoch}.Prove(l.Epoch, l.Branch)
	if err != nil && (epoch >= l.Epoch.Number || index < restoredBefore) {
		return &UnknownHistoryError{Was: epoch, Epoch: l.Number()}
	}
	if undo, is := errors.AsType[*EpochError](err); is {
		undo.Gone = true
	}
	return Final(err)
}

// Admits is Prove for a node that is about to serve the block at the position. Without an error, false means not
// yet: the node may be behind. A position that the lineage Forgets passes, so the block's own must judge it next.
func (p Position) Admits(epoch stream.Epoch, branch stream.Branch) (bool, error) {
	l := Lineage{epoch, branch}
	if l.Ahead(p) {
		return false, nil
	}
	if l.Forgets(p) {
		return true, nil
	}
	err := p.Prove(epoch, branch)
	return err == nil, err
}

// acceptsAny is also for a chunk's number, which is no place in a history: its reader checks the chunk's epoch.
func (p Position) acceptsAny(epoch stream.Epoch) bool {
	formatted := epoch.Parent == 0 && epoch.Number != stream.FirstEpoch
	return p.Epoch == 0 || stream.IsChunk(p.Index) || p.Epoch == stream.FirstEpoch && formatted
}
