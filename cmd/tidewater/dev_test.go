package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/bench"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %.200q, want %.200q", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func TestSubmitAndTail(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "1").dir
	largest := strings.Repeat("x", tidewater.MaxCommandBytes)
	equal(t, "arguments", succeeds(t, "", "submit", "--dir", dir, "a,b", "c d", ""), "1\n2\n3\n")
	equal(t, "lines", succeeds(t, "\ufeffmarked\r\n\n\xff\x00\n"+largest+"\r\nunended", "submit", "--dir", dir), "4\n5\n6\n7\n8\n")
	equal(t, "no input", succeeds(t, "", "submit", "--dir", dir), "")
	for i, excess := range []string{"x", largest} {
		got := fails(t, "command 2, and any after it: refused: a command is at most 1 MiB", "before\n"+largest+excess+"\nafter\n", "submit", "--dir", dir)
		equal(t, "before an oversized line", got, fmt.Sprintln(9+i))
	}

	// Each index is printed while the input is still open.
	command := program(t, "submit", "--dir", dir)
	stdin, stdout := must(command.StdinPipe())(t), bufio.NewReader(must(command.StdoutPipe())(t))
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	fmt.Fprintln(stdin, "live")
	equal(t, "a line as it arrives", must(stdout.ReadString('\n'))(t), "11\n")
	_ = stdin.Close()
	if err := command.Wait(); err != nil {
		t.Error(err)
	}
	equal(t, "tail", succeeds(t, "", "tail", "--dir", dir, "--node", "receiver-1", "--count", "11"),
		"a,b\nc d\n\nmarked\n\n\xff\x00\n"+largest+"\nunended\nbefore\nbefore\nlive\n")
}

func TestDevReopensAndNodesRestart(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := filepath.Join(t.TempDir(), "a new folder")
	d := startDev(t, dir, "--cores", "3", "--receivers", "1")
	succeeds(t, "", "submit", "--dir", dir, "kept")
	fails(t, "seems to run in", "", "dev", "--dir", dir)
	d.stop(t)
	fails(t, "command 1: refused: gave up after 300ms without an answer\n", "", "submit", "--dir", dir, "--timeout", "300ms", "never")
	fails(t, "has 3 cores", "", "dev", "--dir", dir, "--cores", "5")

	// An empty folder is a lost disk, not a new log.
	if err := os.RemoveAll(d.nodes[0].DataDir); err != nil {
		t.Fatal(err)
	}
	d = startDev(t, dir)
	equal(t, "nodes after reopening", len(d.nodes), 4)

	// With two of three cores dead, a submit waits until argv brings one back.
	for _, n := range d.nodes[1:3] {
		for err := syscall.Kill(n.PID, syscall.SIGKILL); err == nil; err = syscall.Kill(n.PID, 0) {
			time.Sleep(time.Millisecond)
		}
	}
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended }) // before its folder is removed
	time.AfterFunc(500*time.Millisecond, func() {
		defer close(ended)
		again := exec.CommandContext(t.Context(), d.nodes[1].Argv[0], d.nodes[1].Argv[1:]...)
		again.Dir = "/"
		_ = again.Run() // the end of the test kills it
	})
	equal(t, "through an outage", succeeds(t, "", "submit", "--dir", dir, "new"), "2\n")
	equal(t, "tail", succeeds(t, "", "tail", "--dir", dir, "--count", "2"), "kept\nnew\n")
}

func TestBadStartsNameTheCause(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	other := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	core, receiver := slices.Clip(d.nodes[0].Argv[1:]), slices.Clip(d.nodes[1].Argv[1:])
	busy := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer func() { _ = busy.Close() }()

	fails(t, "in use", "", append(core, "--listen", "127.0.0.1:0")...)
	fails(t, "already listens", "", append(receiver, "--listen", busy.Addr().String())...)
	fails(t, "not for a core", "", append(core, "--credentials", devcluster.CredentialsFile(d.dir, "receiver-1"))...)
	fails(t, "1, 3, 5 or 7", "", "dev", "--dir", t.TempDir(), "--cores", "4")
	fails(t, "holds no cluster", "", "submit", "--dir", t.TempDir(), "x")
	fails(t, "is not a host:port", "", "submit", "--cores", "east", "x")
	for _, credentials := range []string{devcluster.CredentialsFile(other.dir, "client"), devcluster.CredentialsFile(d.dir, "receiver-1")} {
		fails(t, "no core accepts this client", "", "submit", "--dir", d.dir, "--credentials", credentials, "x")
	}
	operator := devcluster.CredentialsFile(d.dir, devcluster.Operator) // A client would be carried to a core.
	fails(t, "receiver receiver-1", "", "submit", "--credentials", operator, "--cores", d.nodes[1].Address(), "x")
	equal(t, "the first index after all that", succeeds(t, "", "submit", "--dir", d.dir, "x"), "1\n")
}

func TestBenchLeavesARealClusterAloneUnlessTold(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d, local := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0"), startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	args := []string{"bench", "--credentials", devcluster.CredentialsFile(d.dir, "client"), "--cores", d.nodes[0].Address(),
		"--clients=1", "--rate=100", "--duration=100ms", "--warmup=0s"}
	fails(t, "give --yes", "yes\n", args...)
	fails(t, "give --yes", "", append(args, "--dir", local.dir)...)
	equal(t, "the first index", succeeds(t, "", "submit", "--dir", d.dir, "x"), "1\n")
	succeeds(t, "", append(args, "--yes")...)
	succeeds(t, "", "tail", "--dir", d.dir, "--from", "2", "--count", "1")
}

func TestBenchChecksEveryWayIn(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "2").dir
	committed := int64(0)
	for _, flags := range []string{"--via=go --rate=200", "--via=grpc --rate=0 --in-flight=4", "--via=json --rate=0"} {
		args := append(strings.Fields(flags), "--dir", dir, "--clients=3", "--duration=300ms", "--warmup=0s", "--json")
		var report bench.Report
		if err := json.Unmarshal([]byte(succeeds(t, "", append([]string{"bench"}, args...)...)), &report); err != nil {
			t.Fatal(err)
		}
		if committed += report.Committed; report.Committed < 2 || report.Receivers != 2 || report.EndToEnd.Max == 0 {
			t.Errorf("%s: %+v", flags, report)
		}
	}
	equal(t, "the next index", succeeds(t, "", "submit", "--dir", dir, "x"), fmt.Sprintln(committed+1))
}
