package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxWait frees the calls of a caller that set no deadline.
	maxWait = 30 * stream.DeliveryDeadline
	// headroom is how long before its deadline a caller is answered, at most.
	headroom = stream.DeliveryDeadline / 20
)

var (
	errPipeline = errors.New(`a receiver takes no Pipeline: make many calls of Submit at once, which it batches, ` +
		`or ask this port for a core with the TLS server name ` + identity.CoreServerName)
	errUnknownField = errors.New("the request has a field that this receiver does not know")
)

// service is SubmitService and AwaitService.
type service struct{ *Server }

func (service) Pipeline(context.Context, *connect.BidiStream[v1.PipelineRequest, v1.PipelineResponse]) error {
	return rpc.Refusal(connect.CodeUnimplemented, errPipeline)
}

func (v service) Register(ctx context.Context, r *connect.Request[v1.RegisterRequest]) (*connect.Response[v1.RegisterResponse], error) {
	return forward[v1.RegisterRequest, v1.RegisterResponse](ctx, v.Server, r)
}

func (v service) Prepare(ctx context.Context, r *connect.Request[v1.OpenRequest]) (*connect.Response[v1.OpenRequest], error) {
	return forward[v1.OpenRequest, v1.OpenRequest](ctx, v.Server, r)
}

func (v service) Open(ctx context.Context, r *connect.Request[v1.OpenRequest]) (*connect.Response[v1.OpenResponse], error) {
	return forward[v1.OpenRequest, v1.OpenResponse](ctx, v.Server, r)
}

func (v service) ListSessions(
	ctx context.Context, r *connect.Request[v1.ListSessionsRequest],
) (*connect.Response[v1.ListSessionsResponse], error) {
	return forward[v1.ListSessionsRequest, v1.ListSessionsResponse](ctx, v.Server, r)
}

func (v service) Submit(ctx context.Context, r *connect.Request[v1.SubmitRequest]) (*connect.Response[v1.SubmitResponse], error) {
	if err := admit(ctx, r.Msg, submit.CheckCommand(r.Msg.GetKey(), r.Msg.GetData()), r.Msg.GetKey()); err != nil {
		return nil, err
	}
	if isNamed(r.Msg) {
		return forward[v1.SubmitRequest, v1.SubmitResponse](ctx, v.Server, r, r.Msg.GetKey())
	}
	client, result := v.share(ctx, r.Msg, []string{r.Msg.GetKey()}, func(ctx context.Context, u *uplink) submit.Result {
		return u.SubmitKeyed(ctx, r.Msg.GetKey(), r.Msg.GetData())
	})
	if result.Err != nil {
		return nil, errorOf(result.Err)
	}
	return connect.NewResponse(&v1.SubmitResponse{Index: result.Index, Client: client, Seq: result.Seq}), nil
}

func (v service) SubmitGroup(
	ctx context.Context, r *connect.Request[v1.SubmitGroupRequest],
) (*connect.Response[v1.SubmitGroupResponse], error) {
	keys := make([]string, len(r.Msg.GetCommands()))
	for i, command := range r.Msg.GetCommands() {
		keys[i] = command.GetKey()
	}
	if err := admit(ctx, r.Msg, submit.CheckGroup(r.Msg), keys...); err != nil {
		return nil, err
	}
	if isNamed(r.Msg) {
		return forward[v1.SubmitGroupRequest, v1.SubmitGroupResponse](ctx, v.Server, r, keys...)
	}
	client, result := v.share(ctx, r.Msg, keys, func(ctx context.Context, u *uplink) submit.Result { return v.submitGroup(ctx, u, r.Msg) })
	response := &v1.SubmitGroupResponse{Client: client, Seq: result.Seq, Verdict: &v1.SubmitGroupResponse_Index{Index: result.Index}}
	if rejected, is := errors.AsType[*submit.RejectedError](result.Err); is {
		response.Verdict = &v1.SubmitGroupResponse_Rejected{Rejected: rejected.Proto()}
	} else if result.Err != nil {
		return nil, errorOf(result.Err)
	}
	return connect.NewResponse(response), nil
}

// admit refuses a request that is invalid, or that its caller may not submit.
func admit(ctx context.Context, request proto.Message, invalid error, keys ...string) error {
	if len(request.ProtoReflect().GetUnknown()) > 0 {
		invalid = errUnknownField
	}
	if invalid != nil {
		return connect.NewError(connect.CodeInvalidArgument, rpc.Brief(invalid))
	}
	allowed := rpc.Caller(ctx).Allowed
	for _, key := range keys {
		if err := allowed.Check(key); err != nil {
			return rpc.Refusal(connect.CodePermissionDenied, rpc.Brief(err))
		}
	}
	return nil
}

// isNamed reports whether a caller gives any part of a name for its command.
func isNamed(r interface {
	GetClient() uint64
	GetSeq() uint64
	GetTurn() uint64
},
) bool {
	return r.GetClient() != 0 || r.GetSeq() != 0 || r.GetTurn() != 0
}

// share submits through the client that callers without an id have in common, and returns its id.
func (s *Server) share(
	ctx context.Context, request proto.Message, keys []string, send func(context.Context, *uplink) submit.Result,
) (uint64, submit.Result) {
	u, err := s.enter(proto.Size(request), keys)
	if err != nil {
		return 0, submit.Result{Err: fmt.Errorf("%w: %w", submit.ErrRefused, err)}
	}
	defer s.leave(u)
	ctx, cancel := inTime(ctx)
	defer cancel()
	if err := u.Ready(ctx); err != nil {
		return 0, submit.Result{Err: fmt.Errorf("%w: %w", submit.ErrRefused, err)}
	}
	result := send(ctx, u)
	if result.Seq == 0 { // It has used no number, so it has no name.
		return 0, result
	}
	return u.ID(), result
}

// inTime ends a little before the caller's deadline, so that it hears of a refusal, and why.
func inTime(ctx context.Context) (context.Context, context.CancelFunc) {
	wait := maxWait
	if deadline, has := ctx.Deadline(); has {
		left := time.Until(deadline)
		wait = min(wait, left-min(left/10, headroom))
	}
	return context.WithTimeout(ctx, wait)
}

// errorOf gives the error of the shared client its code.
func errorOf(err error) error {
	if errors.Is(err, submit.ErrRefused) {
		return refusal(err)
	}
	return connect.NewError(connect.CodeUnavailable, rpc.Brief(err))
}

// refusal is the error for a call of which no attempt can have an effect.
func refusal(cause error) error {
	if !errors.Is(cause, submit.ErrRefused) {
		cause = fmt.Errorf("%w: %w", submit.ErrRefused, cause)
	}
	if errors.Is(cause, submit.ErrNotFinalized) {
		return rpc.Refusal(connect.CodeUnimplemented, cause)
	}
	if errors.Is(cause, identity.ErrKeyNotAllowed) || errors.Is(cause, submit.ErrDenied) {
		return rpc.Refusal(connect.CodePermissionDenied, rpc.Brief(fmt.Errorf("with the receiver's --submit-as: %w", cause)))
	}
	return rpc.Refusal(connect.CodeAborted, rpc.Brief(cause))
}
