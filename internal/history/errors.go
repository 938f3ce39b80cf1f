package history

import (
	"cmp"
	"errors"
	"fmt"
)

// EpochError says that the cluster was restored, formatted or put back from copies, and that it has left the
// reader's history at some index.
type EpochError struct {
	// Was is the reader's epoch, and Epoch the cluster's.
	Was, Epoch uint64
	// FirstIndex is the first index at which the two histories may differ.
	FirstIndex uint64
	// Gone says that the command before the caller's position is known to be undone. Otherwise the cluster
	// cannot tell which commands from FirstIndex on are, and which have come back under a new epoch.
	Gone bool

	// keptEpoch is 0 if it is Was.
	keptEpoch uint64
	keptProof string
}

// NewEpochError returns the error that sends a reader of the epoch was back to the position kept.
func NewEpochError(was, epoch uint64, kept Position) *EpochError {
	e := &EpochError{Was: was, Epoch: epoch, FirstIndex: kept.Index, keptProof: kept.Proof}
	if kept.Epoch != was {
		e.keptEpoch = kept.Epoch
	}
	return e
}

func (e *EpochError) Error() string {
	proof := "no proof"
	if e.keptProof != "" {
		proof = "the proof " + e.keptProof
	}
	fate := "it cannot tell which of them come back, so look in the stream before you submit one again"
	if e.Gone {
		fate = "the command that you asked about is gone"
	}
	return fmt.Sprintf("the cluster was restored from a backup, put back from copies or formatted again (epoch %d, was %d): commands from index %d on may differ; "+
		"%s; undo their effects and subscribe again from there, with epoch %d and %s", e.Epoch, e.Was, e.FirstIndex, fate, e.KeptEpoch(), proof)
}

// KeptEpoch returns that of the position at FirstIndex, or 0 if no command comes before it.
func (e *EpochError) KeptEpoch() uint64 {
	if e.FirstIndex <= 1 {
		return 0
	}
	return cmp.Or(e.keptEpoch, e.Was)
}

// KeptProof returns that of the position at FirstIndex. It may be empty.
func (e *EpochError) KeptProof() string { return e.keptProof }

// UnknownHistoryError says that nothing shows which of a reader's commands the cluster has. It may have all or none.
type UnknownHistoryError struct {
	// Was is the reader's epoch, and Epoch the cluster's.
	Was, Epoch uint64
}

func (e *UnknownHistoryError) Error() string {
	return fmt.Sprintf("cannot tell which of the commands before this position the cluster still has (epoch %d, was %d): "+
		"give the position as it came, with its proof, or else build the state anew from a snapshot or from index 1. "+
		"Before you submit a command again, look for it in the stream", e.Epoch, e.Was)
}

// RefusalError wraps an *EpochError or an *UnknownHistoryError that rests on forks alone, so a block may yet overrule it.
type RefusalError struct {
	// By has judged the position.
	By    Lineage
	cause error
}

func (r *RefusalError) Error() string { return r.cause.Error() }
func (r *RefusalError) Unwrap() error { return r.cause }

// Final returns an error as a reader gets it, once nothing can overrule it.
func Final(err error) error {
	if refusal, is := errors.AsType[*RefusalError](err); is {
		return refusal.cause
	}
	return err
}

// ProvenBefore reports whether an error refuses a position. If so, it returns the index before which the
// reader's commands are known to be the cluster's, which is 1 if none is.
func ProvenBefore(err error) (index uint64, refused bool) {
	if undone, is := errors.AsType[*EpochError](err); is {
		return undone.FirstIndex, true
	}
	if _, is := errors.AsType[*UnknownHistoryError](err); is {
		return 1, true
	}
	return 0, false
}

// Refuses reports whether an error is an *EpochError or an *UnknownHistoryError.
func Refuses(err error) bool {
	_, refused := ProvenBefore(err)
	return refused
}
