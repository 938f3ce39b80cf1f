package main

import (
	"cmp"
	"context"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node"
)

var largeCommand = []*v1.Command{{Index: 1, Data: []byte("large")}}

// thinLines are receivers that have the next command only once a reader has sat out three stalls at one of them.
// Its first three visits get nothing, however long it stays.
type thinLines struct {
	mu           sync.Mutex
	at           any // the receiver or the call
	stalls, left int
}

func (l *thinLines) next(at any) (commands []*v1.Command, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at != l.at {
		l.at, l.stalls, l.left = at, 0, l.left+1
	}
	if l.left > 10 || l.stalls > 100 {
		return nil, connect.NewError(connect.CodeInvalidArgument, nil)
	}
	if l.stalls++; l.stalls > 3 && l.left > 3 {
		commands = largeCommand
	}
	return commands, nil
}

type thinReceiver struct {
	tidewaterv1connect.UnimplementedSubscribeServiceHandler
	*thinLines
}

func (r *thinReceiver) Read(context.Context, *connect.Request[v1.ReadRequest]) (*connect.Response[v1.ReadResponse], error) {
	commands, err := r.next(r)
	return connect.NewResponse(&v1.ReadResponse{Commands: commands, Stale: commands == nil, Stalled: commands == nil}), err
}

func (r *thinReceiver) Subscribe(_ context.Context, _ *connect.Request[v1.SubscribeRequest], out *connect.ServerStream[v1.SubscribeResponse]) error {
	r.mu.Lock()
	r.left++
	visit := r.left
	r.mu.Unlock()
	var err error
	for range 3 {
		err = cmp.Or(err, out.Send(&v1.SubscribeResponse{Stale: true, Stalled: true}))
	}
	if visit <= 3 || visit > 10 {
		return connect.NewError(connect.CodeInvalidArgument, nil)
	}
	return cmp.Or(err, out.Send(&v1.SubscribeResponse{Commands: largeCommand}))
}

// startFakeReceiver returns the address of one whose SubscribeService is a handler.
func startFakeReceiver(t *testing.T, cluster *identitytest.Cluster, name string, handler http.Handler) string {
	n := must(node.New(node.Config{Credentials: cluster.Credentials(identity.Receiver, name), Listen: "127.0.0.1:0"}))(t)
	t.Cleanup(n.Close)
	n.Mount("/"+tidewaterv1connect.SubscribeServiceName+"/", handler, rpc.Access{Roles: identity.Roles(), MaxCalls: 1024})
	n.Serve()
	return n.Address()
}

// startThinLines returns a client's file, and the addresses of two receivers.
func startThinLines(t *testing.T) []string {
	cluster, lines := identitytest.New(t, 1), new(thinLines)
	args := []string{cluster.File(identity.Client, "app")}
	for _, name := range []string{"a", "b"} {
		_, handler := tidewaterv1connect.NewSubscribeServiceHandler(&thinReceiver{thinLines: lines})
		args = append(args, startFakeReceiver(t, cluster, name, handler))
	}
	return args
}

const readOneInNode = `import { Tidewater } from "../../examples/node/tidewater.mjs";
	const [credentials, ...receivers] = process.argv.slice(1);
	console.log(String((await new Tidewater({ credentials, cores: [], receivers }).subscribe().next()).value.data));
	process.exit();`

func TestNodeClientWaitsOnceAllReceiversHaveStalled(t *testing.T) {
	needs(t, "node")
	args := append([]string{"--input-type=module", "-e", readOneInNode}, startThinLines(t)...)
	equal(t, "what it read", finish(t, exec.CommandContext(testContext(t), "node", args...), ""), outcome{stdout: "large\n"})
}

func TestPythonClientWaitsOnceAllReceiversHaveStalled(t *testing.T) {
	script := strings.Join([]string{
		"import client, os, pathlib, sys",
		"commands, _ = next(client.Receivers(pathlib.Path(sys.argv[1]), sys.argv[2:]).subscribe('gates'))",
		"print(commands[0].data.decode(), flush=True)",
		"os._exit(0)",
	}, "\n")
	example := pythonExample(t)()
	example.Dir, example.Args = "../../examples/python", append([]string{example.Path, "-B", "-c", script}, startThinLines(t)...)
	equal(t, "what it read", finish(t, example, ""), outcome{stdout: "large\n"})
}

func TestNodeClientWaitsForAPageThatKeepsComing(t *testing.T) {
	needs(t, "node")
	t.Parallel()
	cluster := identitytest.New(t, 1)
	trickle := func(w http.ResponseWriter, _ *http.Request) {
		for _, b := range []byte(`{"commands": [{"index": "1", "data": "bGFyZ2U="}]}`) {
			_, _ = w.Write([]byte{b}) // The client's result shows a failure.
			_ = http.NewResponseController(w).Flush()
			time.Sleep(150 * time.Millisecond)
		}
	}
	args := []string{"--input-type=module", "-e", readOneInNode, cluster.File(identity.Client, "app"), startFakeReceiver(t, cluster, "a", http.HandlerFunc(trickle))}
	equal(t, "what it read", finish(t, exec.CommandContext(testContext(t), "node", args...), ""), outcome{stdout: "large\n"})
}

// restoredReceiver has an idle stream of epoch 70.
type restoredReceiver struct {
	tidewaterv1connect.UnimplementedSubscribeServiceHandler
}

func (restoredReceiver) Subscribe(_ context.Context, _ *connect.Request[v1.SubscribeRequest], out *connect.ServerStream[v1.SubscribeResponse]) error {
	return cmp.Or[error](out.Send(&v1.SubscribeResponse{}), out.Send(&v1.SubscribeResponse{Epoch: 70}), connect.NewError(connect.CodeInvalidArgument, nil))
}

func TestPythonClientTellsOfANewEpochInAnIdleStream(t *testing.T) {
	const script = `import client, os, pathlib, sys
_, at = next(client.Receivers(pathlib.Path(sys.argv[1]), sys.argv[2:]).subscribe("", at=client.Position(4, 20)))
print(at.index, at.epoch, flush=True)
os._exit(0)`
	cluster, example := identitytest.New(t, 1), pythonExample(t)()
	_, handler := tidewaterv1connect.NewSubscribeServiceHandler(restoredReceiver{})
	example.Dir = "../../examples/python"
	example.Args = []string{example.Path, "-B", "-c", script, cluster.File(identity.Client, "app"), startFakeReceiver(t, cluster, "a", handler)}
	equal(t, "its position", finish(t, example, ""), outcome{stdout: "4 70\n"})
}
