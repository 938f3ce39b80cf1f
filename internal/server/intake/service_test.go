package intake_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/stream"
)

// door is the first intake on a real socket.
type door struct {
	*identitytest.Cluster
	t       testing.TB
	address string
}

func (c *cluster) door() door {
	authority := identitytest.New(c.t, 1)
	n, err := node.New(node.Config{Credentials: authority.Core(0), Listen: "127.0.0.1:0"})
	if err != nil {
		c.t.Fatal(err)
	}
	c.cores[0].Mount(n)
	n.Serve()
	c.t.Cleanup(n.Close)
	return door{authority, c.t, n.Address()}
}

// service returns a client with a connection of its own.
func (d door) service(role identity.Role, name string, options ...connect.ClientOption) tidewaterv1connect.SubmitServiceClient {
	client := transport.HTTPClient(d.Credentials(role, name), nil, identity.Core)
	d.t.Cleanup(client.CloseIdleConnections)
	return tidewaterv1connect.NewSubmitServiceClient(client, "https://"+d.address, options...)
}

// listen returns a way to call the first intake in a role, by gRPC.
func (c *cluster) listen(options ...connect.ClientOption) func(identity.Role) tidewaterv1connect.SubmitServiceClient {
	d := c.door()
	return func(role identity.Role) tidewaterv1connect.SubmitServiceClient {
		return d.service(role, "app", append(options, connect.WithGRPC())...)
	}
}

func TestUnaryCalls(t *testing.T) {
	limits := sequencer.DefaultLimits
	limits.Window = 1
	c := newCluster(t, 1, limits)
	as := c.listen()
	service := as(identity.Client)
	c.serve()
	registered, err := service.Register(t.Context(), connect.NewRequest(&v1.RegisterRequest{}))
	if err != nil {
		t.Fatal(err)
	}
	id := registered.Msg.GetClient()
	check := func(client, seq uint64, data string, index uint64, code connect.Code) {
		t.Helper()
		response, err := service.Submit(t.Context(), connect.NewRequest(&v1.SubmitRequest{Client: client, Seq: seq, Data: []byte(data)}))
		if err != nil && connect.CodeOf(err) != code || err == nil && response.Msg.GetIndex() != index {
			t.Errorf("command %d of client %d: got %v, %v; want index %d or code %v", seq, client, response, err, index, code)
		}
	}
	oversized := string(make([]byte, stream.MaxCommandBytes+1))
	check(id, 1, "a", 1, 0)
	check(id, 1, "a", 1, 0)
	check(0, 0, "anonymous", 2, 0)
	check(id, 3, "early", 0, connect.CodeFailedPrecondition)
	check(id, 2, "b", 3, 0)
	check(id, 1, "a", 0, connect.CodeOutOfRange)
	check(id+99, 1, "stranger", 0, connect.CodeNotFound)
	check(id, 0, "no seq", 0, connect.CodeInvalidArgument)
	check(0, 1, "no client", 0, connect.CodeInvalidArgument)
	check(id, 3, oversized, 0, connect.CodeInvalidArgument)
	check(0, 0, oversized, 0, connect.CodeInvalidArgument)
	check(id, 3, oversized+oversized, 0, connect.CodeInvalidArgument)
	for state, code := range map[intake.State]connect.Code{intake.Away("away"): connect.CodeAborted, intake.Refusing("disk"): connect.CodeResourceExhausted} {
		c.setState(state)
		check(id, 3, "refused", 0, code)
		check(0, 0, "refused", 0, code)
	}
	c.setState(intake.Serving)
	for _, role := range []identity.Role{identity.Receiver, identity.Reader, identity.Monitor} {
		service = as(role)
		check(0, 0, "forbidden", 0, connect.CodePermissionDenied)
	}
	c.expectLog("a", "anonymous", "b")
}

// A caller takes "early" for a refusal, so it must be the verdict on its own attempt.
func TestSubmitSaysEarlyOnlyOfItsOwnAttempt(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	id := c.registered().ID()
	service := c.listen()(identity.Client)
	start := func(seq uint64, data string) (own []byte, result <-chan error) {
		ended := make(chan error, 1)
		go func() {
			_, err := service.Submit(t.Context(), connect.NewRequest(&v1.SubmitRequest{Client: id, Seq: seq, Data: []byte(data)}))
			ended <- err
		}()
		return c.taken(), ended
	}
	c.order(attempt(id, 1, "a"))
	own, result := start(2, "b")
	c.replayEarly(id, 2)
	c.order(own)
	if err := <-result; err != nil {
		t.Errorf("after an old verdict: %v", err)
	}

	own, result = start(4, "d")
	c.order(attempt(id, 4, "d"))
	c.order(attempt(id, 3, "c"))
	c.order(own)
	if err := <-result; err != nil {
		t.Errorf("after another call was early, and the gap was filled: %v", err)
	}

	own, result = start(6, "f")
	c.replayEarly(id, 6)
	c.cores[0].Resolve(nil, true)
	if err := <-result; connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("after its attempt was given up: %v", err)
	}
	c.order(attempt(id, 5, "e"))
	c.order(own)
	c.expectLog("a", "b", "c", "d", "e", "f")
}

// The call waits at a core that is paused, while its process dies and the next one opens the session.
func TestAnOpenThatArrivesLateShutsNobodyOut(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	c.opened(0).Close()
	c.serve()
	service, bare := c.listen()(identity.Client), &v1.OpenRequest{Session: "billing"}
	late, err := service.Prepare(t.Context(), connect.NewRequest(bare))
	if err != nil {
		t.Fatal(err)
	}
	successor := c.opened(0)
	for request, want := range map[*v1.OpenRequest]connect.Code{late.Msg: connect.CodeAborted, bare: connect.CodeInvalidArgument} {
		if _, err := service.Open(t.Context(), connect.NewRequest(request)); connect.CodeOf(err) != want {
			t.Errorf("%v got %v, want %v", request, err, want)
		}
	}
	if _, err := service.Prepare(t.Context(), connect.NewRequest(bare)); err != nil {
		t.Error(err)
	}
	expectCommit(t, <-c.send(successor, "a"), 1, 1)
}

func TestUnarySessions(t *testing.T) {
	limits := sequencer.DefaultLimits
	limits.Sessions = 16
	c := newCluster(t, 1, limits)
	service := c.listen()(identity.Client)
	c.serve()
	open := func(request *v1.OpenRequest, want connect.Code) *v1.OpenResponse {
		t.Helper()
		var response *connect.Response[v1.OpenResponse]
		prepared, err := service.Prepare(t.Context(), connect.NewRequest(request))
		if err == nil {
			response, err = service.Open(t.Context(), connect.NewRequest(prepared.Msg))
		}
		if err == nil && want == 0 {
			return response.Msg
		}
		if connect.CodeOf(err) != want {
			t.Fatalf("%v got %v, want %v", request, err, want)
		}
		return nil
	}
	send := func(session *v1.OpenResponse, data string) error {
		_, err := service.Submit(t.Context(), connect.NewRequest(&v1.SubmitRequest{
			Client: session.GetClient(), Turn: session.GetTurn(), Seq: session.GetLastSeq() + 1, Data: []byte(data),
		}))
		return err
	}
	first := open(&v1.OpenRequest{Session: "billing"}, 0)
	if err := send(first, "a"); err != nil || first.LastSeq == nil {
		t.Errorf("%v: %v", first, err)
	}
	second := open(&v1.OpenRequest{Session: "billing", Client: first.GetClient()}, 0)
	for _, turn := range []uint64{0, first.GetTurn()} {
		shutOut := &v1.OpenResponse{Client: first.GetClient(), Turn: turn, LastSeq: second.LastSeq}
		expectRefusal(t, send(shutOut, "shut out"), connect.CodeAlreadyExists)
	}
	if err := send(second, "b"); err != nil {
		t.Error(err)
	}
	open(&v1.OpenRequest{Session: "billing", Client: 99}, connect.CodeNotFound)
	open(&v1.OpenRequest{}, connect.CodeInvalidArgument)
	open(&v1.OpenRequest{Session: "a b"}, connect.CodeInvalidArgument)
	open(&v1.OpenRequest{Session: "second"}, connect.CodeResourceExhausted)
	open(&v1.OpenRequest{Session: "billing", End: true}, 0)
	c.setState(intake.Refusing("disk"))
	id := open(&v1.OpenRequest{Session: "second"}, 0).GetClient()
	list, err := service.ListSessions(t.Context(), connect.NewRequest(&v1.ListSessionsRequest{}))
	want := &v1.ListSessionsResponse{Sessions: []*v1.ListSessionsResponse_Session{{Session: "second", Client: id}}}
	if err != nil || !proto.Equal(list.Msg, want) {
		t.Errorf("the list is %v (%v), want %v", list, err, want)
	}
	c.expectLog("a", "b")
}

func TestCompressedRequestsAreNotInflated(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	service := c.listen(connect.WithSendGzip())(identity.Client)
	c.serve()
	_, err := service.Submit(t.Context(), connect.NewRequest(&v1.SubmitRequest{Data: make([]byte, 8<<20)}))
	if connect.CodeOf(err) != connect.CodeUnimplemented {
		t.Errorf("got %v", err)
	}
}

func TestPipelineCarriesMoreThanAnyOneRequestMay(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	service := c.listen()(identity.Client)
	c.serve()
	registered, err := service.Register(t.Context(), connect.NewRequest(&v1.RegisterRequest{}))
	if err != nil {
		t.Fatal(err)
	}
	call := service.Pipeline(t.Context())
	defer func() { _, _ = call.CloseRequest(), call.CloseResponse() }()
	for seq := range uint64(12) {
		err := call.Send(&v1.PipelineRequest{Client: registered.Msg.GetClient(), FirstSeq: seq + 1, Commands: [][]byte{make([]byte, stream.MaxCommandBytes)}})
		for response := new(v1.PipelineResponse); err == nil && len(response.GetAnswers()) == 0; {
			response, err = call.Receive()
		}
		if err != nil {
			t.Fatalf("after %d MiB: %v", seq, err)
		}
	}
}

func TestPipelineAnswersAllAfterTheLastRequest(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	id := c.registered().ID()
	call := c.listen()(identity.Client).Pipeline(t.Context())
	err := errors.Join(
		call.Send(&v1.PipelineRequest{Client: id, FirstSeq: 1, Commands: [][]byte{[]byte("a"), []byte("b")}}),
		call.Send(&v1.PipelineRequest{Client: id, FirstSeq: 3, Commands: [][]byte{[]byte("c")}, Ping: true}),
		call.CloseRequest())
	if err != nil {
		t.Fatal(err)
	}
	if response, err := call.Receive(); !response.GetPong() || len(response.GetAnswers()) > 0 {
		t.Fatalf("got %v, %v; want a pong before any commit", response, err)
	}
	c.serve()
	answered := uint64(0)
	for err == nil {
		var response *v1.PipelineResponse
		response, err = call.Receive()
		for _, a := range response.GetAnswers() {
			if a.GetVerdict() == v1.Verdict_VERDICT_COMMITTED && a.GetFirstSeq() == answered+1 && a.GetIndex() == answered+1 {
				answered += a.GetCount()
			}
		}
	}
	if !errors.Is(err, io.EOF) || answered != 3 {
		t.Errorf("the call ended with %v, after %d answers", err, answered)
	}
}

func TestPipelineEndsWhenItHasAnsweredEarlyAttemptsAndRepeats(t *testing.T) {
	const far = 1 << 62
	// Each step is a request. A batch is ordered for each, once the last has been sent, or at a 0.
	for _, steps := range [][]uint64{{far, 0, 1, 2}, {1, 2, 3, 0, 1}, {1, far, 2, 3}, {2, 1, 2}, {2}} {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		id := c.registered().ID()
		call := c.listen()(identity.Client).Pipeline(within(t, 30*time.Second))
		var waiting []uint64
		var batches [][]byte
		answer := func() {
			for i, seq := range waiting {
				c.order(batches[i])
				if r, err := call.Receive(); len(r.GetAnswers()) != 1 || r.GetAnswers()[0].GetFirstSeq() != seq {
					t.Fatalf("%v: for %d came %v, %v", steps, seq, r, err)
				}
			}
			waiting, batches = nil, nil
		}
		for _, seq := range steps {
			if seq == 0 {
				answer()
			} else if err := call.Send(&v1.PipelineRequest{Client: id, FirstSeq: seq, Commands: [][]byte{nil}}); err != nil {
				t.Fatal(err)
			} else {
				waiting, batches = append(waiting, seq), append(batches, c.taken())
			}
		}
		if err := call.CloseRequest(); err != nil {
			t.Fatal(err)
		}
		answer()
		if r, err := call.Receive(); !errors.Is(err, io.EOF) {
			t.Errorf("%v: after the last answer came %v, %v", steps, r, err)
		}
		_ = call.CloseResponse()
	}
}

// FuzzRequests checks that no two requests can make a batch that the other
// cores would reject.
func FuzzRequests(f *testing.F) {
	seed, _ := proto.Marshal(&v1.PipelineRequest{Client: 1, FirstSeq: 1, Commands: [][]byte{nil, {1}}, Register: true, Withdraw: true})
	f.Add(seed, seed)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		in := intake.New(newCluster(t, 0, sequencer.DefaultLimits).core())
		defer in.Close()
		call, _ := in.Opener("app")(t.Context(), "")
		for _, encoded := range [][]byte{first, second} {
			var request v1.PipelineRequest
			if proto.Unmarshal(encoded, &request) == nil && in.Waiting() < 16<<10 {
				_ = call.Send(&request)
			}
		}
		for _, e := range entries(in.Take(1 << 30)) {
			if e.Seq == 0 || e.Client == 0 {
				t.Errorf("took %+v", e)
			}
		}
		if in.Waiting() != 0 {
			t.Errorf("%d bytes are left", in.Waiting())
		}
	})
}
