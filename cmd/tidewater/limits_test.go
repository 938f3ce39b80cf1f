package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// caller is an operator of a running cluster, who calls one node.
type caller struct {
	credentials *identity.Credentials
	devcluster.Node
}

// connection returns a client that has one HTTP/2 connection, as a gRPC channel has.
func (c caller) connection(t *testing.T) *http.Client {
	client := transport.HTTPClient(c.credentials, nil, c.Role)
	conn := must(client.Transport.(*http.Transport).NewClientConn(testContext(t), "https", c.Address()))(t)
	t.Cleanup(func() { _ = conn.Close() })
	return &http.Client{Transport: conn}
}

func post(t *testing.T, client *http.Client, url, contentType string, body io.Reader) string {
	t.Helper()
	response, err := client.Post(url, contentType, body)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	return string(must(io.ReadAll(response.Body))(t))
}

func contains(t *testing.T, what, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("%s: got %.200q, want %q in it", what, got, want)
	}
}

func TestRequestsAtAndOverTheLimits(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := t.TempDir()
	dev := startDev(t, dir, "--cores", "1", "--receivers", "1", "--serve-leases", "--latest", "k")
	c := caller{must(identity.Load(devcluster.CredentialsFile(dir, devcluster.Operator)))(t), dev.nodes[0]}
	t.Run("every call refuses an unknown field", func(t *testing.T) { c.misspell(t, caller{c.credentials, dev.nodes[1]}) })
	t.Run("an oversized command is an invalid argument", c.oversize)
	t.Run("many large commands on one connection", c.sendManyLarge)
	t.Run("a stream too many is refused", c.openManyStreams)
}

func (c caller) misspell(t *testing.T, receiver caller) {
	const body = `{"misspelled": 1}`
	client, calls := c.connection(t), 0
	protoregistry.GlobalFiles.RangeFilesByPackage("tidewater.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service, client, api := file.Services().Get(i), client, c.API
			if name := service.FullName(); name == tidewaterv1connect.LeaseServiceName || name == tidewaterv1connect.LatestServiceName {
				client, api = receiver.connection(t), receiver.API
			}
			for j := range service.Methods().Len() {
				method, contentType, request := service.Methods().Get(j), "application/json", body
				if method.IsStreamingClient() || method.IsStreamingServer() {
					contentType, request = "application/connect+json", fmt.Sprintf("\x00\x00\x00\x00%c%s", len(body), body)
				}
				for _, charset := range []string{"", "; charset=utf-8"} {
					got := post(t, client, fmt.Sprint(api, "/", service.FullName(), "/", method.Name()), contentType+charset, strings.NewReader(request))
					contains(t, string(method.Name()), got, `"invalid_argument"`)
					contains(t, string(method.Name()), got, `unknown field \"misspelled\"`)
				}
				calls++
			}
		}
		return true
	})
	if calls < 8 {
		t.Errorf("found only %d calls", calls)
	}
	url := c.API + tidewaterv1connect.SubmitServiceSubmitProcedure
	contains(t, "after a byte order mark", post(t, client, url, "application/json", strings.NewReader("\ufeff{}\r\n")), `"index"`)
}

func (c caller) oversize(t *testing.T) {
	client, url := c.connection(t), c.API+tidewaterv1connect.SubmitServiceSubmitProcedure
	for _, size := range []int{1<<20 + 1, 3 << 20, 20 << 20} {
		request := connect.NewRequest(&v1.SubmitRequest{Data: make([]byte, size)})
		for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithGRPCWeb(), connect.WithProtoJSON()} {
			_, err := tidewaterv1connect.NewSubmitServiceClient(client, c.API, protocol).Submit(testContext(t), request)
			equal(t, fmt.Sprint("the code for ", size), connect.CodeOf(err), connect.CodeInvalidArgument)
		}
		call := tidewaterv1connect.NewSubmitServiceClient(client, c.API, connect.WithGRPC()).Pipeline(testContext(t))
		_ = call.Send(&v1.PipelineRequest{Client: 1, FirstSeq: 1, Commands: [][]byte{request.Msg.GetData()}}) // Receive says why
		_, err := call.Receive()
		equal(t, fmt.Sprint("Pipeline's code for ", size), connect.CodeOf(err), connect.CodeInvalidArgument)
		_, _ = call.CloseRequest(), call.CloseResponse()

		body := []byte(`{"data": "` + strings.Repeat("AAAA", size/3+1) + `"}`)
		contains(t, "without a length", post(t, client, url, "application/json", io.MultiReader(bytes.NewReader(body))), `"invalid_argument"`)

		// A plain client of HTTP/1 sends all before it reads.
		conn := must(tls.Dial("tcp", c.Address(), c.credentials.ClientTLS([]identity.Role{identity.Core}, "http/1.1")))(t)
		plain := must(http.NewRequest(http.MethodPost, url, bytes.NewReader(body)))(t)
		plain.Header.Set("Content-Type", "application/json")
		equal(t, "sending over HTTP/1", plain.Write(conn), nil)
		response, err := http.ReadResponse(bufio.NewReader(conn), plain)
		if err != nil {
			t.Fatal(err)
		}
		contains(t, "over HTTP/1", string(must(io.ReadAll(response.Body))(t)), `"invalid_argument"`)
		_, _ = response.Body.Close(), conn.Close()
	}
}

func (c caller) sendManyLarge(t *testing.T) {
	service := tidewaterv1connect.NewSubmitServiceClient(c.connection(t), c.API, connect.WithProtoJSON())
	var calls sync.WaitGroup
	for i := range uint64(75) {
		calls.Go(func() {
			_, err := service.Submit(testContext(t), connect.NewRequest(&v1.SubmitRequest{Data: dispatch.Noise(i, 1<<20)}))
			equal(t, "a call's error", err, nil)
		})
	}
	calls.Wait()
}

func (c caller) openManyStreams(t *testing.T) {
	ctx, cancel := context.WithCancel(testContext(t))
	defer cancel()
	service := tidewaterv1connect.NewSubscribeServiceClient(c.connection(t), c.API, connect.WithGRPC())
	const limit = 256
	ended := make(chan error, limit+1)
	for range limit + 1 {
		go func() {
			stream, err := service.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: 1 << 40}))
			for err == nil && stream.Receive() {
				continue
			}
			if err == nil {
				err = stream.Err()
			}
			ended <- err
		}()
	}
	equal(t, "the first to end", connect.CodeOf(<-ended), connect.CodeResourceExhausted)
}

func TestIdleClientsLeaveACoreItsFiles(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	const files = 128
	dir := t.TempDir()
	dev := startDev(t, dir, "--cores", "1", "--receivers", "0")
	dev.stop(t)
	core := exec.CommandContext(testContext(t), "sh", append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, dev.nodes[0].Argv...)...)
	equal(t, "starting the core", core.Start(), nil)
	defer func() { _, _ = core.Process.Kill(), core.Wait() }()
	succeeds(t, "", "submit", "--dir", dir, "before")

	idle := transport.NewEndpoint(must(identity.Load(devcluster.CredentialsFile(dir, devcluster.Client)))(t), nil)
	for range 2 * files {
		defer must(idle.Dial(testContext(t), dev.nodes[0].Address(), string(node.Submit), []identity.Role{identity.Core}))(t).Close()
	}
	// That is more than a segment holds, so the core must open a file.
	commands := strings.Repeat(string(dispatch.Noise(1, 1<<20))+"\n", 140)
	indexes := succeeds(t, commands, "submit", "--credentials", devcluster.CredentialsFile(dir, devcluster.Operator), "--cores", dev.nodes[0].Address())
	equal(t, "the commands committed", strings.Count(indexes, "\n"), 140)
}

func TestAFileThatIsTooLargeIsNotRead(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := t.TempDir()
	succeeds(t, "", "init", "--authority", dir, "a")
	core := []string{"--credentials", devcluster.CredentialsFile(dir, "a"), "--data-dir", filepath.Join(dir, "data")}
	succeeds(t, "", append([]string{"format"}, core...)...)
	huge := func(name string) string {
		path := filepath.Join(dir, name)
		file := must(os.Create(path))(t)
		equal(t, "making it sparse", file.Truncate(1<<30), nil)
		equal(t, "closing it", file.Close(), nil)
		return path
	}
	const cause = "the file is too large"
	fails(t, cause, "", "status", "--cores", "127.0.0.1:1", "--credentials", huge("huge"))
	fails(t, cause, "", "status", "--config", huge("huge"))
	fails(t, cause, "", "lab", "run", huge("huge"), "--out", t.TempDir())
	fails(t, cause, "", "status", "--dir", filepath.Dir(huge("nodes.json")))
	fails(t, cause, "", "verify", "--data-dir", filepath.Dir(huge("data/meta")))
	fails(t, cause, "", "issue", "client", "b", "--authority", filepath.Dir(huge("authority.pem")))
}
