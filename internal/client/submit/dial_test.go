package submit

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
)

// piped is a network on which serve gets the far end of each connection.
type piped struct {
	transport.Network
	serve func(net.Conn)
}

func (p piped) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go p.serve(far)
	return near, nil
}

// crowded drops a handshake as soon as it has named its protocols.
type crowded struct{ net.Conn }

func (crowded) Hello([]string) error { return quota.ErrFull }
func (c crowded) Finished() net.Conn { return c.Conn }

func TestOnlyACoresOwnWordMakesItBusy(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core := transport.NewEndpoint(cluster.Core(0), nil)
	dial := func(serve func(net.Conn)) error {
		open := framedOpener(t.Context(), cluster.Credentials(identity.Client, "app"), piped{serve: serve}, 1)
		_, err := open(t.Context(), "core:1")
		return err
	}
	err := dial(func(conn net.Conn) {
		_, _ = core.AcceptPaced(t.Context(), crowded{conn}, []string{string(node.Submit)})
	})
	if !errors.Is(err, transport.ErrBusy) {
		t.Errorf("a crowded core gives %v", err)
	}
	err = dial(func(conn net.Conn) {
		_, _ = conn.Read(make([]byte, 1<<16))
		time.Sleep(150 * time.Millisecond)
		_ = conn.Close()
	})
	if err == nil || errors.Is(err, transport.ErrBusy) {
		t.Errorf("a load balancer that finds no core gives %v", err)
	}
}

func TestProbesGoThroughTheProxy(t *testing.T) {
	asked := make(chan string, 100)
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		asked <- r.Host
		<-r.Context().Done()
	}))
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", proxy.URL)
	t.Setenv("NO_PROXY", "none.invalid")
	cores := []string{"192.0.2.1:1", "192.0.2.1:2", "192.0.2.1:3", "192.0.2.1:4", "192.0.2.1:5", "192.0.2.1:6", "192.0.2.1:7"}
	client, err := Start(Config{Credentials: identitytest.New(t, 1).File(identity.Client, "app"), Cores: cores, Policy: keepsNone{}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for seen := map[string]bool{}; len(seen) < len(cores); {
		select {
		case core := <-asked:
			seen[core] = true
		case <-time.After(30 * time.Second):
			t.Fatalf("the proxy was asked only for %v", seen)
		}
	}
}

// keepsNone is a policy that dials no core.
type keepsNone struct{ route.Policy }

func (keepsNone) Probed(time.Duration, int, time.Duration, bool) {}

func (keepsNone) Plan(now time.Duration, _ route.Work) route.Plan {
	return route.Plan{Use: route.None, Wake: now + time.Hour}
}
