package main

import (
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/version"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestStatusShowsTheVersionThatTheProgramPrints(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	equal(t, "--version", succeeds(t, "", "--version"), "tidewater "+version.String()+"\n")
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1").dir
	status := succeeds(t, "", "status", "--dir", dir, "--json")
	equal(t, "the nodes with that version", len(regexp.MustCompile(`"version": ?"`+regexp.QuoteMeta(version.String())).FindAllString(status, -1)), 2)
	if table := succeeds(t, "", "status", "--dir", dir); !strings.Contains(table, version.String()) {
		t.Errorf("the table has no version:\n%s", table)
	}
}

func TestAPlainProbeLearnsOnlyYesOrNo(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := t.TempDir()
	ports, release, err := loopback.Reserve(4, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	core, coreProbes, receiverProbes := ports[0], ports[1], ports[2]
	succeeds(t, "", "init", "--authority", dir, "only")
	succeeds(t, "", "issue", "--authority", dir, "receiver", "depot")
	start := func(name string, args ...string) {
		node := program(t, append(args, "--credentials", devcluster.CredentialsFile(dir, name), "--cores", core)...)
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = node.Process.Kill(), node.Wait() })
	}
	await := func(address, path, want string) {
		t.Helper()
		var got string
		for ctx := testContext(t); got != want; time.Sleep(10 * time.Millisecond) {
			if response, err := http.Get("http://" + address + path); err == nil {
				got = response.Status + ": " + string(must(io.ReadAll(response.Body))(t))
				_ = response.Body.Close()
			}
			if ctx.Err() != nil {
				t.Fatalf("%s answers %q, want %q", path, got, want)
			}
		}
	}

	start("depot", "receiver", "--listen", ports[3], "--health-listen", receiverProbes)
	await(receiverProbes, "/healthz", "200 OK: alive\n")
	await(receiverProbes, "/readyz", "503 Service Unavailable: not ready\n")
	await(receiverProbes, "/metrics", "404 Not Found: 404 page not found\n")

	data := filepath.Join(dir, "data")
	succeeds(t, "", "format", "--credentials", devcluster.CredentialsFile(dir, "only"), "--data-dir", data)
	start("only", "core", "--listen", core, "--data-dir", data, "--mark-dir", filepath.Join(dir, "mark"), "--health-listen", coreProbes)
	succeeds(t, "", "found", "--authority", dir, "--credentials", devcluster.CredentialsFile(dir, devcluster.Operator), "--cores", core)
	await(coreProbes, "/readyz", "200 OK: ready\n")
	await(receiverProbes, "/readyz", "200 OK: ready\n")
}
