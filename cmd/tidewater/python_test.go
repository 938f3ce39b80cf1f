package main

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// pythonExample generates the example's modules, and returns a way to run it.
func pythonExample(t *testing.T) func(args ...string) *exec.Cmd {
	python, generated := cmp.Or(os.Getenv("PYTHON"), "python3"), t.TempDir()
	if os.Getenv("PYTHON") == "" && exec.Command(python, "-c", "import grpc_tools").Run() != nil {
		t.Skip("needs python3 with grpcio-tools, or one in $PYTHON, as .ci/run installs")
	}
	protoc := []string{"-m", "grpc_tools.protoc", "-I../../api", "--python_out", generated, "--grpc_python_out", generated}
	protoc = append(protoc, must(filepath.Glob("../../api/tidewater/v1/*.proto"))(t)...)
	if o := finish(t, exec.CommandContext(testContext(t), python, protoc...), ""); o.status != 0 {
		t.Fatalf("%+v", o)
	}
	return func(args ...string) *exec.Cmd {
		args = append([]string{"-B", "../../examples/python/main.py"}, args...)
		example := exec.CommandContext(testContext(t), python, args...)
		example.Env = append(os.Environ(), "PYTHONPATH="+generated, "PYTHONUTF8=1", "GRPC_VERBOSITY=NONE")
		return example
	}
}

func TestPythonClientOutlastsACoreAndAReceiver(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	example := pythonExample(t)
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "2")
	prints := func(want string, args ...string) {
		t.Helper()
		equal(t, args[0], finish(t, example(append([]string{d.dir}, args...)...), ""), outcome{stdout: want})
	}
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "east/2", "other")
	prints("", "depot", "west/", "--current") // which is no worker
	fails(t, "no depot is expected", "", "await", "--declared", "--dir", d.dir, "--index", "1", "--name", "gates", "--timeout", "1m")

	succeeds(t, "", "expect", "--dir", d.dir, "receiver-1/gates")
	depot := example(d.dir, "depot", "west/")
	depot.Stderr = t.Output()
	lines, applied := bufio.NewReader(must(depot.StdoutPipe())(t)), ""
	if err := depot.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = depot.Wait() }) // the test's context has ended
	applies := func(want string) {
		t.Helper()
		equal(t, "the depot's next line", must(lines.ReadString('\n'))(t), want)
		applied += want
	}

	succeeds(t, "", "submit", "--dir", d.dir, "--key", "west/7", "a")
	applies("2 client west/7 a\n")
	prints("3\ndepots that have applied it: 1\n", "dispatch", "west/7", "é")
	applies("3 client west/7 é\n")

	kill(d.nodes[0].PID)
	prints("4\ndepots that have applied it: 1\n", "dispatch", "west/7", "é", "b")
	applies("4 client west/7 b\n")
	for _, other := range [][]string{{"west/9", "é", "b"}, {"west/7", "x", "b", "c"}, {"west/7", "é"}} {
		o := finish(t, example(append([]string{d.dir, "dispatch"}, other...)...), "")
		if o.status == 0 || !strings.Contains(o.stderr, "other orders") {
			t.Fatalf("%q: %+v", other, o)
		}
	}

	kill(d.nodes[3].PID) // the depot's own receiver
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "west/7", "c")
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "east/2", "other")
	applies("5 client west/7 c\n")
	prints(applied, "depot", "west/", "--current")
}
