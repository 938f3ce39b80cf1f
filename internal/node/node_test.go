package node

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"go.uber.org/goleak"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one with %q", err, text)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw that %s", what)
		}
	}
}

func echo(c *transport.Conn) {
	for {
		frame, err := c.Receive(nil)
		if err != nil {
			return
		}
		c.Send(frame)
	}
}

// start runs a node that echoes frames on every protocol.
func start(t *testing.T, cfg Config, prepare ...func(*Node)) *Node {
	t.Helper()
	cfg.Listen = "127.0.0.1:0"
	n, err := New(cfg)
	check(t, err)
	t.Cleanup(n.Close)
	for _, p := range protocols {
		n.Handle(p, echo)
	}
	for _, f := range prepare {
		f(n)
	}
	n.Serve()
	return n
}

func statusOf(ctx context.Context, n *Node, as *identity.Credentials) (*v1.NodeStatus, error) {
	client := transport.HTTPClient(as, nil, identity.Core, identity.Receiver)
	defer client.CloseIdleConnections()
	r, err := tidewaterv1connect.NewStatusServiceClient(client, "https://"+n.Address()).Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
	if err != nil {
		return nil, err
	}
	return r.Msg.GetStatus(), nil
}

func TestOnePortServesFramesAndTheAPI(t *testing.T) {
	cluster := identitytest.New(t, 3)
	a := start(t, Config{Credentials: cluster.Core(0)})
	b := start(t, Config{Credentials: cluster.Core(2)})
	b.Describe(func(s *v1.NodeStatus) { s.LastIndex = 42 })

	conn, err := a.Dial(t.Context(), b.Address(), Payload)
	check(t, err)
	if p := conn.Peer(); p.Name != "core-3" || p.Role != identity.Core || p.Core != 2 {
		t.Fatalf("the peer is %+v", p)
	}
	sent := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	conn.Send(sent[:7], sent[7:])
	got, err := conn.Receive(nil)
	check(t, err)
	if !bytes.Equal(got, sent) {
		t.Fatal("the echo differs")
	}

	s, err := statusOf(t.Context(), b, cluster.Credentials(identity.Monitor, "watcher"))
	check(t, err)
	if s.GetName() != "core-3" || s.GetLastIndex() != 42 || s.GetCounters().GetWireBytesIn() < 1<<20 {
		t.Fatalf("the status is %v", s)
	}

	a.Close()
	if _, err := conn.Receive(nil); err == nil {
		t.Fatal("a connection outlived its node")
	}
	if _, err := a.Dial(t.Context(), b.Address(), Payload); err == nil {
		t.Fatal("a closed node dialed")
	}
	eventually(t, "the other node forgot its connections", func() bool { return len(b.sessions.All()) == 0 })
}

func TestStatusMayQuoteBytesThatAreNoText(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: cluster.Core(0)})
	const quote = "a peer said \xff"
	n.Decided(quote)
	n.Describe(func(s *v1.NodeStatus) {
		s.WaitingFor, s.Warnings, s.Agreement = quote, []string{quote}, &v1.Agreement{Cores: []*v1.CorePeer{{Error: quote}}}
	})
	s, err := statusOf(t.Context(), n, cluster.Credentials(identity.Monitor, "watcher"))
	check(t, err)
	for _, text := range []string{s.GetWaitingFor(), s.GetWarnings()[0], s.GetDecisions()[0].GetText(), s.GetAgreement().GetCores()[0].GetError()} {
		if text != "a peer said ?" {
			t.Errorf("the status has %q", text)
		}
	}
}

func TestBadConfigurationsNameTheirCause(t *testing.T) {
	cluster := identitytest.New(t, 1)
	running := start(t, Config{Credentials: cluster.Core(0)})
	for want, cfg := range map[string]Config{
		"needs credentials":                     {},
		"those of client app":                   {Credentials: cluster.Credentials(identity.Client, "app")},
		"already listens on " + running.address: {Credentials: cluster.Core(0), Listen: running.Address()},
		"must be host:port":                     {Credentials: cluster.Core(0), Listen: "127.0.0.1:0", Advertise: "depot.example"},
		"is not UTF-8":                          {Credentials: cluster.Core(0), Listen: "127.0.0.1:0", Advertise: "127.0.0.\xff:1"},
	} {
		_, err := New(cfg)
		wantError(t, err, want)
	}
}

func TestAnotherClusterGetsNowhere(t *testing.T) {
	ours, theirs := identitytest.New(t, 1), identitytest.New(t, 1)
	n := start(t, Config{Credentials: ours.Core(0)})
	stranger := start(t, Config{Credentials: theirs.Core(0)})

	_, err := stranger.Dial(t.Context(), n.Address(), Gossip)
	wantError(t, err, "belongs to another cluster")
	_, err = statusOf(t.Context(), n, theirs.Credentials(identity.Operator, "admin"))
	if wantError(t, err, ours.Cluster()); !errors.Is(err, identity.ErrUntrusted) {
		t.Fatalf("%v is not ErrUntrusted", err)
	}
}
