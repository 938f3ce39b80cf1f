package leaseapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

const (
	// maxCalls lets a whole line wait at one receiver.
	maxCalls = lease.MaxWaiters
	// maxRequestBytes fits a name, a holder and an id, with each byte escaped.
	maxRequestBytes = 32 * lease.MaxNameBytes
)

// Mount serves LeaseService on a node, which is then ready only while the Server answers.
func (s *Server) Mount(n *node.Node, toCores transport.Network, _ *progress.Board) {
	s.config.Network = toCores
	n.Describe(func(status *v1.NodeStatus) { s.describe(n, status) })
	path, handler := tidewaterv1connect.NewLeaseServiceHandler(service{s}, connect.WithReadMaxBytes(maxRequestBytes), rpc.StrictJSON())
	// Each has its own limit, so that callers who wait cannot keep a holder from renewing.
	submitters := rpc.Access{Roles: []identity.Role{identity.Client, identity.Operator}, MaxCalls: maxCalls}
	n.Mount(path, handler, submitters)
	n.Mount(tidewaterv1connect.LeaseServiceAcquireProcedure, handler, submitters)
	// A lease's name, holder and token come from commands, which a monitor may not read.
	readers := rpc.Access{Roles: identity.ReadingRoles(), MaxCalls: maxCalls}
	n.Mount(tidewaterv1connect.LeaseServiceWatchProcedure, handler, readers)
}

type service struct{ *Server }

// answer runs a call on the table, for as long as that is current.
func answer[T any](ctx context.Context, s service, call func(context.Context, *table) (*T, error)) (*connect.Response[T], error) {
	spell := s.serving(ctx)
	if spell.table == nil {
		return nil, unavailable(spell.trouble)
	}
	defer spell.table.calls.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(spell.life, cancel)()
	response, err := call(ctx, spell.table)
	if errors.Is(err, tidewater.ErrForgotten) {
		spell.table.discard(err)
	}
	if err == nil {
		return connect.NewResponse(response), nil
	}
	held, taken := errors.AsType[*lease.HeldError](err)
	switch cause := rpc.Brief(err); {
	case taken:
		return nil, rpc.WithDetail(connect.NewError(connect.CodeAlreadyExists, cause), leaseOf(held.Lease))
	case errors.Is(err, lease.ErrEnded):
		return nil, connect.NewError(connect.CodeNotFound, cause)
	case errors.Is(err, lease.ErrInvalid):
		return nil, connect.NewError(connect.CodeInvalidArgument, cause)
	case spell.life.Err() != nil:
		return nil, connect.NewError(connect.CodeUnavailable, context.Cause(spell.life))
	case errors.Is(err, tidewater.ErrRefused):
		return nil, connect.NewError(connect.CodeAborted, cause)
	}
	return nil, unavailable(err)
}

// change is answer for a call that submits. The service does so with its own credentials, so it checks the caller's.
func change[T any](
	ctx context.Context, s service, name string, call func(context.Context, *table) (*T, error),
) (*connect.Response[T], error) {
	if err := rpc.Caller(ctx).Allowed.Check(lease.Key(name)); err != nil {
		return nil, rpc.Refusal(connect.CodePermissionDenied, err)
	}
	return answer(ctx, s, call)
}

func unavailable(err error) error {
	if errors.Is(err, errNoTable) {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewError(connect.CodeUnavailable, rpc.Brief(err))
}

func leaseOf(l lease.Lease) *v1.Lease {
	return &v1.Lease{Name: l.Name, Holder: l.Holder, Token: l.Token, Expires: timestamppb.New(l.Expires)}
}

func (s service) Acquire(ctx context.Context, request *connect.Request[v1.AcquireRequest]) (*connect.Response[v1.AcquireResponse], error) {
	r, came := request.Msg, time.Now()
	claim := lease.Claim{Name: r.GetName(), Holder: r.GetHolder(), TTL: r.GetTtl().AsDuration(), ID: r.GetId(), Patience: r.GetWait().AsDuration()}
	if claim.Patience > 0 {
		ctx = forWaiter(ctx, rpc.Session(ctx))
	}
	return change(ctx, s, r.GetName(), func(ctx context.Context, t *table) (*v1.AcquireResponse, error) {
		grant, err := t.leases.Claim(ctx, claim)
		// The wait was measured by this machine's clock, which may drift against the caller's.
		waited := time.Duration(float64(grant.Asked.Sub(came)) * (1 - 2*tidewater.MaxLeaseDrift)).Truncate(time.Millisecond)
		return &v1.AcquireResponse{Lease: leaseOf(grant.Lease), SafeFor: durationpb.New(waited + lease.SafeFor(claim.TTL))}, err
	})
}

func (s service) Renew(ctx context.Context, request *connect.Request[v1.RenewRequest]) (*connect.Response[v1.RenewResponse], error) {
	r := request.Msg
	return change(ctx, s, r.GetName(), func(ctx context.Context, t *table) (*v1.RenewResponse, error) {
		l, err := t.leases.Extend(ctx, lease.Lease{Name: r.GetName(), Token: r.GetToken()}, r.GetTtl().AsDuration())
		return &v1.RenewResponse{Expires: timestamppb.New(l.Expires), SafeFor: durationpb.New(lease.SafeFor(r.GetTtl().AsDuration()))}, err
	})
}

func (s service) Release(ctx context.Context, request *connect.Request[v1.ReleaseRequest]) (*connect.Response[v1.ReleaseResponse], error) {
	return change(ctx, s, request.Msg.GetName(), func(ctx context.Context, t *table) (*v1.ReleaseResponse, error) {
		return new(v1.ReleaseResponse), t.leases.Release(ctx, lease.Lease{Name: request.Msg.GetName(), Token: request.Msg.GetToken()})
	})
}

func (s service) Withdraw(ctx context.Context, request *connect.Request[v1.WithdrawRequest]) (*connect.Response[v1.WithdrawResponse], error) {
	return change(ctx, s, request.Msg.GetName(), func(ctx context.Context, t *table) (*v1.WithdrawResponse, error) {
		return new(v1.WithdrawResponse), t.leases.Withdraw(ctx, request.Msg.GetName(), request.Msg.GetId())
	})
}

func (s service) Watch(ctx context.Context, request *connect.Request[v1.WatchRequest]) (*connect.Response[v1.WatchResponse], error) {
	r := request.Msg
	return answer(ctx, s, func(ctx context.Context, t *table) (*v1.WatchResponse, error) {
		if r.GetName() == "" {
			return nil, fmt.Errorf("%w: to watch takes a name", lease.ErrInvalid)
		}
		// However the wait ends, the answer is the table as it is then, or why that cannot be read.
		patient, cancel := context.WithTimeout(ctx, r.GetWait().AsDuration())
		defer cancel()
		if r.GetToken() == 0 {
			_ = t.leases.AwaitGrant(patient, r.GetName())
		} else {
			_ = t.leases.AwaitEnd(patient, lease.Lease{Name: r.GetName(), Token: r.GetToken()})
		}
		response := new(v1.WatchResponse)
		err := t.replica.Read(ctx, func(p replica.Progress) {
			if l, held := t.state.Current(r.GetName(), p); held {
				response.Lease = leaseOf(l)
			}
		})
		return response, errors.Join(err, ctx.Err())
	})
}
