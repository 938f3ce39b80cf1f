package node

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/transport"
)

const (
	maxStatusRequestBytes = 1 << 10
	maxAdminCalls         = 16
)

// TrimFunc deletes what it can below an index, and returns the oldest index left.
type TrimFunc func(ctx context.Context, beforeIndex uint64, pastSnapshot bool) (oldestIndex uint64, err error)

// HandleTrim serves operators' calls to trim the node's log.
func (n *Node) HandleTrim(trim TrimFunc) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trim = trim
}

// mountOperations mounts what every node serves to those who run it.
func (n *Node) mountOperations() {
	everyone := Access{Roles: identity.Roles()}
	path, handler := tidewaterv1connect.NewStatusServiceHandler(operations{n}, StrictJSON(), connect.WithReadMaxBytes(maxStatusRequestBytes))
	n.Mount(path, handler, everyone)
	n.mountWeb(everyone)
	n.mountGRPC(everyone)
	path, handler = tidewaterv1connect.NewAdminServiceHandler(operations{n}, StrictJSON(), connect.WithReadMaxBytes(transport.MaxFrameBytes))
	n.Mount(path, handler, Access{Roles: []identity.Role{identity.Operator}, MaxCalls: maxAdminCalls})
}

// operations implements the status and admin services.
type operations struct{ node *Node }

func (o operations) Status(context.Context, *connect.Request[v1.StatusRequest]) (*connect.Response[v1.StatusResponse], error) {
	return connect.NewResponse(&v1.StatusResponse{Status: o.node.Status()}), nil
}

func (o operations) Trim(ctx context.Context, r *connect.Request[v1.TrimRequest]) (*connect.Response[v1.TrimResponse], error) {
	o.node.mu.Lock()
	trim := o.node.trim
	o.node.mu.Unlock()
	if trim == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("this node has no log to trim; call a core"))
	}
	// A digit too many must not delete the whole log.
	if before, last := r.Msg.GetBeforeIndex(), o.node.Status().GetLastIndex(); before > last+1 {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("index %d is beyond the log, which ends at %d here; nothing was trimmed", before, last))
	}
	oldest, err := trim(ctx, r.Msg.GetBeforeIndex(), r.Msg.GetPastSnapshot())
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	o.node.log.Info("trimmed the log", "by", Caller(ctx).Name, "oldest_index", oldest)
	return connect.NewResponse(&v1.TrimResponse{OldestIndex: oldest}), nil
}

func (o operations) Revoke(_ context.Context, r *connect.Request[v1.RevokeRequest]) (*connect.Response[v1.RevokeResponse], error) {
	if err := o.node.learnRevocations(r.Msg.GetRevocations()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return connect.NewResponse(&v1.RevokeResponse{Held: uint32(o.node.Credentials().RevokedNames())}), nil
}
