package subscriptions

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/stream"
)

// locateWait frees the calls of a caller that set no deadline.
const locateWait = 30 * stream.DeliveryDeadline

// Locate finds the first index since a time.
func (h Handler) Locate(
	ctx context.Context, req *connect.Request[v1.LocateRequest],
) (*connect.Response[v1.LocateResponse], error) {
	if !req.Msg.GetSince().IsValid() {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("give since, as a time"))
	}
	ctx, cancel := context.WithTimeout(ctx, locateWait)
	defer cancel()
	index, err := subscribe.Locate(ctx, h.places.For(rpc.Caller(ctx).Name, h.Source), req.Msg.GetSince().AsTime(), h.End())
	if err != nil {
		return nil, subscribe.ToConnect(err)
	}
	return connect.NewResponse(&v1.LocateResponse{Index: index}), nil
}
