package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// example returns the command that runs one with some arguments.
type example func(args ...string) *exec.Cmd

func commandOf(t *testing.T, env []string, argv ...string) example {
	return func(args ...string) *exec.Cmd {
		command := exec.CommandContext(testContext(t), argv[0], slices.Concat(argv[1:], args)...)
		command.Env = append(os.Environ(), env...)
		return command
	}
}

func (e example) prints(t *testing.T, want string, args ...string) {
	t.Helper()
	equal(t, strings.Join(args, " "), finish(t, e(args...), ""), outcome{stdout: want})
}

// python generates the modules that the examples import.
func python(t *testing.T) example {
	program, generated := cmp.Or(os.Getenv("PYTHON"), "python3"), t.TempDir()
	if os.Getenv("PYTHON") == "" && exec.Command(program, "-c", "import grpc_tools").Run() != nil {
		t.Skip("needs python3 with grpcio-tools, or one in $PYTHON, as .ci/run installs")
	}
	run := commandOf(t, []string{"PYTHONPATH=" + generated, "PYTHONUTF8=1", "GRPC_VERBOSITY=NONE"}, program, "-B")
	protoc := []string{"-m", "grpc_tools.protoc", "-I../../api", "--python_out", generated, "--grpc_python_out", generated}
	run.prints(t, "", append(protoc, must(filepath.Glob("../../api/tidewater/v1/*.proto"))(t)...)...)
	return run
}

// java compiles the examples, and any further files.
func java(t *testing.T, further ...string) example {
	const gson = "/usr/share/java/gson.jar"
	needs(t, "javac")
	if _, err := os.Stat(gson); err != nil {
		t.Skip("needs libgoogle-gson-java, which .ci/run installs")
	}
	classes, sources := t.TempDir(), append(must(filepath.Glob("../../examples/java/*.java"))(t), further...)
	commandOf(t, nil, "javac", "-Xlint:all,-path", "-Werror", "-cp", gson, "-d", classes).prints(t, "", sources...)
	return commandOf(t, []string{"LC_ALL=C.UTF-8"}, "java", "-cp", gson+":"+classes)
}

func (e example) with(first ...string) example {
	return func(args ...string) *exec.Cmd { return e(slices.Concat(first, args)...) }
}

func inEachLanguage(t *testing.T, test func(t *testing.T, dispatcher example)) {
	for language, build := range map[string]func(*testing.T) example{
		"node": func(t *testing.T) example {
			needs(t, "node")
			return commandOf(t, nil, "node", "../../examples/node/dispatch.mjs")
		},
		"python": func(t *testing.T) example { return python(t).with("../../examples/python/dispatch.py") },
		"java":   func(t *testing.T) example { return java(t).with("Dispatch") },
	} {
		t.Run(language, func(t *testing.T) {
			processtest.Parallel(t, processtest.SmallCluster)
			test(t, build(t))
		})
	}
}

func TestExamplesDocs(t *testing.T) {
	runConsoleBlocks(t, "../examples/README.md", "--latest", "route/")
}

func TestOneOfTheExamplesThatRaceWins(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, dispatcher example) {
		d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "2", "--latest", "route/")
		at := func(receiver int) example {
			return dispatcher.with(devcluster.CredentialsFile(d.dir, devcluster.Client), d.nodes[3+receiver].Address())
		}
		drivers, said := []string{"zoë", "josé", "åsa", "ömer"}, make([]string, 4)
		var racing sync.WaitGroup
		for i, driver := range drivers {
			racing.Go(func() {
				out, err := at(i%2)("claim", "route/1", driver).CombinedOutput()
				said[i] = fmt.Sprint(string(out), err)
			})
		}
		racing.Wait()
		equal(t, "what they say", strings.Join(slices.Sorted(slices.Values(said)), " "), strings.Repeat("taken\n<nil> ", 3)+"won\n<nil>")
		winner := drivers[slices.Index(said, "won\n<nil>")]

		kill(d.nodes[0].PID)
		at(0).prints(t, "won\n", "claim", "route/2", "bob")
		at(0).prints(t, "", "rotate", "route/1", "route/2", "route/3")
		at(1).prints(t, "route/1 bob\nroute/3 "+winner+"\n", "show", "route/1", "route/2", "route/3")
	})
}

// fickleReceiver finds the first position too old, loses its answer to the next group, and is then cut off.
type fickleReceiver struct {
	tidewaterv1connect.UnimplementedSubmitServiceHandler
	tidewaterv1connect.UnimplementedLatestServiceHandler

	mu     sync.Mutex
	reads  uint64
	lists  int
	opens  int
	groups []string
}

func (r *fickleReceiver) Get(context.Context, *connect.Request[v1.GetRequest]) (*connect.Response[v1.GetResponse], error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads++
	return connect.NewResponse(&v1.GetResponse{Position: &v1.Position{FromIndex: r.reads, Epoch: 9, Proof: "p"}}), nil
}

// serve returns a client's credentials, and the receiver's address.
func (r *fickleReceiver) serve(t *testing.T) (credentials, address string) {
	cluster := identitytest.New(t, 1)
	n := must(node.New(node.Config{Credentials: cluster.Credentials(identity.Receiver, "depot"), Listen: "127.0.0.1:0"}))(t)
	t.Cleanup(func() { n.Close() })
	path, handler := tidewaterv1connect.NewSubmitServiceHandler(r)
	n.Mount(path, handler, rpc.Access{Roles: identity.Roles()})
	path, handler = tidewaterv1connect.NewLatestServiceHandler(r)
	n.Mount(path, handler, rpc.Access{Roles: identity.Roles()})
	n.Serve()
	return cluster.File(identity.Client, "app"), n.Address()
}

// List is too busy for a second page, and has then restarted.
func (r *fickleReceiver) List(context.Context, *connect.Request[v1.ListRequest]) (*connect.Response[v1.ListResponse], error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch r.lists++; r.lists {
	case 1:
		return connect.NewResponse(&v1.ListResponse{Commands: []*v1.Command{{Key: "gone", Data: []byte("x")}}, NextPage: "2"}), nil
	case 2:
		return nil, connect.NewError(connect.CodeResourceExhausted, nil)
	case 3:
		return nil, connect.NewError(connect.CodeAborted, nil)
	default:
		return connect.NewResponse(&v1.ListResponse{Commands: []*v1.Command{{Key: "kept", Data: []byte("x")}}}), nil
	}
}

func (*fickleReceiver) Register(context.Context, *connect.Request[v1.RegisterRequest]) (*connect.Response[v1.RegisterResponse], error) {
	return connect.NewResponse(&v1.RegisterResponse{Client: 7}), nil
}

// Open finds that the session's turn has changed. It gives in to a repeat, so that such a client ends.
func (r *fickleReceiver) Open(context.Context, *connect.Request[v1.OpenRequest]) (*connect.Response[v1.OpenResponse], error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.opens++; r.opens == 1 {
		return nil, connect.NewError(connect.CodeAborted, nil)
	}
	return connect.NewResponse(new(v1.OpenResponse)), nil
}

func (r *fickleReceiver) SubmitGroup(_ context.Context, req *connect.Request[v1.SubmitGroupRequest]) (*connect.Response[v1.SubmitGroupResponse], error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	since := req.Msg.GetUnchangedSince()
	r.groups = append(r.groups, fmt.Sprintf("%d/%d since %d.%d.%s", req.Msg.GetClient(), req.Msg.GetSeq(), since.GetFromIndex(), since.GetEpoch(), since.GetProof()))
	switch len(r.groups) {
	case 1:
		tooOld := &v1.Rejected{Reason: v1.RejectReason_REJECT_REASON_TOO_OLD}
		return connect.NewResponse(&v1.SubmitGroupResponse{Verdict: &v1.SubmitGroupResponse_Rejected{Rejected: tooOld}}), nil
	case 2:
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	case 3:
		return nil, connect.NewError(connect.CodeAborted, nil)
	default:
		return connect.NewResponse(&v1.SubmitGroupResponse{Verdict: &v1.SubmitGroupResponse_Index{Index: 5}}), nil
	}
}

func TestExamplesReadAgainAfterAnOldPositionAndRepeatWhatIsUnknown(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, dispatcher example) {
		receiver := new(fickleReceiver)
		dispatcher.with(receiver.serve(t)).prints(t, "", "rotate", "a", "b", "c")
		receiver.mu.Lock()
		defer receiver.mu.Unlock()
		equal(t, "its groups", strings.Join(receiver.groups, ", "), "7/1 since 1.9.p, 7/4 since 2.9.p, 7/4 since 2.9.p, 7/4 since 2.9.p")
	})
}

// nodeScript runs with the example's client in the variable client.
func nodeScript(t *testing.T, script string) example {
	needs(t, "node")
	return commandOf(t, nil, "node", "--input-type=module", "--eval", `import { Tidewater } from "../../examples/node/tidewater.mjs";
		const client = new Tidewater(...process.argv.slice(-2));`+script)
}

func TestExamplesDoNotRepeatAnAbortedOpen(t *testing.T) {
	for language, build := range map[string]func(*testing.T) example{
		"node": func(t *testing.T) example { return nodeScript(t, `await client.call("SubmitService/Open", {});`) },
		"java": func(t *testing.T) example { return java(t, "testdata/Open.java").with("Open") },
	} {
		t.Run(language, func(t *testing.T) {
			processtest.Parallel(t, processtest.SmallCluster)
			o := finish(t, build(t)(new(fickleReceiver).serve(t)), "")
			if o.status != 1 || !strings.Contains(o.stderr, `SubmitService/Open: {"code":"aborted"`) {
				t.Errorf("got %+v, want the call's failure", o)
			}
		})
	}
}

func TestTheNodeExampleMakesNoTLSContextForAConnection(t *testing.T) {
	nodeScript(t, `(await import("node:tls")).default.createSecureContext = () => process.exit(2);
		await client.get(["a"]);`).with(new(fickleReceiver).serve(t)).prints(t, "")
}

func TestTheDepotOnSQLiteListsAgainIfItsReceiverRestarts(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	run, database := python(t), filepath.Join(t.TempDir(), "depot.db")
	credentials, address := new(fickleReceiver).serve(t)
	// It ends at its first Read, which this receiver does not serve.
	if out, _ := run("../../examples/python/depot.py", credentials, address, "", database).CombinedOutput(); !strings.Contains(string(out), "UNIMPLEMENTED") {
		t.Fatalf("it has ended earlier: %s", out)
	}
	run.prints(t, "('kept',)\n", "-c", "import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute('select key from latest'))", database)
}

func TestTheDepotOnSQLiteOutlastsItsCrash(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	run, database := python(t), filepath.Join(t.TempDir(), "depot.db")
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1", "--latest", "route/")
	set := func(key, data string) { succeeds(t, "", "submit", "--dir", d.dir, "--key", key, data) }
	start := func() (crash func()) {
		depot := run("../../examples/python/depot.py", devcluster.CredentialsFile(d.dir, devcluster.Client), d.nodes[1].Address(), "route/", database)
		depot.Stderr = t.Output()
		equal(t, "the error of its start", depot.Start(), nil)
		return func() { _, _ = depot.Process.Kill(), depot.Wait() }
	}
	has := func(rows string) {
		t.Helper()
		index := strings.TrimSpace(succeeds(t, "", "index", "--dir", d.dir))
		succeeds(t, "", "await", "--dir", d.dir, "--name", "depot", "--index", index, "--timeout", "1m")
		run.prints(t, rows+"\n", "-c", "import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute('select * from latest order by key'))", database)
	}

	set("route/1", "ann")
	set("route/2", "bob")
	crash := start()
	has("('route/1', b'ann') ('route/2', b'bob')")
	set("route/1", "eve")
	has("('route/1', b'eve') ('route/2', b'bob')")
	crash()
	set("route/2", "")
	set("stock/1", "12")
	defer start()()
	has("('route/1', b'eve')")
}
