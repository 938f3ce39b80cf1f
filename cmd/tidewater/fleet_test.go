package main

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// background runs the program until the test ends.
func background(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	command := daemon(t, args...)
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
	processtest.Parallel(t, processtest.SmallCluster)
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
	// A stopped application counts as lagging for only 30 s, so it comes last.
	behindNAT := background(t, append(slices.Clip(d.nodes[4].Argv[1:]), "--listen", "127.0.0.1:0", "--advertise", "127.0.0.1:1", "--data-dir", t.TempDir())...)
	await(true, `receiver-2: 2 processes run under this name`)
	sendSignal(t, app.Process.Pid, syscall.SIGSTOP)
	succeeds(t, "", "submit", "--dir", dir, "c", "d", "e")
	await(true, `(?s)1 duplicate, 1 lagging.*receiver-1 +billing +1 +2 +3 +\S+ +application.*receiver-2: 2 processes run under this name`)
	sendSignal(t, d.nodes[4].PID, syscall.SIGKILL)
	await(true, `(?s)receiver-1 +\S+ +unattended.*receiver-2 +127.0.0.1:1 +ready.*"billing" has stopped answering`)
	app = background(t, "tail", "--dir", dir, "--node", "receiver-1", "--name", "billing")
	await(false, `2 expected, 2 ready`)
	sendSignal(t, app.Process.Pid, syscall.SIGKILL)
	await(true, `(?s)receiver-1 +\S+ +unattended.*"billing" has gone`)
	succeeds(t, "", "archive", "--dir", dir, "--to", t.TempDir(), "--register", "main") // so that its metrics are served
	await(true, `archive main: up to index 5`)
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

// awaitOnRecord waits until the first core has such an entry in its roster.
func awaitOnRecord(t *testing.T, d *devRun, wanted func(*v1.RosterEntry) bool) {
	client := transport.HTTPClient(must(identity.Load(devcluster.CredentialsFile(d.dir, devcluster.Operator)))(t), nil, identity.Core)
	defer client.CloseIdleConnections()
	for ctx := testContext(t); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		fleet, err := tidewaterv1connect.NewFleetServiceClient(client, d.nodes[0].API).Fleet(ctx, connect.NewRequest(&v1.FleetRequest{}))
		if err == nil && slices.ContainsFunc(fleet.Msg.GetRoster(), wanted) {
			return
		}
	}
	t.Fatal("the roster never has the entry")
}

func TestTheRosterAndItsTimesOutlastAllCores(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := t.TempDir()
	d := startDev(t, dir, "--cores", "3", "--receivers", "2")
	await := func(pattern string) []string {
		t.Helper()
		for ctx := testContext(t); ; time.Sleep(200 * time.Millisecond) {
			o := finish(t, program(t, "status", "--fleet", "--dir", dir), "")
			if found := regexp.MustCompile(pattern).FindStringSubmatch(o.stdout); found != nil {
				return found
			} else if ctx.Err() != nil {
				t.Fatalf("want %q in\n%s%s", pattern, o.stdout, o.stderr)
			}
		}
	}
	app := background(t, "tail", "--dir", dir, "--node", "receiver-1", "--name", "billing")
	await(`receiver-1 +billing +1 `)
	// With --dir, status asks the receivers themselves, and may know more than any core.
	awaitOnRecord(t, d, func(e *v1.RosterEntry) bool { return e.GetSubscription() == "billing" })
	awaitOnRecord(t, d, func(e *v1.RosterEntry) bool { return e.GetReceiver() == "receiver-2" && e.AgeSeconds != nil })
	kill(d.nodes[2].PID)
	kill(d.nodes[4].PID)
	sendSignal(t, app.Process.Pid, syscall.SIGKILL)
	time.Sleep(time.Second)
	succeeds(t, "", "retire", "--dir", dir, "receiver-1/billing")
	const missing = `(?s)core-3 +\S+ +down +- +no word for (\w+).*receiver-2 +\S+ +down +- +no word for (\w+)`
	await(`core-3 .* no word for (1[5-9]|[2-5]\d|\d+m\d+)s`) // by when it is in the log

	// The file is as v0.2.0 wrote it.
	former := filepath.Join(d.nodes[0].DataDir, "roster.json")
	equal(t, "the error of writing", os.WriteFile(former, []byte(`{"roster":[{"receiver":"closed","generation":"2"},{"receiver":"planned","generation":"1"},`+
		`{"receiver":"receiver-1","subscription":"audit","generation":"3"},{"receiver":"receiver-1","subscription":"billing","generation":"1"}]}`), 0o600), nil)
	for _, core := range d.nodes[:2] {
		kill(core.PID)
	}
	for _, core := range d.nodes[:2] {
		background(t, core.Argv[1:]...)
	}
	for _, silence := range await(missing)[1:] {
		if must(time.ParseDuration(silence))(t) < 10*time.Second {
			t.Errorf("after the restart, a node is missing for only %s", silence)
		}
	}
	if table := await(`(?s)^.*3 expected, 1 down, 1 silent, 1 unattended; 1 of them.*"audit" has gone.*planned: no report.*`)[0]; strings.Contains(table, "billing") {
		t.Errorf("the retirement did not hold:\n%s", table)
	}
	for ctx, err := testContext(t), error(nil); err == nil; _, err = os.Stat(former) {
		if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
			t.Fatal("the file stays")
		}
	}
}

// checkAlertsUseRealMetrics fails if a rule names a metric that none of the nodes serves.
func checkAlertsUseRealMetrics(t *testing.T, dir string, nodes ...devcluster.Node) {
	client := transport.HTTPClient(must(identity.Load(devcluster.CredentialsFile(dir, devcluster.Operator)))(t), nil, identity.Core, identity.Receiver)
	defer client.CloseIdleConnections()
	var served string
	// Status shows the archive as soon as any core knows of it, which need not be one of these.
	for ctx := testContext(t); !strings.Contains(served, "tidewater_archive_") && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		served = ""
		for _, n := range nodes {
			response, err := client.Get(n.API + "/metrics")
			if err != nil {
				t.Fatal(err)
			}
			served += string(must(io.ReadAll(response.Body))(t))
			_ = response.Body.Close()
		}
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
