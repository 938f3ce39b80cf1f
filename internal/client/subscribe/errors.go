package subscribe

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node/progress"
)

// ErrStalled ends a subscription that has waited too long for a command that exists.
var ErrStalled = errors.New("the cores have committed it and are in touch, but it does not arrive; see tidewater status --fleet")

// KeptElsewhereError is one core's TrimmedError for an index that another has.
type KeptElsewhereError struct{ *TrimmedError }

func (e KeptElsewhereError) Error() string {
	return e.TrimmedError.Error() + " here, but another core keeps more"
}

func (e KeptElsewhereError) Unwrap() error { return e.TrimmedError }

// ToConnect gives an error its code and detail on the network.
func ToConnect(err error) error {
	if e, ok := errors.AsType[*TrimmedError](err); ok {
		detail := &v1.Trimmed{OldestIndex: e.Oldest, Archive: e.Archive}
		if kept, ok := errors.AsType[KeptElsewhereError](err); ok {
			detail.KeptElsewhere = true
			return rpc.WithDetail(connect.NewError(connect.CodeOutOfRange, kept), detail)
		}
		return rpc.WithDetail(connect.NewError(connect.CodeOutOfRange, e), detail)
	}
	if e, ok := errors.AsType[*EpochError](err); ok {
		detail := &v1.EpochChanged{Epoch: e.Epoch, FirstIndex: e.FirstIndex, KeptEpoch: e.KeptEpoch(), KeptProof: e.KeptProof(), Gone: e.Gone}
		return rpc.WithDetail(connect.NewError(connect.CodeFailedPrecondition, e), detail)
	}
	if e, ok := errors.AsType[*history.UnknownHistoryError](err); ok {
		return rpc.WithDetail(connect.NewError(connect.CodeFailedPrecondition, e), &v1.UnknownHistory{Epoch: e.Epoch})
	}
	if e, ok := errors.AsType[*LostError](err); ok {
		return rpc.WithDetail(connect.NewError(connect.CodeDataLoss, e), &v1.Lost{NextIndex: e.Next})
	}
	if errors.Is(err, ErrStalled) {
		return rpc.WithDetail(connect.NewError(connect.CodeUnavailable, err), &v1.Stalled{})
	}
	if errors.Is(err, history.ErrBadProof) {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if errors.Is(err, progress.ErrReplaced) {
		return connect.NewError(connect.CodeAborted, err)
	}
	if errors.Is(err, ErrTooMany) {
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// gaveUp reports whether a node ended a call with ErrStalled.
func gaveUp(err error) bool { return detailOf[*v1.Stalled](err) != nil }

// saysKeptElsewhere reports whether a node ended a call with a KeptElsewhereError.
func saysKeptElsewhere(err error) bool { return detailOf[*v1.Trimmed](err).GetKeptElsewhere() }

// detailOf returns that of a node's error, or nil if it has none of the type.
func detailOf[D proto.Message](err error) (none D) {
	if e, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range e.Details() {
			value, _ := detail.Value() // nil for a detail of an unknown type
			if d, is := value.(D); is {
				return d
			}
		}
	}
	return none
}

// FinalError returns the error that ends a subscription at the given position
// unless another node serves it, or nil if err is not of that kind.
func FinalError(err error, at Position) error {
	e, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	if e.Code() == connect.CodeInvalidArgument && at.Proof != "" && e.Message() == history.ErrBadProof.Error() {
		return history.ErrBadProof
	}
	for _, detail := range e.Details() {
		value, _ := detail.Value() // nil for a detail of an unknown type
		switch v := value.(type) {
		case *v1.Trimmed:
			return &TrimmedError{Index: at.Index, Oldest: v.GetOldestIndex(), Archive: v.GetArchive()}
		case *v1.Lost:
			return &LostError{Index: at.Index, Next: v.GetNextIndex()}
		case *v1.EpochChanged:
			undo := history.NewEpochError(at.Epoch, v.GetEpoch(), Position{Index: v.GetFirstIndex(), Epoch: v.GetKeptEpoch(), Proof: v.GetKeptProof()})
			undo.Gone = v.GetGone()
			return undo
		case *v1.UnknownHistory:
			return &history.UnknownHistoryError{Was: at.Epoch, Epoch: v.GetEpoch()}
		}
	}
	return nil
}
