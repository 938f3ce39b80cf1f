package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/operations"
	"tidewater.example/tidewater/internal/stream"
)

var protocols = []Protocol{Control, Payload, Gossip, Submit}

func holder(cluster *identitytest.Cluster, role identity.Role) *identity.Credentials {
	if role == identity.Core {
		return cluster.Core(cluster.Cores() - 1)
	}
	return cluster.Credentials(role, "some-"+string(role))
}

// ping returns nil if a frame comes back.
func ping(conn *transport.Conn) error {
	conn.Send([]byte("ping"))
	_, err := conn.Receive(nil)
	return err
}

func dial(t *testing.T, as *identity.Credentials, n *Node, p Protocol) *transport.Conn {
	t.Helper()
	conn, err := Dial(t.Context(), as, nil, n.Address(), p)
	check(t, err)
	t.Cleanup(conn.Close)
	return conn
}

// request makes a GET request, or a POST of JSON if there is a body.
func request(ctx context.Context, n *Node, as *identity.Credentials, path, body string) (code int, answer string, err error) {
	client := transport.HTTPClient(as, nil, identity.Core, identity.Receiver)
	defer client.CloseIdleConnections()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	r, err := http.NewRequestWithContext(ctx, method, "https://"+n.Address()+path, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	r.Header.Set("Content-Type", "application/json")
	response, err := client.Do(r)
	if err != nil {
		return 0, "", err
	}
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), errors.Join(err, response.Body.Close())
}

func TestEachRoleAgainstEachProtocol(t *testing.T) {
	allowed := map[Protocol][]identity.Role{
		Control: {identity.Core},
		Payload: {identity.Core},
		Gossip:  {identity.Core, identity.Receiver},
		Submit:  {identity.Client, identity.Operator},
	}
	cluster := identitytest.New(t, 3)
	n := start(t, Config{Credentials: cluster.Core(0)})
	for _, p := range protocols {
		for _, role := range identity.Roles() {
			err := ping(dial(t, holder(cluster, role), n, p))
			if slices.Contains(allowed[p], role) {
				check(t, err)
			} else if wantError(t, err, fmt.Sprintf("%s may not speak %s", holder(cluster, role).Self(), p)); !errors.Is(err, transport.ErrRefused) {
				t.Errorf("%v is not ErrRefused", err)
			}
		}
	}
}

func TestAReceiverCannotPassForACore(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: holder(cluster, identity.Receiver)})
	for _, p := range []Protocol{Control, Payload, Submit} {
		_, err := Dial(t.Context(), cluster.Core(0), nil, n.Address(), p)
		wantError(t, err, "receiver some-receiver answered")
	}
}

func TestEachRoleAgainstEachCall(t *testing.T) {
	cluster := identitytest.New(t, 3)
	n := start(t, Config{Credentials: cluster.Core(0)})
	n.HandleFinalize(func(context.Context, stream.Format) error { return nil })
	n.HandleTrim(func(_ context.Context, r *v1.TrimRequest) (uint64, error) { return r.GetBeforeIndex(), nil })
	operators := []identity.Role{identity.Operator}
	for _, call := range []struct {
		path, body string
		allowed    []identity.Role
	}{
		{"/tidewater.v1.AdminService/Trim", "{}", operators},
		{"/tidewater.v1.AdminService/Finalize", `{"format": 5}`, operators},
		{"/tidewater.v1.AdminService/Revoke", "{}", operators},
		{"/tidewater.v1.StatusService/Status", "{}", identity.Roles()},
		{"/metrics", "", identity.Roles()},
		{"/healthz", "", identity.Roles()},
		{"/readyz", "", identity.Roles()},
		{"/", "", identity.Roles()},
	} {
		for _, role := range identity.Roles() {
			want := http.StatusForbidden
			if slices.Contains(call.allowed, role) {
				want = http.StatusOK
			}
			code, answer, err := request(t.Context(), n, holder(cluster, role), call.path, call.body)
			if check(t, err); code != want {
				t.Errorf("a %s got %d from %s: %s", role, code, call.path, answer)
			}
		}
	}
}

// The callers here check nothing themselves, so it is the node that must refuse.
func TestTheNodeRefusesBadCertificates(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: cluster.Core(0)})
	expired, err := cluster.Issue(identity.Request{Role: identity.Core, Name: "core-1", Validity: -time.Hour})
	check(t, err)
	for name, file := range map[string][]byte{"none": nil, "expired": expired, "foreign": identitytest.New(t, 1).PEM(identity.Core, "core-1")} {
		certificate, _ := tls.X509KeyPair(file, file)
		for _, p := range append([]Protocol{"h2", "http/1.1"}, protocols...) {
			conn, err := tls.Dial("tcp", n.Address(), &tls.Config{
				InsecureSkipVerify:   true,
				NextProtos:           []string{string(p)},
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil },
			})
			check(t, err)
			check(t, conn.SetDeadline(time.Now().Add(10*time.Second)))
			if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "remote error: tls") {
				t.Errorf("the certificate %q on %s got %v", name, p, err)
			}
			_ = conn.Close()
		}
	}
}

func TestPlainHTTPIsToldWhatToDo(t *testing.T) {
	n := start(t, Config{Credentials: identitytest.New(t, 1).Core(0)})
	response, err := http.Get("http://" + n.Address())
	check(t, err)
	text, _ := io.ReadAll(response.Body) // a reset may follow the text
	if check(t, response.Body.Close()); !strings.Contains(string(text), "takes only https") {
		t.Fatalf("the answer is %q", text)
	}
}

func TestConnectionLimits(t *testing.T) {
	cluster := identitytest.New(t, 3)
	n := start(t, Config{Credentials: cluster.Core(0)}, func(n *Node) {
		n.sessions.Limits = quota.Limits{Handshakes: 8, Users: 3, PerUser: 2, Nodes: 8, PerNode: 8}
	})
	greedy, other := cluster.Credentials(identity.Client, "greedy"), cluster.Credentials(identity.Client, "other")
	var held []*transport.Conn
	for range 2 {
		held = append(held, dial(t, greedy, n, Submit))
		check(t, ping(held[len(held)-1]))
	}
	err := ping(dial(t, greedy, n, Submit))
	if wantError(t, err, "over the limit of 2 connections with client greedy"); !errors.Is(err, transport.ErrBusy) {
		t.Errorf("%v is not ErrBusy", err)
	}
	check(t, ping(dial(t, other, n, Submit)))
	_, err = statusOf(t.Context(), n, other)
	wantError(t, err, "resource_exhausted: over the limit of 3 connections")
	check(t, ping(dial(t, cluster.Core(1), n, Control)))

	held[0].Close()
	eventually(t, "a closed connection made room", func() bool { return ping(dial(t, other, n, Submit)) == nil })
}

func TestSilentStrangersLockNobodyOut(t *testing.T) {
	cluster := identitytest.New(t, 3)
	n := start(t, Config{Credentials: cluster.Core(0)}, func(n *Node) { n.sessions.Limits.Handshakes = 4 })
	var strangers []net.Conn
	for range 10 {
		conn, err := net.Dial("tcp", n.Address())
		check(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		strangers = append(strangers, conn)
	}
	check(t, ping(dial(t, cluster.Core(1), n, Control)))
	check(t, strangers[0].SetDeadline(time.Now().Add(5*time.Second)))
	if _, err := strangers[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the oldest stranger got %v, and should have been dropped", err)
	}
}

func TestCallLimits(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: cluster.Core(0)})
	entered, leave, first := make(chan struct{}), make(chan struct{}), make(chan error)
	n.Mount("/slow", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		close(entered)
		<-leave
	}), rpc.Access{Roles: identity.Roles(), MaxCalls: 1})
	as := holder(cluster, identity.Client)
	go func() {
		_, _, err := request(t.Context(), n, as, "/slow", "{}")
		first <- err
	}()
	<-entered
	for path, body := range map[string]string{"/slow": "{}", "/tidewater.v1.StatusService/Status": strings.Repeat(" ", 2*operations.MaxStatusRequestBytes)} {
		code, answer, err := request(t.Context(), n, as, path, body)
		if err != nil || code != http.StatusTooManyRequests {
			t.Errorf("%s gave %d, %s, %v", path, code, answer, err)
		}
	}
	close(leave)
	check(t, <-first)
}

func TestARevocationSpreadsCutsAndLasts(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core := start(t, Config{Credentials: cluster.Core(0)})
	middle := start(t, Config{Credentials: cluster.Credentials(identity.Receiver, "middle")})
	dataDir := t.TempDir()
	edge := start(t, Config{Credentials: cluster.Credentials(identity.Receiver, "edge"), DataDir: dataDir})
	connect := func(from, to *Node) {
		conn, err := from.Dial(t.Context(), to.Address(), Gossip)
		check(t, err)
		check(t, ping(conn))
		go echo(conn)
	}
	connect(middle, core)
	connect(middle, edge)

	thief := cluster.Credentials(identity.Receiver, "depot")
	open := dial(t, thief, edge, Gossip)
	check(t, ping(open))
	streaming, streamEnded := make(chan struct{}), make(chan error)
	edge.Mount("/stream", http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		close(streaming)
		<-r.Context().Done()
	}), rpc.Access{Roles: identity.Roles()})
	go func() {
		_, _, err := request(t.Context(), edge, thief, "/stream", "{}")
		streamEnded <- err
	}()
	<-streaming

	revocation, err := cluster.Revoke("depot", time.Now())
	check(t, err)
	check(t, core.revocations.Learn(revocation))
	if _, err := open.Receive(nil); err == nil || <-streamEnded == nil {
		t.Fatal("an open connection outlived the revocation")
	}
	_, err = statusOf(t.Context(), edge, thief)
	wantError(t, err, "receiver depot is revoked")

	late := start(t, Config{Credentials: cluster.Credentials(identity.Receiver, "late")})
	connect(late, middle)
	_, err = late.Dial(t.Context(), start(t, Config{Credentials: thief}).Address(), Gossip)
	wantError(t, err, "receiver depot is revoked")

	edge.Close()
	edge = start(t, Config{Credentials: cluster.Credentials(identity.Receiver, "edge"), DataDir: dataDir})
	wantError(t, ping(dial(t, thief, edge, Gossip)), "receiver depot is revoked")
	check(t, ping(dial(t, cluster.Credentials(identity.Receiver, "depot"), edge, Gossip)))
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	cluster := identitytest.New(t, 3)
	path := cluster.File(identity.Core, "core-1")
	credentials, err := identity.Load(path)
	check(t, err)
	n := start(t, Config{Credentials: credentials})
	before := dial(t, cluster.Core(1), n, Control)

	check(t, os.WriteFile(path, []byte("half a file"), 0o600))
	check(t, ping(dial(t, cluster.Core(1), n, Control)))
	if warnings := strings.Join(n.Status().GetWarnings(), "\n"); !strings.Contains(warnings, "the old certificate stays in force") {
		t.Errorf("the warnings are %q", warnings)
	}

	renewed, err := cluster.Issue(identity.Request{Role: identity.Core, Name: "core-1", Validity: 2 * identity.DefaultValidity})
	check(t, errors.Join(err, vfs.WriteFile(path, renewed)))
	expiry := dial(t, cluster.Core(1), n, Control).Peer().Expiry
	if !expiry.After(before.Peer().Expiry) || !n.Status().GetCertificateExpiry().AsTime().Equal(expiry) {
		t.Errorf("a new connection sees the expiry %v", expiry)
	}
	check(t, ping(before))
}
