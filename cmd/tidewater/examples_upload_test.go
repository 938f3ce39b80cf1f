package main

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/server/node"
	"tidewater.example/tidewater/internal/server/rpc"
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

// startSlowUploads returns a client's file, and the core's address.
func startSlowUploads(t *testing.T) []string {
	cluster := identitytest.New(t, 1)
	n := must(node.New(node.Config{Credentials: cluster.Core(0), Listen: "127.0.0.1:0"}))(t)
	t.Cleanup(n.Close)
	path, handler := tidewaterv1connect.NewSubmitServiceHandler(slowUploads{})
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
	args := append([]string{"--input-type=module", "-e", script}, startSlowUploads(t)...)
	equal(t, "its end", finish(t, exec.CommandContext(testContext(t), "node", args...), ""), outcome{})
}

func TestPythonClientGivesALargeCommandItsTime(t *testing.T) {
	t.Parallel()
	const script = "import client, os, pathlib, sys\n" +
		"client.Session(client.Cores(pathlib.Path(sys.argv[1]), sys.argv[2:]), 's').submit('', bytes(10**6))\n" +
		"os._exit(0)"
	example := pythonExample(t)()
	example.Dir, example.Args = "../../examples/python", append([]string{example.Path, "-B", "-c", script}, startSlowUploads(t)...)
	equal(t, "its end", finish(t, example, ""), outcome{})
}
