package main

import (
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/devcluster"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/transport"
)

// background runs the program until the test ends.
func background(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	command := program(t, args...)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // the test's context has ended
	return command
}

func sendSignal(t *testing.T, pid int, signal syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(pid, signal); err != nil {
		t.Fatal(err)
	}
}

func TestFleetStatusFindsEveryStaleDepot(t *testing.T) {
	dir := t.TempDir()
	d := startDev(t, dir, "--cores", "3", "--receivers", "2")
	// As against a real cluster: one core's address, and no list of receivers.
	remote := []string{"--credentials", devcluster.CredentialsFile(dir, devcluster.Operator), "--cores", d.nodes[0].Address()}
	await := func(wantFailure bool, pattern string) {
		t.Helper()
		for ctx := testContext(t); ; time.Sleep(200 * time.Millisecond) {
			o := finish(t, program(t, append([]string{"status", "--fleet", "--check"}, remote...)...), "")
			failed := o.status != 0 && strings.Count(o.stdout, "\n! ") > strings.Count(o.stdout, "BBR is not available")
			if failed == wantFailure && regexp.MustCompile(pattern).MatchString(o.stdout) {
				return
			} else if ctx.Err() != nil {
				t.Fatalf("want %q, and failure %v; got status %d and\n%s%s", pattern, wantFailure, o.status, o.stdout, o.stderr)
			}
		}
	}
	app := background(t, "tail", "--dir", dir, "--node", "receiver-1", "--name", "billing")
	succeeds(t, "", "submit", "--dir", dir, "a", "b")
	await(false, `(?s)2 expected, 2 ready.*receiver-1 +billing +1 +2 +0 `)

	// Each fault is on a depot of its own, so that they can be waited for together.
	sendSignal(t, app.Process.Pid, syscall.SIGSTOP)
	succeeds(t, "", "submit", "--dir", dir, "c", "d", "e")
	behindNAT := background(t, append(slices.Clip(d.nodes[4].Argv[1:]), "--listen", "127.0.0.1:0", "--advertise", "127.0.0.1:1", "--data-dir", t.TempDir())...)
	await(true, `(?s)1 duplicate, 1 lagging.*receiver-1 +billing +1 +2 +3 +\S+ +application.*receiver-2: 2 processes run under this name`)
	sendSignal(t, app.Process.Pid, syscall.SIGKILL)
	sendSignal(t, d.nodes[4].PID, syscall.SIGKILL)
	await(true, `(?s)receiver-1 +\S+ +unattended.*receiver-2 +127.0.0.1:1 +ready.*"billing" has gone`)
	checkAlertsUseRealMetrics(t, dir, d.nodes[0], d.nodes[3])

	sendSignal(t, behindNAT.Process.Pid, syscall.SIGKILL)
	succeeds(t, "", append([]string{"expect", "depot", "--count", "1"}, remote...)...)
	d.stop(t)
	startDev(t, dir)
	await(true, `(?s)3 expected, 1 silent, 1 unattended, 1 ready.*depot-0001: no report`)
	fails(t, "made the change", "", append([]string{"retire", "depot-1"}, remote...)...)
	succeeds(t, "", append([]string{"retire", "depot-0001", "receiver-1/billing"}, remote...)...)
	await(false, `2 expected, 2 ready`)
}

// checkAlertsUseRealMetrics fails if a rule names a metric that none of the nodes serves.
func checkAlertsUseRealMetrics(t *testing.T, dir string, nodes ...devcluster.Node) {
	client := transport.HTTPClient(must(identity.Load(devcluster.CredentialsFile(dir, devcluster.Operator)))(t), nil, identity.Core, identity.Receiver)
	defer client.CloseIdleConnections()
	var served string
	for _, n := range nodes {
		response, err := client.Get(n.API + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		served += string(must(io.ReadAll(response.Body))(t))
		_ = response.Body.Close()
	}
	for _, name := range regexp.MustCompile(`tidewater_\w+`).FindAllString(string(must(os.ReadFile("../../deploy/alerts.yml"))(t)), -1) {
		if !strings.Contains(served, "# TYPE "+name+" ") {
			t.Errorf("an alert uses %s, which no node serves", name)
		}
	}
	if want := "tidewater_disk_reserve_bytes 5.36870912e+08\n"; !strings.Contains(served, want) {
		t.Errorf("the metrics lack %q", want)
	}
}
