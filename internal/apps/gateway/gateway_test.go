package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

const hungCoreCosts = 500 * time.Millisecond

func TestCallersWithoutAnIDShareOneClient(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		d := c.depot("depot", c.file("west"), c.line())
		answers := make([]*v1.SubmitResponse, 64)
		var callers sync.WaitGroup
		for i := range answers {
			a := c.app(c.file(fmt.Sprint("app-", i%4)), d.Addr(), []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()}[i%2])
			callers.Go(func() {
				var err error
				if answers[i], err = call(t, a.Submit, &v1.SubmitRequest{Data: fmt.Append(nil, i)}); err != nil {
					t.Error(err)
				}
			})
		}
		callers.Wait()
		log := c.delivered()
		for i, answer := range answers {
			if got := log[answer.GetIndex()-1]; got != fmt.Sprint("west: ", i) || answer.GetClient() != answers[0].GetClient() {
				t.Errorf("caller %d was told %v, where the log has %q", i, answer, got)
			}
		}
		thief := c.app(c.file("app-0"), d.Addr())
		wantRefusal(t, thief.try(&v1.SubmitRequest{Client: answers[0].GetClient(), Seq: 65}), connect.CodePermissionDenied)
	})
}

func TestAKeyMustBeAllowedToTheFileAndToTheCaller(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		d := c.depot("depot", c.file("west", "both/", "file/"), c.line())
		a := c.app(c.file("app", "both/", "caller/"), d.Addr())
		id := a.register()
		for _, key := range []string{"file/1", "caller/1", ""} {
			wantRefusal(t, a.try(&v1.SubmitRequest{Key: key}), connect.CodePermissionDenied)
			wantRefusal(t, a.try(&v1.SubmitRequest{Key: key, Client: id, Seq: 1}), connect.CodePermissionDenied)
		}
		a.submit(&v1.SubmitRequest{Key: "both/1", Data: []byte("one")})
		a.submit(&v1.SubmitRequest{Key: "both/1", Data: []byte("two"), Client: id, Seq: 1})
		for _, role := range []identity.Role{identity.Receiver, identity.Monitor, identity.Core} {
			name := map[identity.Role]string{identity.Receiver: "depot", identity.Monitor: "watch", identity.Core: "core-1"}[role]
			wantRefusal(t, c.app(c.File(role, name), d.Addr()).try(&v1.SubmitRequest{Key: "both/1"}), connect.CodePermissionDenied)
		}
		c.wantDelivered("west: one", "west: two")
	})
}

func TestOneOfTwoGroupsWinsARaceThroughTwoReceivers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		west := c.file("west", "route/", "file/")
		a, b := c.app(c.file("a", "route/", "caller/"), c.depot("one", west, c.line()).Addr()), c.app(c.file("b"), c.depot("two", west, c.line()).Addr())
		group := func(data string, keys ...string) *v1.SubmitGroupRequest {
			g := &v1.SubmitGroupRequest{UnchangedSince: &v1.Position{FromIndex: 1}}
			for _, key := range keys {
				g.Commands = append(g.Commands, &v1.KeyedCommand{Key: key, Data: []byte(data)})
			}
			return g
		}
		for _, key := range []string{"file/1", "caller/1"} {
			_, err := call(t, a.SubmitGroup, group("no", "route/1", key))
			wantRefusal(t, err, connect.CodePermissionDenied)
		}
		_, err := call(t, a.SubmitGroup, group("empty"))
		wantCode(t, err, connect.CodeInvalidArgument)
		winner, loser := group("b", "route/1", "route/2"), group("b", "route/2")
		winner.Client, winner.Seq = b.register(), 1
		loser.Client, loser.Seq = winner.GetClient(), 3
		for range 2 { // A repeat gets the first verdict.
			if won, err := call(t, b.SubmitGroup, winner); won.GetIndex() != 1 {
				t.Errorf("the first got %v, %v", won, err)
			}
			if lost, err := call(t, b.SubmitGroup, loser); lost.GetRejected() == nil {
				t.Errorf("the second got %v, %v", lost, err)
			}
		}
		if lost, err := call(t, a.SubmitGroup, group("a", "route/2", "route/3")); lost.GetRejected().GetChangedIndex() != 2 {
			t.Errorf("one without an id got %v, %v", lost, err)
		}
		if won, err := call(t, a.SubmitGroup, group("a", "route/3")); won.GetIndex() != 3 {
			t.Errorf("one on another key got %v, %v", won, err)
		}
		c.wantDelivered("west: b", "west: b", "west: a")
	})
}

func TestIDsAndSessionsStayTheirCallersAcrossReceivers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		west, billing := c.file("west"), c.file("billing")
		first := c.depot("depot", west, c.line())
		a := c.app(billing, first.Addr())
		id := a.register()
		index := a.submit(&v1.SubmitRequest{Client: id, Seq: 1, Data: []byte("once")})
		was, err := a.open("outbox", 0)
		check(t, err)
		a.submit(&v1.SubmitRequest{Client: was.GetClient(), Turn: was.GetTurn(), Seq: 1, Data: []byte("paid")})
		first.stop()

		second, east := c.depot("depot", west, c.line()), c.depot("other", c.file("east"), c.line())
		for _, thief := range []app{
			c.app(c.file("thief"), second.Addr()), c.app(west, second.Addr()), c.app(west, c.addresses[0]),
			c.app(billing, east.Addr()), c.app(billing, c.addresses[0]),
		} {
			wantRefusal(t, thief.try(&v1.SubmitRequest{Client: id, Seq: 2}), connect.CodePermissionDenied)
			wantRefusal(t, thief.try(&v1.SubmitRequest{Client: was.GetClient(), Turn: was.GetTurn(), Seq: 2}), connect.CodePermissionDenied)
			for _, stolen := range []uint64{id, was.GetClient()} {
				_, err := thief.open("outbox", stolen)
				wantRefusal(t, err, connect.CodePermissionDenied)
			}
			if list, err := call(t, thief.ListSessions, &v1.ListSessionsRequest{}); err != nil || len(list.GetSessions()) > 0 {
				t.Errorf("another lists %v, %v", list, err)
			}
		}

		a = c.app(c.file("BILLING"), second.Addr()) // new credentials of the same name
		if again := a.submit(&v1.SubmitRequest{Client: id, Seq: 1, Data: []byte("once")}); again != index {
			t.Errorf("a repeat got the index %d, and not %d", again, index)
		}
		wantCode(t, a.try(&v1.SubmitRequest{Client: id, Seq: 1, Data: []byte("other")}), connect.CodeAlreadyExists)
		wantCode(t, a.try(&v1.SubmitRequest{Client: id, Seq: 3}), connect.CodeFailedPrecondition)
		now, err := a.open("outbox", was.GetClient())
		if err != nil || now.GetLastSeq() != 1 {
			t.Fatalf("the session goes on as %v, %v", now, err)
		}
		wantCode(t, a.try(&v1.SubmitRequest{Client: was.GetClient(), Turn: was.GetTurn(), Seq: 2}), connect.CodeAlreadyExists)
		a.submit(&v1.SubmitRequest{Client: now.GetClient(), Turn: now.GetTurn(), Seq: 2, Data: []byte("paid again")})
		if list, err := call(t, a.ListSessions, &v1.ListSessionsRequest{}); err != nil || len(list.GetSessions()) != 1 {
			t.Errorf("its owner lists %v, %v", list, err)
		}
		c.wantDelivered("west: once", "west: paid", "west: paid again")
	})
}

func TestACoreTakesOnlyARealClientForAnApplication(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		certificate := func(pem []byte) string { return submit.BehalfEncoding.EncodeToString(identity.CertificatesIn(pem)[0]) }
		west := c.app(c.file("west"), c.addresses[0]+submit.BehalfPath)
		register := func(header string) error {
			request := connect.NewRequest(&v1.RegisterRequest{})
			request.Header().Set(submit.BehalfHeader, header)
			_, err := west.Register(t.Context(), request)
			return err
		}
		check(t, register(certificate(c.PEM(identity.Client, "app"))))
		for _, header := range []string{
			"", "app", certificate(c.PEM(identity.Receiver, "depot")), certificate(identitytest.New(t, 1).PEM(identity.Client, "app")),
		} {
			wantRefusal(t, register(header), connect.CodePermissionDenied)
		}
	})
}

func TestAHungCoreCostsHalfASecondAtMost(t *testing.T) {
	for _, way := range []string{"without an id", "with an id"} {
		virtual.Run(t, way, func(t *testing.T) {
			c := start(t)
			a := c.app(c.file("app"), c.depot("depot", c.file("west"), c.line()).Addr())
			id := a.register()
			var want []string
			c.hangEach(hungCoreCosts, func() {
				request := &v1.SubmitRequest{Data: fmt.Append(nil, len(want))}
				want = append(want, fmt.Sprint("west: ", len(want)))
				if way == "with an id" {
					request.Client, request.Seq = id, uint64(len(want))
				}
				if index := a.submit(request); index != uint64(len(want)) {
					t.Fatalf("command %d got the index %d", len(want), index)
				}
			})
			c.wantDelivered(want...)
		})
	}
}

func TestAHungCoreCostsAnIdleReceiverHalfASecondAtMost(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		a := c.app(c.file("app"), c.depot("depot", c.file("west"), c.line()).Addr())
		for i, l := range c.lines {
			l.hang()
			began := time.Now()
			a.submit(&v1.SubmitRequest{})
			if took := time.Since(began); took > hungCoreCosts {
				t.Errorf("with core %d hung, the first call took %v", i+1, took)
			}
			l.resume()
			time.Sleep(70 * time.Second)
		}
	})
}

func TestACutOffDepotRefusesOnlyWhatCannotBeDelivered(t *testing.T) {
	for _, way := range []string{"without an id", "with an id"} {
		virtual.Run(t, way, func(t *testing.T) {
			c := start(t)
			uplink := c.line()
			a := c.app(c.file("app"), c.depot("depot", c.file("west"), dialOnly{uplink}).Addr())
			id := a.register()
			command := func(seq uint64, data string) *v1.SubmitRequest {
				if way == "with an id" {
					return &v1.SubmitRequest{Client: id, Seq: seq, Data: []byte(data)}
				}
				return &v1.SubmitRequest{Data: []byte(data)}
			}
			a.submit(command(1, "before"))
			uplink.in.Shut() // Commands arrive, and no answer does.
			wantCode(t, a.try(command(2, "unknown")), connect.CodeUnavailable)
			uplink.out.Shut()
			time.Sleep(10 * time.Second)
			wantRefusal(t, a.try(command(3, "refused")), connect.CodeAborted)
			time.AfterFunc(time.Second, uplink.resume)
			a.submit(command(3, "delayed"))
			c.wantDelivered("west: before", "west: unknown", "west: delayed")
		})
	}
}

func TestAnAttemptThatGotNoConnectionLeavesNoDoubt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		uplink := &shutting{Network: virtual.Network(t)}
		a := c.app(c.file("app"), c.depot("depot", c.file("west"), uplink).Addr())
		a.submit(&v1.SubmitRequest{})
		uplink.shut.Store(true)
		wantRefusal(t, a.try(&v1.SubmitRequest{Client: 1, Seq: 1}), connect.CodeAborted)
	})
}

// shutting keeps its connections, and can stop making new ones.
type shutting struct {
	transport.Network
	shut atomic.Bool
}

func (s *shutting) Dial(ctx context.Context, address string) (net.Conn, error) {
	if s.shut.Load() {
		return nil, net.ErrClosed
	}
	return s.Network.Dial(ctx, address)
}

// dialOnly leaves the connections of a depot's own applications alone.
type dialOnly struct{ *line }

func (d dialOnly) Listen(address string) (net.Listener, error) { return d.Network.Listen(address) }

func TestACommandThatMayBeCommittedIsNotRefusedByALaterAttempt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		uplink, west, file := c.line(), c.file("west"), c.file("app")
		a, other := c.app(file, c.depot("depot", west, dialOnly{uplink}).Addr()), c.app(file, c.depot("other", west, c.line()).Addr())
		session, err := a.open("outbox", 0)
		check(t, err)
		uplink.in.Shut()
		go func() {
			time.Sleep(3 * time.Second)
			if now, err := other.open("outbox", session.GetClient()); now.GetLastSeq() != 1 {
				t.Errorf("the next process is told %v, %v", now, err)
			}
			uplink.resume()
		}()
		wantCode(t, a.try(&v1.SubmitRequest{Client: session.GetClient(), Turn: session.GetTurn(), Seq: 1}), connect.CodeUnavailable)
	})
}

func TestAReceiverGoesOnOnceTheCoresHaveForgottenIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		a := c.app(c.file("app"), c.depot("depot", c.file("west"), c.line()).Addr())
		id := a.register()
		a.submit(&v1.SubmitRequest{Data: []byte("old")})
		c.begin()
		time.Sleep(10 * time.Second) // Until then an attempt may meet a connection to an old core, and end unknown.
		wantCode(t, a.try(&v1.SubmitRequest{Client: id, Seq: 1}), connect.CodeNotFound)
		wantCode(t, a.try(&v1.SubmitRequest{Data: []byte("finds out")}), connect.CodeUnavailable)
		a.submit(&v1.SubmitRequest{Data: []byte("new")})
		c.wantDelivered("west: new")
	})
}

func TestAnIdleReceiverKeepsNoLinksForSubmits(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		uplink := c.line()
		a := c.app(c.file("app"), c.depot("depot", c.file("west"), uplink).Addr())
		time.Sleep(2 * time.Minute)
		idle := uplink.dialed.Load()
		a.submit(&v1.SubmitRequest{Client: a.register(), Seq: 1})
		busy := uplink.dialed.Load()
		time.Sleep(2 * time.Minute)
		if after := uplink.dialed.Load(); busy < idle+2 || after > idle {
			t.Errorf("the receiver had %d connections before a submit, %d then, and %d later", idle, busy, after)
		}
		a.submit(&v1.SubmitRequest{})
	})
}

func TestADepotThatReachesOnlyAHubSubmitsAndAwaits(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		hub := c.depot("hub", "", c.line())
		d := c.depot("depot", c.File(identity.Operator, "west"), c.line(hub.Addr()), hub.Addr())
		time.Sleep(10 * time.Second)
		a := c.app(c.file("app"), d.Addr())
		a.submit(&v1.SubmitRequest{Data: []byte("one")})
		a.submit(&v1.SubmitRequest{Data: []byte("two"), Client: a.register(), Seq: 1})
		c.wantDelivered("west: one", "west: two")
		service := tidewaterv1connect.NewAwaitServiceClient(c.http(c.file("app")), "https://"+d.Addr())
		answer, err := call(t, service.Await, &v1.AwaitRequest{Index: 2, Name: "dispatch"})
		if err != nil || answer.GetApplied() || len(answer.GetStragglers()) != 2 {
			t.Errorf("await gave %v, %v", answer, err)
		}
		_, err = call(t, service.Await, &v1.AwaitRequest{Index: 2, Name: "dispatch", Zone: "nowhere"})
		wantCode(t, err, connect.CodeNotFound)
		wantCode(t, c.app(c.file("app"), hub.Addr()).try(&v1.SubmitRequest{}), connect.CodeUnimplemented)
	})
}

func TestAwaitLeavesACoreThatHangsDuringTheWait(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		d := c.depot("depot", c.file("west"), c.line())
		service := tidewaterv1connect.NewAwaitServiceClient(c.http(c.file("app")), "https://"+d.Addr())
		for i, l := range c.lines {
			time.AfterFunc(time.Second, l.hang)
			began := time.Now()
			answer, err := call(t, service.Await, &v1.AwaitRequest{Index: 1, Name: "dispatch", TimeoutMs: 3000})
			if took := time.Since(began); len(answer.GetStragglers()) != 1 || took > 3*time.Second+hungCoreCosts {
				t.Errorf("with core %d hung, await gave %v, %v after %v", i+1, answer, err, took)
			}
			l.resume()
			time.Sleep(5 * time.Second)
		}
	})
}

func TestBadRequestsAreRefusedAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		d := c.depot("depot", c.file("west"), c.line())
		later := &v1.SubmitRequest{}
		later.ProtoReflect().SetUnknown([]byte{0xf8, 1, 1})
		for _, option := range []connect.ClientOption{connect.WithGRPC(), connect.WithClientOptions()} {
			a := c.app(c.file("app"), d.Addr(), option)
			for _, request := range []*v1.SubmitRequest{
				{Data: make([]byte, stream.MaxCommandBytes+1)}, {Data: make([]byte, 3<<20)}, {Key: strings.Repeat("k", 256)}, {Seq: 1}, later,
			} {
				wantCode(t, a.try(request), connect.CodeInvalidArgument)
			}
			pipeline := a.Pipeline(t.Context())
			_ = pipeline.Send(&v1.PipelineRequest{Ping: true}) // Receive has the error
			_, err := pipeline.Receive()
			wantRefusal(t, err, connect.CodeUnimplemented)
			_ = pipeline.CloseRequest() // the call has ended
		}
		c.wantDelivered()
		large := bytes.Repeat([]byte("x"), stream.MaxCommandBytes)
		c.app(c.file("app"), d.Addr(), connect.WithProtoJSON()).submit(&v1.SubmitRequest{Data: large})
	})
}

func TestLargeRequestsThatWaitAreBoundedAndLeaveRoomForOthers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		uplink := c.line()
		d := c.depot("depot", c.file("west"), dialOnly{uplink})
		uplink.hang()
		hog, data := c.app(c.file("hog"), d.Addr()), make([]byte, stream.MaxCommandBytes)
		codes := make([]connect.Code, 70)
		var callers sync.WaitGroup
		for i := range codes {
			callers.Go(func() { codes[i] = connect.CodeOf(hog.try(&v1.SubmitRequest{Data: data})) })
			time.Sleep(20 * time.Millisecond)
		}
		wantRefusal(t, hog.try(&v1.SubmitRequest{Data: data}), connect.CodeResourceExhausted)
		wantRefusal(t, c.app(c.file("other"), d.Addr()).try(&v1.SubmitRequest{Data: data}), connect.CodeAborted)
		callers.Wait()
		if waited := slices.Index(codes, connect.CodeResourceExhausted); waited < 60 || waited > 66 {
			t.Errorf("%d requests of 1 MiB waited", waited)
		}
		uplink.resume()
		hog.submit(&v1.SubmitRequest{Data: data})
	})
}
