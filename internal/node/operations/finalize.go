package operations

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/stream"
)

// FinalizeFunc returns once a format, or a later one, is in force.
type FinalizeFunc func(context.Context, stream.Format) error

// HandleFinalize serves operators' calls to put a format in force.
func (o *Service) HandleFinalize(finalize FinalizeFunc) { o.finalize.Store(&finalize) }

// Finalize implements the admin service.
func (o *Service) Finalize(ctx context.Context, r *connect.Request[v1.FinalizeRequest],
) (*connect.Response[v1.FinalizeResponse], error) {
	finalize, format := o.finalize.Load(), stream.FormatOf(r.Msg.GetFormat())
	if finalize == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("this node decides nothing; call a core"))
	}
	if format < stream.Format5 || format > stream.Latest {
		err := fmt.Errorf("this core knows formats %d to %d, and not %d", stream.Format5, stream.Latest, r.Msg.GetFormat())
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if err := (*finalize)(ctx, format); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	o.log.Info("finalized a format", "by", rpc.Caller(ctx).Name, "format", format)
	return connect.NewResponse(&v1.FinalizeResponse{}), nil
}
