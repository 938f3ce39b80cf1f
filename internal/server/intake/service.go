package intake

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

// maxCalls bounds the calls in progress over HTTP.
const maxCalls = 2048

var errNoTurn = errors.New("this client is a session: give the turn that Open returns")

// Mount serves SubmitService on a node, over HTTP and as frames.
func (in *Intake) Mount(n *node.Node) {
	// Commands are opaque, and compressing an answer costs more than sending it.
	// Connect would also inflate a request to its end, however far past the limit.
	path, handler := tidewaterv1connect.NewSubmitServiceHandler(service{in},
		connect.WithCompression("gzip", nil, nil), CountingCodecs())
	n.Mount(path, onBehalf(n.Credentials(), in.withCaller(handler)), rpc.Access{
		Roles: []identity.Role{identity.Client, identity.Operator}, MaxCalls: maxCalls,
		Endless: path, // withCaller bounds each message
	})
	n.Handle(node.Submit, in.serveFrames)
}

func (in *Intake) serveFrames(conn *transport.Conn) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() { // a caller that waits for room reads nothing, so it needs telling
		<-conn.Done()
		cancel()
	}()
	s := in.open(conn.Peer())
	defer in.end(s)
	call := &submit.Framed[*v1.PipelineResponse, v1.PipelineRequest, *v1.PipelineRequest]{
		Conn: conn,
		Admit: func(bytes int) error {
			defer in.tellReceiving(s, bytes)
			return in.claim(ctx, s, bytes)
		},
	}
	if err := in.serve(ctx, s, call); err != nil {
		conn.Abort(err)
	}
}

// service is SubmitService, for calls that have a caller.
type service struct{ in *Intake }

func (v service) Pipeline(ctx context.Context, call *connect.BidiStream[v1.PipelineRequest, v1.PipelineResponse]) error {
	visit := visitOf(ctx)
	return v.in.serve(ctx, visit.caller, httpCall{call, visit.body})
}

func (v service) Register(ctx context.Context, _ *connect.Request[v1.RegisterRequest]) (*connect.Response[v1.RegisterResponse], error) {
	v.in.keep(visitOf(ctx).caller, 0)
	r, err := v.exchange(ctx, &v1.PipelineRequest{Register: true}, func(r *v1.PipelineResponse) bool {
		return r.GetRegistered() != 0
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&v1.RegisterResponse{Client: r.GetRegistered()}), nil
}

// Prepare learns the session's turn from an opening that can replace none.
func (v service) Prepare(
	ctx context.Context, request *connect.Request[v1.OpenRequest],
) (*connect.Response[v1.OpenRequest], error) {
	request.Msg.Replaces = new(uint64(math.MaxUint64))
	opened, err := v.open(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	request.Msg.Replaces = new(opened.GetSession().GetTurn())
	return connect.NewResponse(request.Msg), nil
}

func (v service) Open(
	ctx context.Context, request *connect.Request[v1.OpenRequest],
) (*connect.Response[v1.OpenResponse], error) {
	if request.Msg.Replaces == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("give Open what Prepare returns"))
	}
	opened, err := v.open(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	if opened.GetVerdict() == v1.Verdict_VERDICT_SUPERSEDED {
		return nil, connect.NewError(connect.CodeAborted, errors.New("the session was opened since Prepare; prepare again"))
	}
	return connect.NewResponse(opened.GetSession()), nil
}

// open has an opening ordered. Without an error it was granted, or else named another turn than the session's.
func (v service) open(ctx context.Context, request *v1.OpenRequest) (*v1.Opened, error) {
	v.in.keep(visitOf(ctx).caller, 0)
	if v.in.currentState().refuses() { // or Open would always come too soon after Prepare
		time.Sleep(lowDiskOpeningGap)
	}
	r, err := v.exchange(ctx, &v1.PipelineRequest{Open: request}, func(r *v1.PipelineResponse) bool {
		return r.GetOpened() != nil
	})
	if err != nil {
		return nil, err
	}
	switch opened := r.GetOpened(); opened.GetVerdict() {
	case v1.Verdict_VERDICT_COMMITTED, v1.Verdict_VERDICT_SUPERSEDED:
		return opened, nil
	case v1.Verdict_VERDICT_FORGOTTEN:
		now := &v1.OpenResponse{Client: opened.GetSession().GetClient(), LastSeq: opened.GetSession().LastSeq}
		return nil, rpc.WithDetail(connect.NewError(connect.CodeNotFound, submit.OpenError(request, opened)), now)
	case v1.Verdict_VERDICT_FOREIGN:
		return nil, rpc.Refusal(connect.CodePermissionDenied, submit.ErrForeign)
	default:
		return nil, rpc.Refusal(connect.CodeResourceExhausted, submit.OpenError(request, opened))
	}
}

func (v service) ListSessions(
	ctx context.Context, _ *connect.Request[v1.ListSessionsRequest],
) (*connect.Response[v1.ListSessionsResponse], error) {
	if state := v.in.currentState(); state.away() {
		return nil, state.refusal()
	}
	sessions := v.in.core.Sessions(visitOf(ctx).caller.owner)
	slices.SortFunc(sessions, func(a, b sequencer.Session) int { return strings.Compare(a.Name, b.Name) })
	list := new(v1.ListSessionsResponse)
	for _, s := range sessions {
		list.Sessions = append(list.Sessions, &v1.ListSessionsResponse_Session{
			Session: s.Name, Client: uint64(s.Client), LastSeq: s.LastSeq,
		})
	}
	return connect.NewResponse(list), nil
}

func (v service) Submit(ctx context.Context, request *connect.Request[v1.SubmitRequest]) (*connect.Response[v1.SubmitResponse], error) {
	client, seq, data := request.Msg.GetClient(), request.Msg.GetSeq(), request.Msg.GetData()
	v.in.keep(visitOf(ctx).caller, len(data))
	key := request.Msg.GetKey()
	if err := visitOf(ctx).caller.allowed.Check(key); err != nil {
		return nil, rpc.Refusal(connect.CodePermissionDenied, rpc.Brief(err))
	}
	if client == 0 && seq == 0 && request.Msg.GetTurn() == 0 {
		return v.submitAnonymously(ctx, key, data)
	}
	answer, err := v.verdictOn(ctx, &v1.PipelineRequest{
		Client: client, Turn: request.Msg.GetTurn(), FirstSeq: seq, Commands: [][]byte{data}, Keys: []string{key},
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&v1.SubmitResponse{Index: answer.GetIndex(), Client: client, Seq: seq}), nil
}

// verdictOn makes an attempt at one command or group. Without an error, that is committed or rejected.
func (v service) verdictOn(ctx context.Context, attempt *v1.PipelineRequest) (answer *v1.Answer, _ error) {
	seq := attempt.GetFirstSeq()
	r, err := v.exchange(ctx, attempt, func(r *v1.PipelineResponse) bool {
		for _, a := range r.GetAnswers() {
			if a.GetVerdict() != v1.Verdict_VERDICT_WITHDRAWN {
				answer = a
			}
		}
		return answer != nil
	})
	if err != nil {
		return nil, err
	}
	switch answer.GetVerdict() {
	case v1.Verdict_VERDICT_COMMITTED, v1.Verdict_VERDICT_REJECTED:
		return answer, nil
	case v1.Verdict_VERDICT_EARLY:
		if answer.GetIndex() == seq {
			return nil, connect.NewError(connect.CodeAborted, errors.New("the condition waited too long for its turn; send it again"))
		}
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("seq %d came ahead of its turn; send %d first", seq, answer.GetIndex()))
	case v1.Verdict_VERDICT_EXPIRED:
		return nil, connect.NewError(connect.CodeOutOfRange, submit.ErrExpired)
	case v1.Verdict_VERDICT_FORGOTTEN:
		return nil, connect.NewError(connect.CodeNotFound, submit.ErrForgotten)
	case v1.Verdict_VERDICT_CONFLICT:
		return nil, connect.NewError(connect.CodeAlreadyExists, submit.ErrConflict)
	case v1.Verdict_VERDICT_SUPERSEDED:
		if attempt.GetTurn() == 0 {
			return nil, connect.NewError(connect.CodeAlreadyExists, errNoTurn)
		}
		return nil, connect.NewError(connect.CodeAlreadyExists, submit.ErrSuperseded)
	case v1.Verdict_VERDICT_FOREIGN:
		return nil, rpc.Refusal(connect.CodePermissionDenied, submit.ErrForeign)
	default:
		return nil, Refusing(r.GetReason()).refusal()
	}
}

// exchange makes a request, and waits until a response settles the call.
func (v service) exchange(
	ctx context.Context, request *v1.PipelineRequest, settles func(*v1.PipelineResponse) bool,
) (*v1.PipelineResponse, error) {
	// A core that refuses commands still answers a repeat, and opens a session.
	if state := v.in.currentState(); state.away() || (state.refuses() && request.GetRegister()) {
		return nil, state.refusal()
	}
	s := visitOf(ctx).caller
	ctx, cancel := context.WithTimeout(ctx, maxUnaryWait)
	defer cancel()
	if err := v.in.accept(ctx, s, request, true); err != nil {
		return nil, err
	}
	for {
		r, err := v.in.await(ctx, s, nil)
		if err != nil {
			return nil, err
		}
		if settles(r) {
			return r, nil
		}
		if r.GetResend() || r.GetState() != Serving.kind {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w; send it again, to any core. %s", submit.ErrUnknown, r.GetReason()))
		}
	}
}

// maxUnaryWait frees the calls of a caller that set no deadline.
const maxUnaryWait = 30 * stream.DeliveryDeadline

func (v service) submitAnonymously(
	ctx context.Context, key string, data []byte,
) (*connect.Response[v1.SubmitResponse], error) {
	if err := v.in.currentState().refusal(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, maxUnaryWait)
	defer cancel()
	client, result := v.in.anonymous.submit(v.in, visitOf(ctx).caller.name, func(c *submit.Client) submit.Result {
		return c.SubmitKeyed(ctx, key, data)
	})
	if result.Err != nil {
		return nil, anonymousError(result.Err)
	}
	return connect.NewResponse(&v1.SubmitResponse{Index: result.Index, Client: client, Seq: result.Seq}), nil
}

// anonymousError returns a call's error for one of the core's own client.
func anonymousError(err error) error {
	switch {
	case errors.Is(err, submit.ErrTooLarge), errors.Is(err, stream.ErrBadKey):
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, submit.ErrRefused):
		return rpc.Refusal(connect.CodeResourceExhausted, err)
	default:
		return connect.NewError(connect.CodeUnavailable, err)
	}
}

func (in *Intake) currentState() State {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.state
}

// refusal returns the error for a unary call that arrives in this state, if any.
func (s State) refusal() error {
	if s == Serving {
		return nil
	}
	cause := fmt.Errorf("%w: %s", submit.ErrRefused, s.reason)
	if s.refuses() {
		return rpc.Refusal(connect.CodeResourceExhausted, cause)
	}
	return connect.NewError(connect.CodeAborted, cause)
}
