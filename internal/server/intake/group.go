package intake

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

func (service) SubmitGroup(context.Context, *connect.Request[v1.SubmitGroupRequest]) (*connect.Response[v1.SubmitGroupResponse], error) {
	return nil, connect.NewError(connect.CodeUnimplemented, errors.New("groups are not served yet"))
}
