package node

import (
	"crypto/rand"
	"io"
	"net/http"
	"sync"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
)

func TestOnlyAFewConnectionsGetAWideWindow(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: cluster.Core(0)}, func(n *Node) { n.api.Places()[0].Limit, n.api.Places()[1].Limit = 1, 1 })
	leave := make(chan struct{})
	n.Mount("/deaf", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-leave }), rpc.Access{Roles: identity.Roles()})
	var callers sync.WaitGroup
	stop := sync.OnceFunc(func() { close(leave); callers.Wait() })
	defer stop()
	var windows uint64
	for i, call := range []struct {
		holder string
		window int
	}{
		{"greedy", transport.WideWindowBytes}, {"greedy", rpc.MiddleWindowBytes}, {"greedy", rpc.NarrowWindowBytes},
		{"second", transport.WideWindowBytes}, {"greedy", rpc.NarrowWindowBytes},
	} {
		client := transport.HTTPClient(cluster.Credentials(identity.Client, call.holder), nil, identity.Core)
		callers.Go(func() {
			defer client.CloseIdleConnections()
			if response, err := client.Post("https://"+n.Address()+"/deaf", "", io.LimitReader(rand.Reader, 8<<20)); err == nil {
				_ = response.Body.Close()
			}
		})
		windows += uint64(transport.StreamWindow(call.window))
		eventually(t, "the window is full", func() bool { return n.endpoint.Meter.In.Load() >= windows })
		if got := n.endpoint.Meter.In.Load(); got > windows+rpc.NarrowWindowBytes {
			t.Fatalf("after connection %d the node has taken in %d bytes, for windows of %d", i, got, windows)
		}
	}
	stop()
	n.sessions.Close()
	eventually(t, "the wide windows are free again", func() bool {
		return n.api.Places()[0].Total() == 0
	})
}
