package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/storage/store"
)

// asProgram, in the environment, makes the test binary the program itself. So
// the nodes that tests start run under the race detector whenever the tests do.
const asProgram = "TIDEWATER_TEST_AS_PROGRAM"

// testPatience ends a step that hangs. No test asserts a speed.
const testPatience = 3 * time.Minute

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	if err := errors.Join(os.Setenv(asProgram, "1"), os.Setenv("GORACE", "atexit_sleep_ms=0")); err != nil {
		panic(err)
	}
	processtest.Main(m)
}

func testContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testPatience)
	t.Cleanup(cancel)
	return ctx
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func program(t *testing.T, args ...string) *exec.Cmd {
	return exec.CommandContext(testContext(t), must(os.Executable())(t), args...)
}

// daemon is program for one that is to run until the test ends, however long the test's steps take together.
func daemon(t *testing.T, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), must(os.Executable())(t), args...)
}

// outcome is how a program ended.
type outcome struct {
	stdout, stderr string
	status         int
}

func finish(t *testing.T, command *exec.Cmd, stdin string) outcome {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return outcome{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// succeeds runs the program and returns what it printed.
func succeeds(t *testing.T, stdin string, args ...string) string {
	t.Helper()
	o := finish(t, program(t, args...), stdin)
	if o.status != 0 {
		t.Fatalf("tidewater %s: status %d: %s%s", args[0], o.status, o.stdout, o.stderr)
	}
	return o.stdout
}

// fails runs the program, which must fail and name the cause. It returns the standard output.
func fails(t *testing.T, cause, stdin string, args ...string) string {
	t.Helper()
	o := finish(t, program(t, args...), stdin)
	if o.status < 1 || !strings.Contains(o.stderr, cause) {
		t.Errorf("tidewater %s: got status %d and %q, want a failure that says %q", args[0], o.status, o.stderr, cause)
	}
	return o.stdout
}

// devRun is a running "tidewater dev".
type devRun struct {
	dir     string
	nodes   devcluster.Nodes
	command *exec.Cmd
	// processes are those of the nodes. Unlike an id, a handle passes to no other process when a node ends.
	processes []*os.Process
}

// startDev returns once the cluster in dir is ready.
func startDev(t *testing.T, dir string, flags ...string) *devRun {
	t.Helper()
	d := &devRun{dir: dir, command: daemon(t, append([]string{"dev", "--dir", dir}, flags...)...)}
	d.command.Cancel = func() error { return d.command.Process.Signal(os.Interrupt) }
	d.command.Stderr = t.Output()
	stdout := must(d.command.StdoutPipe())(t)
	if err := d.command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = d.command.Wait() // the test's context has ended, or stop has waited
		checkLogs(t, dir)
		removeMarks(t, dir)
	})
	defer time.AfterFunc(testPatience, func() { _ = d.command.Cancel() }).Stop()
	if line, err := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q, and then: %v", line, err)
	}
	d.nodes = must(devcluster.Load(dir))(t)
	for _, n := range d.nodes {
		d.processes = append(d.processes, must(os.FindProcess(n.PID))(t))
	}
	return d
}

// kill ends a process, and waits until its parent has seen that.
func kill(pid int) {
	for err := syscall.Kill(pid, syscall.SIGKILL); err == nil; err = syscall.Kill(pid, 0) {
		time.Sleep(time.Millisecond)
	}
}

// stop interrupts dev, which must exit cleanly and leave none of its nodes behind.
// No other test gets its ports until this one ends.
func (d *devRun) stop(t *testing.T) {
	t.Helper()
	t.Cleanup(must(loopback.Keep(d.nodes[0].Address()))(t))
	if err := errors.Join(d.command.Process.Signal(os.Interrupt), d.command.Wait()); err != nil {
		t.Fatal(err)
	}
	for i, n := range d.nodes {
		if d.processes[i].Signal(syscall.Signal(0)) == nil {
			t.Errorf("%s outlived dev", n.Name)
		}
	}
}

// checkLogs fails the test if a node crashed or raced, and shows the logs of a failed test.
func checkLogs(t *testing.T, dir string) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "logs", "*")))(t) {
		log := string(must(os.ReadFile(path))(t))
		if strings.Contains(log, "DATA RACE") || strings.Contains(log, "\ngoroutine ") {
			t.Errorf("%s:\n%s", path, log)
		} else if t.Failed() && log != "" {
			t.Logf("%s ends:\n%s", path, log[max(len(log)-1000, 0):])
		}
	}
}

// removeMarks removes what the cores of the cluster in dir left outside it.
func removeMarks(t *testing.T, dir string) {
	credentials := must(identity.Load(devcluster.CredentialsFile(dir, devcluster.Operator)))(t)
	for core := range record.Core(credentials.Cores()) {
		if err := os.RemoveAll(store.MarkFile(store.DefaultMarkDir(), credentials.Cluster(), core)); err != nil {
			t.Error(err)
		}
	}
}
