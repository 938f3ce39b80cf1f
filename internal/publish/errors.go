package publish

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
)

// Why a snapshot is refused, apart from a *subscribe.EpochError and a *subscribe.TrimmedError.
var (
	ErrOutdated = errors.New("the cluster already has a snapshot that is as new")
	ErrAhead    = errors.New("the snapshot is ahead of the log")
	ErrTooLarge = errors.New("a snapshot is at most 4 GiB")
	ErrInvalid  = errors.New("the snapshot is refused")
	ErrUnnamed  = fmt.Errorf("%w: it needs the index, from 1, and the epoch of the last command that it includes", ErrInvalid)
)

// Codes are how refusals travel.
var Codes = map[error]connect.Code{
	ErrOutdated: connect.CodeAlreadyExists, ErrAhead: connect.CodeOutOfRange,
	ErrInvalid: connect.CodeInvalidArgument, ErrTooLarge: connect.CodeInvalidArgument,
}

// refusal is a cause in a core's own words.
type refusal struct {
	cause error
	text  string
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.cause }
