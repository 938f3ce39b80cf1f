// Package operations is what every node serves to those who run it: the status and
// admin services, probes, metrics and the page.
package operations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
)

const (
	// MaxStatusRequestBytes bounds a request for a status or for health.
	MaxStatusRequestBytes = 1 << 10
	maxAdminCalls         = 16
)

// TrimFunc deletes what it can below an index, and returns the oldest index left.
type TrimFunc func(context.Context, *v1.TrimRequest) (oldestIndex uint64, err error)

// Service implements the status and admin services.
type Service struct {
	status      func() *v1.NodeStatus
	revocations *revocation.Keeper
	log         *slog.Logger
	trim        atomic.Pointer[TrimFunc]
	finalize    atomic.Pointer[FinalizeFunc]
}

// Mount serves all of this package on a node's API.
func Mount(api *rpc.Server, status func() *v1.NodeStatus, revocations *revocation.Keeper, log *slog.Logger) *Service {
	o := &Service{status: status, revocations: revocations, log: log}
	everyone := rpc.Access{Roles: identity.Roles()}
	path, handler := tidewaterv1connect.NewStatusServiceHandler(o, rpc.StrictJSON(), connect.WithReadMaxBytes(MaxStatusRequestBytes))
	api.Mount(path, handler, everyone)
	o.mountWeb(api, everyone)
	o.mountGRPC(api, everyone)
	path, handler = tidewaterv1connect.NewAdminServiceHandler(o, rpc.StrictJSON(), connect.WithReadMaxBytes(transport.MaxFrameBytes))
	api.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Operator}, MaxCalls: maxAdminCalls})
	return o
}

// HandleTrim serves operators' calls to trim the node's log.
func (o *Service) HandleTrim(trim TrimFunc) { o.trim.Store(&trim) }

// Status implements the status service.
func (o *Service) Status(context.Context, *connect.Request[v1.StatusRequest]) (*connect.Response[v1.StatusResponse], error) {
	return connect.NewResponse(&v1.StatusResponse{Status: o.status()}), nil
}

// Trim implements the admin service.
func (o *Service) Trim(ctx context.Context, r *connect.Request[v1.TrimRequest]) (*connect.Response[v1.TrimResponse], error) {
	trim := o.trim.Load()
	if trim == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("this node has no log to trim; call a core"))
	}
	// A digit too many must not delete the whole log.
	if before, last := r.Msg.GetBeforeIndex(), o.status().GetLastIndex(); before > last+1 {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("index %d is beyond the log, which ends at %d here; nothing was trimmed", before, last))
	}
	oldest, err := (*trim)(ctx, r.Msg)
	if _, refused := errors.AsType[*metadata.RefusedError](err); refused {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	o.log.Info("trimmed the log", "by", rpc.Caller(ctx).Name, "oldest_index", oldest)
	return connect.NewResponse(&v1.TrimResponse{OldestIndex: oldest}), nil
}

// Revoke implements the admin service.
func (o *Service) Revoke(_ context.Context, r *connect.Request[v1.RevokeRequest]) (*connect.Response[v1.RevokeResponse], error) {
	if err := o.revocations.Learn(r.Msg.GetRevocations()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return connect.NewResponse(&v1.RevokeResponse{Held: uint32(o.revocations.Held())}), nil
}
