package main

import (
	"context"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// slowUploads is a core to which a command takes longer than the examples allow an ordinary call.
type slowUploads struct {
	tidewaterv1connect.UnimplementedSubmitServiceHandler
}

func (slowUploads) Prepare(_ context.Context, r *connect.Request[v1.OpenRequest]) (*connect.Response[v1.OpenRequest], error) {
	return connect.NewResponse(r.Msg), nil
}

func (slowUploads) Open(context.Context, *connect.Request[v1.OpenRequest]) (*connect.Response[v1.OpenResponse], error) {
	return connect.NewResponse(&v1.OpenResponse{Client: 1, LastSeq: new(uint64)}), nil
}

func (slowUploads) Submit(ctx context.Context, _ *connect.Request[v1.SubmitRequest]) (*connect.Response[v1.SubmitResponse], error) {
	return connect.NewResponse(&v1.SubmitResponse{Index: 1}), wake.After(ctx, 6*time.Second)
}

// startFakeCore returns a client's file, and the core's address.
func startFakeCore(t *testing.T, core tidewaterv1connect.SubmitServiceHandler) []string {
	cluster := identitytest.New(t, 1)
	n := must(node.New(node.Config{Credentials: cluster.Core(0), Listen: "127.0.0.1:0"}))(t)
	t.Cleanup(n.Close)
	path, handler := tidewaterv1connect.NewSubmitServiceHandler(core)
	n.Mount(path, handler, rpc.Access{Roles: identity.Roles(), MaxCalls: 1024})
	n.Serve()
	return []string{cluster.File(identity.Client, "app"), n.Address()}
}

func TestNodeClientGivesALargeCommandItsTime(t *testing.T) {
	t.Parallel()
	needs(t, "node")
	const script = `import { Tidewater } from "../../examples/node/tidewater.mjs";
		const [credentials, ...cores] = process.argv.slice(1), client = new Tidewater({ credentials, cores });
		await client.open("s");
		await client.submit(Buffer.alloc(1e6));
		process.exit();`
	args := append([]string{"--input-type=module", "-e", script}, startFakeCore(t, slowUploads{})...)
	equal(t, "its end", finish(t, exec.CommandContext(testContext(t), "node", args...), ""), outcome{})
}

func TestPythonClientGivesALargeCommandItsTime(t *testing.T) {
	t.Parallel()
	const script = "import client, os, pathlib, sys\n" +
		"client.Session(client.Cores(pathlib.Path(sys.argv[1]), sys.argv[2:]), 's').submit('', bytes(10**6))\n" +
		"os._exit(0)"
	example := pythonExample(t)()
	example.Dir, example.Args = "../../examples/python", append([]string{example.Path, "-B", "-c", script}, startFakeCore(t, slowUploads{})...)
	equal(t, "its end", finish(t, example, ""), outcome{})
}

// forgetful is a core whose session has one command, which it no longer recalls from the second opening on.
type forgetful struct {
	slowUploads
	openings atomic.Uint64
}

func (c *forgetful) Open(context.Context, *connect.Request[v1.OpenRequest]) (*connect.Response[v1.OpenResponse], error) {
	return connect.NewResponse(&v1.OpenResponse{Client: 1, LastSeq: new(min(c.openings.Add(1)-1, 1))}), nil
}

func (c *forgetful) Submit(_ context.Context, r *connect.Request[v1.SubmitRequest]) (*connect.Response[v1.SubmitResponse], error) {
	if r.Msg.GetSeq() == 1 && c.openings.Load() > 1 {
		return nil, connect.NewError(connect.CodeOutOfRange, nil)
	}
	return connect.NewResponse(&v1.SubmitResponse{Index: r.Msg.GetSeq()}), nil
}

func TestPythonDispatcherComparesOrdersThatTheCoresHaveForgotten(t *testing.T) {
	const script = `import client, main, os, pathlib, sys
cores = client.Cores(pathlib.Path(sys.argv[2]), sys.argv[3:])
cores.read_index = sys.exit
for orders in "a", "xb", "ab":
    try:
        main.dispatch(cores, pathlib.Path(sys.argv[1]), "key", orders)
    except SystemExit:
        print("end", flush=True)
os._exit(0)`
	example := pythonExample(t)()
	example.Dir = "../../examples/python"
	example.Args = append([]string{example.Path, "-B", "-c", script, t.TempDir()}, startFakeCore(t, new(forgetful))...)
	equal(t, "its runs", finish(t, example, ""), outcome{stdout: "1\nend\nend\n2\nend\n"})
}

// takenOver shuts out the first run before its order has come. The command that it then forgets is another run's.
type takenOver struct{ forgetful }

func (c *takenOver) Submit(ctx context.Context, r *connect.Request[v1.SubmitRequest]) (*connect.Response[v1.SubmitResponse], error) {
	if c.openings.Load() == 1 {
		return nil, connect.NewError(connect.CodeAlreadyExists, nil)
	}
	return c.forgetful.Submit(ctx, r)
}

func TestPythonDispatcherTakesNoFailedOrderForOneThatTheCoresHaveForgotten(t *testing.T) {
	const script = `import client, grpc, main, os, pathlib, sys
cores = client.Cores(pathlib.Path(sys.argv[2]), sys.argv[3:])
cores.read_index = lambda: sys.exit("all are committed")
for _ in range(2):
    try:
        main.dispatch(cores, pathlib.Path(sys.argv[1]), "key", "a")
    except grpc.RpcError:
        print("shut out", flush=True)
    except SystemExit as end:
        print(str(end).split(":")[0], flush=True)
os._exit(0)`
	example := pythonExample(t)()
	example.Dir = "../../examples/python"
	example.Args = append([]string{example.Path, "-B", "-c", script, t.TempDir()}, startFakeCore(t, new(takenOver))...)
	equal(t, "its runs", finish(t, example, ""), outcome{stdout: "shut out\nthe cores no longer recall order 1\n"})
}

func TestPythonSessionDeniesNoCommandOnceItIsShutOut(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	const script = `import client, os, pathlib, sys
cores = client.Cores(pathlib.Path(sys.argv[1]), sys.argv[2:])
first = client.Session(cores, "s")
first.submit("key", b"a")
client.Session(cores, "s")
print(first.has(1, "key", b"a"), first.has(1, "key", b"b"), flush=True)
os._exit(0)`
	example := pythonExample(t)()
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	example.Dir = "../../examples/python"
	example.Args = []string{example.Path, "-B", "-c", script, devcluster.CredentialsFile(d.dir, devcluster.Client), d.nodes[0].Address()}
	equal(t, "its answers", finish(t, example, ""), outcome{stdout: "True False\n"})
}

func TestPythonSessionGivesTheNumberOfAnOversizeCommandToNoOther(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	const script = `import client, os, pathlib, sys
session = client.Session(client.Cores(pathlib.Path(sys.argv[1]), sys.argv[2:]), "s")
for data in b"a", bytes(client.MAX_COMMAND_BYTES + 1), b"c":
    try:
        print(session.submit("key", data), flush=True)
    except (ValueError, RuntimeError) as error:
        print(type(error).__name__, flush=True)
os._exit(0)`
	example := pythonExample(t)()
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	example.Dir = "../../examples/python"
	example.Args = []string{example.Path, "-B", "-c", script, devcluster.CredentialsFile(d.dir, devcluster.Client), d.nodes[0].Address()}
	equal(t, "its answers", finish(t, example, ""), outcome{stdout: "1\nValueError\nRuntimeError\n"})
}
