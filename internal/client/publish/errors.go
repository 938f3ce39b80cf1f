package publish

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// Why a snapshot is refused, apart from a *ConflictError, a *subscribe.EpochError and a *subscribe.TrimmedError.
var (
	ErrOutdated     = errors.New("the cluster already has a snapshot that is as new")
	ErrAhead        = errors.New("the snapshot is ahead of the log")
	ErrTooLarge     = errors.New("a snapshot is at most 4 GiB")
	ErrEmpty        = errors.New("nothing was published: the state is empty")
	ErrNotAllowed   = errors.New("these credentials were issued without the right to publish these snapshots")
	ErrInvalid      = errors.New("the snapshot is refused")
	ErrUnnamed      = fmt.Errorf("%w: it needs the index, from 1, and the epoch of the last command that it includes", ErrInvalid)
	ErrTooManyLines = fmt.Errorf("%w: %d applications have snapshots already; retire one", ErrInvalid, stream.MaxLines)
)

// Why an operator's change to a line is refused.
var (
	ErrNoSuchSnapshot = errors.New("the cluster has no such snapshot")
	ErrNameTaken      = errors.New("that application has snapshots already")
)

// ConflictError refuses a snapshot because its line has other bytes at the same index. It is an ErrOutdated.
type ConflictError struct {
	// Winner is the snapshot that the cluster keeps.
	Winner subscribe.Snapshot
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("the cluster has a snapshot with other bytes at index %d (%d bytes, sha256 %x); "+
		"the states need not differ, but if that one is wrong, withdraw it", e.Winner.Index, e.Winner.Size, e.Winner.Hash)
}

func (*ConflictError) Unwrap() error { return ErrOutdated }

// Codes are how refusals travel.
var Codes = map[error]connect.Code{
	ErrOutdated: connect.CodeAlreadyExists, ErrAhead: connect.CodeOutOfRange,
	ErrInvalid: connect.CodeInvalidArgument, ErrTooLarge: connect.CodeInvalidArgument,
	ErrNotAllowed: connect.CodePermissionDenied, ErrNoSuchSnapshot: connect.CodeNotFound, ErrNameTaken: connect.CodeAlreadyExists,
}

// ToConnect returns an error as the API has it.
func ToConnect(err error) error {
	for cause, code := range Codes {
		if !errors.Is(err, cause) {
			continue
		}
		answer := connect.NewError(code, err)
		if conflict, ok := errors.AsType[*ConflictError](err); ok {
			if detail, err := connect.NewErrorDetail(&v1.SnapshotConflict{Winner: conflict.Winner.Proto()}); err == nil {
				answer.AddDetail(detail)
			}
		}
		return answer
	}
	return subscribe.ToConnect(err)
}

// refusalOf undoes ToConnect for a publisher. It returns nil if another core may take the snapshot.
func refusalOf(err error) error {
	e, ok := errors.AsType[*connect.Error](err)
	if !ok || !connect.IsWireError(err) {
		return nil
	}
	for _, detail := range e.Details() {
		value, _ := detail.Value() // nil if it is of an unknown type
		if conflict, ok := value.(*v1.SnapshotConflict); ok {
			if winner, err := subscribe.SnapshotOf(conflict.GetWinner()); err == nil {
				return &ConflictError{Winner: winner}
			}
		}
	}
	if e.Code() == Codes[ErrNotAllowed] && strings.Contains(e.Message(), ErrNotAllowed.Error()) { // a revoked holder gets the code too
		return refusal{ErrNotAllowed, e.Message()}
	}
	for _, cause := range []error{ErrOutdated, ErrAhead, ErrInvalid} {
		if e.Code() == Codes[cause] {
			return refusal{cause, e.Message()}
		}
	}
	return nil
}

// refusal is a cause in a core's own words.
type refusal struct {
	cause error
	text  string
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.cause }
