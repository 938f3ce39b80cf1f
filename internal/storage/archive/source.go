package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"tidewater.example/tidewater/internal/stream"
)

// Forever is the last block of a Range that has no end.
const Forever = math.MaxUint64

// Source is where a Writer gets a log: from running cores, or from a data folder. It is safe for concurrent use.
// Calls that name an epoch fail if the log is of another.
type Source interface {
	// Head describes the log. If current is set, that has all that was acknowledged before the call.
	Head(ctx context.Context, current bool) (Head, error)
	// Runs hands over the blocks of a range, in order, as signed runs. It waits for those that are yet to come.
	// It fails with a *LackError at a block that it will never have.
	Runs(ctx context.Context, r Range, take func(run Signed, lastBlock uint64) error) error
	// Checkpoint returns the newest at or before a block, or else the oldest. It is empty if there is none after
	// the block above.
	Checkpoint(ctx context.Context, epoch, block, above uint64) (Signed, error)
	// AskForCheckpoint has running cores make one, unless they have one after the block above.
	AskForCheckpoint(ctx context.Context, epoch, above uint64) error
	// Snapshot opens one that Head has named.
	Snapshot(ctx context.Context, s stream.Snapshot) (io.ReadCloser, error)
}

// Range is blocks of an epoch, from First to Last.
type Range struct{ Epoch, First, Last uint64 }

// Head describes a log.
type Head struct {
	Manifest Signed
	// First and Oldest have the Number and FirstIndex of its first block, and of the first that readers may have.
	First, Oldest stream.Header
	Last          stream.Header
	// Snapshots are those that the metadata names.
	Snapshots []stream.Snapshot
	// Replaced are those that the cores keep only for archives.
	Replaced []stream.Snapshot
	// Revocations are in PEM.
	Revocations []byte
}

// Epoch returns the log's.
func (h Head) Epoch() (stream.Epoch, error) {
	manifest, err := decodeManifest(h.Manifest)
	return manifest.Bootstrap.Epoch, err
}

// ErrNoSnapshot says that some core lacks a snapshot, and that no other has sent it.
var ErrNoSnapshot = errors.New("no core that answers has it")

// LackError says that a source has no good copy of some blocks, and expects none.
type LackError struct {
	// End is that of the last of those.
	End Point
	// Trimmed tells deleted blocks from damaged ones.
	Trimmed bool
	// Replaced says that they are of an epoch before the source's.
	Replaced bool
}

func (e *LackError) Error() string {
	if e.Replaced {
		return "a restore has since replaced the log"
	}
	if e.Trimmed {
		return fmt.Sprintf("the log is trimmed before index %d", e.End.NextIndex)
	}
	return fmt.Sprintf("the log is damaged before index %d", e.End.NextIndex)
}

// RefusedError is a failure that no further try will cure.
type RefusedError struct{ Cause error }

func (e *RefusedError) Error() string { return e.Cause.Error() }
func (e *RefusedError) Unwrap() error { return e.Cause }

func refuse(format string, args ...any) error { return &RefusedError{fmt.Errorf(format, args...)} }

func isA[E error](err error) bool {
	_, is := errors.AsType[E](err)
	return is
}
