package gateway

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/subscribe"
)

func (v service) Await(ctx context.Context, r *connect.Request[v1.AwaitRequest]) (*connect.Response[v1.AwaitResponse], error) {
	a := current.Arrival{
		Index: r.Msg.GetIndex(), Epoch: r.Msg.GetEpoch(), Name: r.Msg.GetName(), Zone: r.Msg.GetZone(),
		Declared: r.Msg.GetDeclared(), Timeout: time.Duration(r.Msg.GetTimeoutMs()) * time.Millisecond,
	}
	if err := a.Check(); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	answer, err := v.current.Ask(ctx, &a)
	switch {
	case err == nil:
		return connect.NewResponse(answer), nil
	case errors.Is(err, subscribe.ErrClosed) || !connect.IsWireError(err):
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return nil, err
}
