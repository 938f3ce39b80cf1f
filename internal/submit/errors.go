package submit

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/stream"
)

// The root package exports and documents these.
var (
	ErrRefused     = errors.New("refused")
	ErrUnknown     = errors.New("outcome unknown")
	ErrTooLarge    = errors.New("a command is at most 1 MiB (1,048,576 bytes)")
	ErrExpired     = errors.New("the sequence number was used so long ago that its index and its bytes are no longer known")
	ErrConflict    = errors.New("other bytes were committed under this client id and sequence number")
	ErrForeign     = errors.New("the client id belongs to another name than the one in these credentials")
	ErrForgotten   = errors.New("the cores do not know this client, or no longer")
	ErrSequenceGap = errors.New("the client's earlier commands are not all committed")
	ErrDenied      = errors.New("no core accepts this client")
	ErrClosed      = errors.New("the client is closed")
)

var (
	errFollowsRefusal = errors.New("an earlier command was refused")
	errSuperseded     = conflictError("another process has resumed this client id")
	errRefusedUnheard = conflictError("a command that was sent again was refused after its Submit had timed out; resume again, and wait for its answer")
	errAmbiguous      = conflictError("a command that was sent again may have been committed or refused, so the client cannot tell where to go on; " +
		"read the stream to see which commands were committed, and dial without resuming")
)

// conflictError is ErrConflict in other words.
type conflictError string

func (e conflictError) Error() string { return string(e) }

func (conflictError) Unwrap() error { return ErrConflict }

// UnknownError ends a command that may yet be delivered, at most once.
type UnknownError struct {
	// Client and Seq name the command. Seq is 0 if its number is not known.
	Client, Seq uint64
	// Cause says why the wait ended.
	Cause error
}

func (e *UnknownError) Error() string {
	if e.Seq == 0 {
		return fmt.Sprintf("%v for a command of client %d: %v", ErrUnknown, e.Client, e.Cause)
	}
	return fmt.Sprintf("%v for command %d of client %d: %v", ErrUnknown, e.Seq, e.Client, e.Cause)
}

// Unwrap returns ErrUnknown and the cause.
func (e *UnknownError) Unwrap() []error { return []error{ErrUnknown, e.Cause} }

func refusal(cause error) error { return fmt.Errorf("%w: %w", ErrRefused, cause) }

// whyEnded returns the error of a context that has ended, with its cause. A cause that is how
// another command ended, as in an errgroup, is only quoted: it would pass for this one's end.
func whyEnded(ctx context.Context) error {
	err, cause := ctx.Err(), context.Cause(ctx)
	switch {
	case errors.Is(cause, ErrRefused) || errors.Is(cause, ErrUnknown) || errors.Is(cause, ErrExpired):
		return fmt.Errorf("%w: %s", err, cause.Error())
	case errors.Is(cause, err):
		return cause
	}
	return fmt.Errorf("%w: %w", err, cause)
}

// CheckSize refuses a command that is too large.
func CheckSize(data []byte) error {
	if len(data) > stream.MaxCommandBytes {
		return refusal(fmt.Errorf("%w, and this one has %d", ErrTooLarge, len(data)))
	}
	return nil
}
