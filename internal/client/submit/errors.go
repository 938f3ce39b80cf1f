package submit

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/stream"
)

// The root package exports and documents these.
var (
	ErrRefused         = errors.New("refused")
	ErrUnknown         = errors.New("outcome unknown")
	ErrTooLarge        = errors.New("a command is at most 1 MiB (1,048,576 bytes)")
	ErrExpired         = errors.New("the sequence number was used so long ago that its index and its bytes are no longer known")
	ErrConflict        = errors.New("other bytes were committed under this client id and sequence number")
	ErrForeign         = errors.New("the client id belongs to another session, or to another name than the one in these credentials")
	ErrForgotten       = errors.New("the cores do not know this client, or have lost commands of it")
	ErrSequenceGap     = errors.New("the client's earlier commands are not all committed")
	ErrTooManySessions = errors.New("no room for another session: end unused ones, which ListSessions names")
	ErrDenied          = errors.New("no core accepts this client")
	ErrClosed          = errors.New("the client is closed")
)

var (
	// ErrSuperseded is ErrConflict for a process that is shut out.
	ErrSuperseded     error = conflictError("another process has opened this session")
	errFollowsFailure       = fmt.Errorf("%w, since one has failed", ErrSequenceGap)
)

// conflictError is ErrConflict in other words.
type conflictError string

func (e conflictError) Error() string { return string(e) }

func (conflictError) Unwrap() error { return ErrConflict }

// HistoryError says that a session is not the one that its application last saw.
type HistoryError struct {
	Session string
	// Client and LastSeq are the session's id and last number now. Both are 0 if the cores have none of that name.
	Client, LastSeq uint64
}

func (e *HistoryError) Error() string {
	if e.Client == 0 {
		return fmt.Sprintf("the cores have no session %s, and no client with that id: it was ended or "+
			"forgotten, or the cluster was restored or formatted since. "+
			"Only the stream can tell which of its commands are committed. The id 0 opens a new session", e.Session)
	}
	return fmt.Sprintf("the session %s was restored from a backup or begun anew, and ends at number %d now. "+
		"To go on from there, open it with the id %d", e.Session, e.LastSeq, e.Client)
}

// Unwrap returns ErrForgotten.
func (e *HistoryError) Unwrap() error { return ErrForgotten }

// UnknownError ends a command that may yet be delivered, at most once.
type UnknownError struct {
	// Client and Seq name the command.
	Client, Seq uint64
	// Cause says why the wait ended.
	Cause error
}

func (e *UnknownError) Error() string {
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
	case errors.Is(cause, ErrRefused) || errors.Is(cause, ErrUnknown) || errors.Is(cause, ErrExpired) || errors.Is(cause, ErrRejected):
		return fmt.Errorf("%w: %s", err, cause.Error())
	case errors.Is(cause, err):
		return cause
	}
	return fmt.Errorf("%w: %w", err, cause)
}

// CheckCommand refuses a command that is too large, or has a bad key.
func CheckCommand(key string, data []byte) error {
	if err := stream.CheckKey(key); err != nil {
		return refusal(err)
	}
	if len(data) > stream.MaxCommandBytes {
		return refusal(fmt.Errorf("%w, and this one has %d", ErrTooLarge, len(data)))
	}
	return nil
}
