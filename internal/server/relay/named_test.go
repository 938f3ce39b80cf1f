package relay_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// awaitProgress waits until a receiver shows a name in a state. The state gets nil if it does not show it.
func (f *fleet) awaitProgress(r *tidewater.Receiver, name, what string, state func(*v1.Progress) bool) {
	f.t.Helper()
	f.await(name+" "+what, func() bool {
		all := r.Status().GetProgress()
		if i := slices.IndexFunc(all, func(p *v1.Progress) bool { return p.GetName() == name }); i >= 0 {
			return state(all[i])
		}
		return state(nil)
	})
}

func TestNamedSubscriptionsShowWhatIsApplied(t *testing.T) {
	virtual.Test(t, testNamedSubscriptionsShowWhatIsApplied)
}

func testNamedSubscriptionsShowWhatIsApplied(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	apps := map[string]*app{
		"inside":  f.app(r.Named("inside"), tidewater.From(1)),
		"outside": f.app(f.subscriber(r.Addr()).Named("outside"), tidewater.From(1)),
	}
	f.commit(2, 5)
	for _, a := range apps {
		a.readTo(4, 1) // and it is stuck on that one
	}
	for name := range apps {
		f.awaitProgress(r, name, "late for its own sake", func(p *v1.Progress) bool {
			return p.GetNextIndex() == 4 && p.GetLagCommands() == 7 && p.GetLagSeconds() > 2 && p.GetCause() == "application"
		})
	}
	if s := r.Status(); s.GetWaitingFor() == "" && s.GetState() != "lagging" {
		t.Errorf("the receiver is %s", s.GetState())
	}
	if err := f.app(r.Named("two words"), tidewater.From(1)).failure(); !strings.Contains(err.Error(), "no valid name") {
		t.Errorf("a bad name gave %v", err)
	}
}

// thinLine is a network whose connections take in 400 KB a second at most.
type thinLine struct{ transport.Network }

type thinConn struct{ net.Conn }

func (l thinLine) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return thinConn{conn}, nil
}

func (c thinConn) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 4000)])
}

func TestAThinLineIsNamedAsTheCause(t *testing.T) {
	virtual.Test(t, testAThinLineIsNamedAsTheCause)
}

func testAThinLineIsNamedAsTheCause(t *testing.T) {
	f := newFleet(t, 1, 1000)
	f.commit(400, 50)
	config := tidewater.ReceiverConfig{Credentials: f.File(identity.Receiver, "far"), Seeds: f.Addresses, Listen: "127.0.0.1:0", Advertise: "127.0.0.1:1"}
	r, err := tidewater.StartReceiver(f.ctx, config, coretest.ReceiverOn(thinLine{f.Network}))
	if err != nil {
		t.Fatal(err)
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	defer func() { _ = r.Close() }()
	reading.Go(func() { drain(r.Named("app").Subscribe(f.ctx, tidewater.From(1))) })
	f.awaitProgress(r, "app", "late for the line's sake", func(p *v1.Progress) bool {
		return p.GetNextIndex() > 1 && p.GetLagCommands() > 0 && p.GetCause() == "line"
	})
}

func TestANamedSubscriberIsMissedOnlyAtItsOwnReceiver(t *testing.T) {
	virtual.Test(t, testANamedSubscriberIsMissedOnlyAtItsOwnReceiver)
}

func testANamedSubscriberIsMissedOnlyAtItsOwnReceiver(t *testing.T) {
	f := newFleet(t, 1, 8)
	own, standIn, failing := f.receiver(), f.receiver(), f.receiver()
	f.commit(1, 3)
	atHome, away := f.subscriber(own.Addr(), standIn.Addr()), f.subscriber(failing.Addr(), standIn.Addr())
	guest := f.app(away.Named("app"), tidewater.From(1))
	guest.readTo(3, 1)
	_ = failing.Close()
	f.commit(1, 3)
	f.app(atHome.Named("app"), tidewater.From(1)).readTo(6, 1)
	guest.readTo(6, 1)
	reports := func(p *v1.Progress) bool { return p.GetNextIndex() == 6 && p.GetHolder() == "app" }
	f.awaitProgress(own, "app", "to report", reports)
	f.await("the guest to report", func() bool { return slices.ContainsFunc(standIn.Status().GetProgress(), reports) })
	_, _ = atHome.Close(), away.Close()
	f.await("the application to be missed", func() bool { return own.Status().GetState() == "unattended" })
	// These cores declare nobody, so the guest stays a stray. For real ones, see TestADeclaredGuestIsForgottenAtItsStandby.
	f.await("only a stray to be missed", func() bool {
		all := standIn.Status().GetProgress()
		return len(all) == 1 && strings.HasPrefix(all[0].GetName(), "app/stray@") && all[0].GetSubscribers() == 0
	})
}

func TestProgressOverJSONAndGRPC(t *testing.T) {
	virtual.Test(t, testProgressOverJSONAndGRPC)
}

func testProgressOverJSONAndGRPC(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	f.commit(1, 10)
	f.app(r, tidewater.From(1)).readTo(10, 1) // a tick alone would tell of the index, and leave the block to be fetched
	client := transport.HTTPClient(f.Credentials(identity.Client, "app"), f.Network, identity.Receiver)
	t.Cleanup(client.CloseIdleConnections)
	call := func(method, path, body, want string) {
		t.Helper()
		request, _ := http.NewRequestWithContext(f.ctx, method, "https://"+r.Addr()+path, strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = response.Body.Close() }()
		if answer, _ := io.ReadAll(response.Body); !strings.Contains(string(answer), want) {
			t.Errorf("%s %s: want %q in %s", path, body, want, answer)
		}
	}
	const read, report, lag = "/tidewater.v1.SubscribeService/Read", "/tidewater.v1.SubscribeService/Report", `tidewater_subscription_lag_commands{subscription="billing"} `
	call("POST", read, `{"fromIndex": 3, "subscriber": {"name": "billing"}}`, `"index":"10"`)
	call("GET", "/metrics", "", lag+"8\n")
	call("POST", report, `{"nextIndex": 9, "subscriber": {"name": "billing"}}`, "{}")
	call("GET", "/metrics", "", lag+"2\n")
	call("POST", report, `{"nextIndex": 9}`, "invalid_argument")
	call("POST", read, `{"subscriber": {"name": "<b>"}}`, "invalid_argument")

	grpc, who := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+r.Addr(), connect.WithGRPC()), &v1.Subscriber{Name: "billing"}
	ctx, hangUp := context.WithCancel(f.ctx)
	defer hangUp()
	commands, err := grpc.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: 5, Subscriber: who}))
	if err != nil || !commands.Receive() {
		t.Fatal("cannot subscribe:", err)
	}
	call("GET", "/metrics", "", lag+"6\n") // what is sent is not applied yet
	if _, err := grpc.Report(ctx, connect.NewRequest(&v1.ReportRequest{NextIndex: 11, Subscriber: who})); err != nil {
		t.Fatal(err)
	}
	call("GET", "/metrics", "", lag+"0\n")
}
