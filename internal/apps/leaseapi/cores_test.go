package leaseapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node/health"
)

func TestAServiceThatReachesNoCoreIsNotReady(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	cluster := identitytest.New(t, 1)
	core := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	core.Config.TLSConfig = cluster.Core(0).ServerTLS("h2")
	defer core.Close()
	gone := httptest.NewUnstartedServer(nil)
	defer gone.Close() // Until then it takes connections, and answers none.

	s := New(Config{Cores: []string{gone.Listener.Addr().String()}})
	s.begin(new(table), nil)
	credentials := cluster.Credentials(identity.Client, "leases")
	watching.Go(func() { s.watchCores(ctx, credentials) })
	await := func(want string) {
		t.Helper()
		for {
			var status v1.NodeStatus
			s.describe(nil, &status)
			if status.GetWaitingFor() == want {
				return
			}
			if wake.After(ctx, 10*time.Millisecond) != nil {
				t.Fatalf("it waits for %q, want %q", status.GetWaitingFor(), want)
			}
		}
	}
	await(health.NotServing + "leases: " + errCutOff.Error())
	go func() { _ = core.Config.ServeTLS(core.Listener, "", "") }() // ends with its listener
	s.SetCores([]string{core.Listener.Addr().String()})
	await("")
}
