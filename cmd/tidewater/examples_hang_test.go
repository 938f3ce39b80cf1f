package main

import (
	"context"
	"net"
	"os/exec"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

type promptReceiver struct {
	tidewaterv1connect.UnimplementedSubscribeServiceHandler
}

func (promptReceiver) Read(context.Context, *connect.Request[v1.ReadRequest]) (*connect.Response[v1.ReadResponse], error) {
	return connect.NewResponse(&v1.ReadResponse{Commands: largeCommand}), nil
}

func (promptReceiver) Subscribe(_ context.Context, _ *connect.Request[v1.SubscribeRequest], out *connect.ServerStream[v1.SubscribeResponse]) error {
	return out.Send(&v1.SubscribeResponse{Commands: largeCommand})
}

// startHungAndPrompt returns a client's file, and the addresses of a receiver that hangs and of one that does not.
func startHungAndPrompt(t *testing.T) []string {
	hung := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { _ = hung.Close() })
	cluster := identitytest.New(t, 1)
	_, handler := tidewaterv1connect.NewSubscribeServiceHandler(promptReceiver{})
	return []string{cluster.File(identity.Client, "app"), hung.Addr().String(), startFakeReceiver(t, cluster, "b", handler)}
}

// These take the calls' own time limits away, so that only the check of a node's life can end the wait.

func TestNodeClientLeavesANodeThatHangs(t *testing.T) {
	t.Parallel()
	needs(t, "node")
	const noLimits = `import https from "node:https";
		import { syncBuiltinESMExports } from "node:module";
		const { request } = https;
		https.request = (url, options, answer) => request(url, url.includes("/tidewater.v1.") ? { ...options, timeout: 1e9 } : options, answer);
		syncBuiltinESMExports();`
	args := append([]string{"--input-type=module", "-e", noLimits + readOneInNode}, startHungAndPrompt(t)...)
	equal(t, "what it read", finish(t, exec.CommandContext(testContext(t), "node", args...), ""), outcome{stdout: "large\n"})
}

func TestPythonClientLeavesANodeThatHangs(t *testing.T) {
	t.Parallel()
	const script = `import client, grpc, os, pathlib, sys
channel = grpc.secure_channel
grpc.secure_channel = lambda address, tls, options: channel(address, tls, options + [("grpc.min_reconnect_backoff_ms", 10**9)])
commands, _ = next(client.Receivers(pathlib.Path(sys.argv[1]), sys.argv[2:]).subscribe(""))
print(commands[0].data.decode(), flush=True)
os._exit(0)`
	example := pythonExample(t)()
	example.Dir, example.Args = "../../examples/python", append([]string{example.Path, "-B", "-c", script}, startHungAndPrompt(t)...)
	equal(t, "what it read", finish(t, example, ""), outcome{stdout: "large\n"})
}
