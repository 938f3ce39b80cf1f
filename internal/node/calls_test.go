package node

import (
	"net/http"
	"sync"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/rpc"
)

func TestOneHolderCannotTakeEveryCall(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: cluster.Core(0)})
	answers, leave := make(chan int, 16), make(chan struct{})
	n.Mount("/slow", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		answers <- http.StatusProcessing
		<-leave
	}), rpc.Access{Roles: identity.Roles(), MaxCalls: 2})
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(leave)
	const in, out = http.StatusProcessing, http.StatusTooManyRequests
	for i, call := range []struct {
		holder string
		want   int
	}{{"greedy", in}, {"greedy", in}, {"greedy", out}, {"second", in}, {"second", out}, {"third", in}, {"fourth", out}} {
		as := cluster.Credentials(identity.Client, call.holder)
		callers.Go(func() {
			code, _, _ := request(t.Context(), n, as, "/slow", "{}")
			answers <- code
		})
		if got := <-answers; got != call.want {
			t.Fatalf("call %d, of %s, got %d, want %d", i, call.holder, got, call.want)
		}
	}
}
