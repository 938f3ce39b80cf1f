package subscribe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/server/rpc"
	"tidewater.example/tidewater/internal/stream"
)

// locateWait frees the calls of a caller that set no deadline.
const locateWait = 30 * stream.Promise

// Locate returns the index of the first command whose time is not before since, or else end. All before end must
// exist. It bisects by reading blocks, so it trusts a source no further than a subscription does.
func Locate(ctx context.Context, source Source, since time.Time, end uint64) (uint64, error) {
	// All before low are earlier, unless gone says why that cannot be known. None from high on is.
	var gone error
	low, high := uint64(1), end
	for low < high {
		h, err := headerAt(ctx, source, low+(high-low)/2)
		trimmed, isTrimmed := errors.AsType[*TrimmedError](err)
		lost, isLost := errors.AsType[*LostError](err)
		switch {
		case isTrimmed && trimmed.Oldest > low:
			trimmed.Index = low // the first that may be wanted
			low, gone = trimmed.Oldest, trimmed
		case isLost && lost.Next > low:
			low, gone = lost.Next, err
		case err != nil:
			return 0, err
		case h.Time.UTC().Before(since):
			low, gone = h.NextIndex(), nil
		default:
			high = h.FirstIndex
		}
	}
	if gone != nil {
		return 0, fmt.Errorf("commands since that time may be gone: %w", gone)
	}
	return low, nil
}

// headerAt returns that of the block which holds an index.
func headerAt(ctx context.Context, source Source, index uint64) (stream.Header, error) {
	s, err := Open(source, Position{Index: index})
	if err != nil {
		return stream.Header{}, err
	}
	defer s.Close()
	s.Select(stream.Prefixes{"tidewater/none"}) // so that only outlines come
	for {
		run, err := s.Next(ctx)
		if err != nil {
			return stream.Header{}, err
		}
		if run.Count > 0 {
			return run.Header, nil
		}
	}
}

// Locate finds the first index since a time.
func (h Handler) Locate(
	ctx context.Context, req *connect.Request[v1.LocateRequest],
) (*connect.Response[v1.LocateResponse], error) {
	if !req.Msg.GetSince().IsValid() {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("give since, as a time"))
	}
	ctx, cancel := context.WithTimeout(ctx, locateWait)
	defer cancel()
	index, err := Locate(ctx, h.places.For(rpc.Caller(ctx).Name, h.Source), req.Msg.GetSince().AsTime(), h.End())
	if err != nil {
		return nil, ToConnect(err)
	}
	return connect.NewResponse(&v1.LocateResponse{Index: index}), nil
}
