package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/server/core"
)

// format2Epoch is the epoch in testdata/format-2.
const format2Epoch uint64 = 260333082637498

// serveReleased runs the one core of a released cluster from a data folder. It returns
// the core's address, a way to add a holder's flags to a command, and a way to stop it.
func serveReleased(t *testing.T, dir, data string) (cores []string, as func(holder string, args ...string) []string, stop func()) {
	cores, release, err := loopback.Reserve(1, 0)
	equal(t, "the error of reserving a port", err, nil)
	credentials := must(identity.Load(devcluster.CredentialsFile(dir, "core-1")))(t)
	// Every run of a test is the same core, so it must keep its mark apart.
	server := must(core.Start(testContext(t), core.Config{Node: node.Config{Credentials: credentials}, Cores: cores, DataDir: data, MarkDir: t.TempDir()}))(t)
	as = func(holder string, args ...string) []string {
		return append(args, "--credentials", devcluster.CredentialsFile(dir, holder), "--cores", cores[0])
	}
	if server.Offer().Bootstrap.Waits() {
		succeeds(t, "", as(devcluster.Operator, "found", "--authority", dir)...)
	}
	return cores, as, func() {
		equal(t, "the core's end", server.Close(), nil)
		release()
	}
}

// vacantAddress stands for that of a core which is stopped.
func vacantAddress(t *testing.T) string {
	reserved, release, err := loopback.Reserve(1, 0)
	equal(t, "the error of reserving a port", err, nil)
	t.Cleanup(release)
	return reserved[0]
}

func commandLines(first, last int) string {
	var lines strings.Builder
	for index := first; index <= last; index++ {
		fmt.Fprintln(&lines, "command", index)
	}
	return lines.String()
}

// checkFormat2 reads a cluster that went on from testdata/format-2, or a later format, up to the index last.
func checkFormat2(t *testing.T, as func(string, ...string) []string, last int) {
	t.Helper()
	equal(t, "the log", succeeds(t, "", as("app", "tail", "--from", "7", "--count", fmt.Sprint(last-6))...), commandLines(7, last))
	fails(t, "the oldest index left is 7", "", as("app", "tail", "--from", "6")...)
	state := filepath.Join(t.TempDir(), "state")
	equal(t, "the commands after the snapshot", succeeds(t, "", as("app", "tail", "--from", "1", "--from-snapshot", state, "--count", "2")...), commandLines(9, 10))
	equal(t, "the snapshot", string(must(os.ReadFile(state))(t)), "state at 8")
}

// nameFormat2 takes the changelog's step for the snapshot, and publishes with the released credentials.
func nameFormat2(t *testing.T, as func(string, ...string) []string) {
	state := filepath.Join(t.TempDir(), "state")
	load := as("app", "tail", "--application", "depot", "--from-snapshot", state, "--count", "1")
	fails(t, "no snapshot of depot", "", load...)
	contains(t, "the list", succeeds(t, "", as("operator", "snapshots")...), "(unnamed)")
	succeeds(t, "", as("operator", "snapshots", "name", "--application", "depot")...)
	equal(t, "the command after the snapshot", succeeds(t, "", load...), commandLines(9, 9))
	equal(t, "the snapshot", string(must(os.ReadFile(state))(t)), "state at 8")
	succeeds(t, "", as("app", "publish", "--application", "depot", "--index", "9", "--epoch", fmt.Sprint(format2Epoch), stateFile(t, "state at 9"))...)
}

func TestDataOfFormat2OpensWhole(t *testing.T) {
	dir := copyOfRelease(t, "format-2")
	data := filepath.Join(dir, "data")
	if report := succeeds(t, "", "verify", "--data-dir", data); !strings.Contains(report, "commands  7 to 12") || !strings.Contains(report, "at index 8, 10 bytes") || strings.Contains(report, "note") {
		t.Errorf("verify printed:\n%s", report)
	}
	succeeds(t, "", "issue", "--authority", dir, "client", "new")
	for last := 13; last <= 14; last++ { // The second start reads what the first has migrated.
		cores, as, stop := serveReleased(t, dir, data)
		ctx, app := testContext(t), devcluster.CredentialsFile(dir, "app")
		equal(t, "the index of a repeat", repeat(t, app, cores[0], 12, 1, "command 12"), "12")
		equal(t, "the next index", succeeds(t, "", as("new", "submit", fmt.Sprint("command ", last))...), fmt.Sprintln(last))
		checkFormat2(t, as, last)
		c := must(first(ctx, t, app, cores[0], tidewater.Position{Index: 13, Epoch: format2Epoch}))(t)
		equal(t, "the command at a stored position", string(c.Data), "command 13")
		fails(t, "is revoked", "", as("stolen", "submit", "never")...)
		if last == 14 {
			nameFormat2(t, as)
		}
		stop()
	}
}

func TestBackupOfFormat2IsRestoredWhole(t *testing.T) { restoreReleased(t, "format-2") }

func restoreReleased(t *testing.T, release string) {
	dir := copyOfRelease(t, release)
	data := filepath.Join(dir, "restored")
	contains(t, "the report", succeeds(t, "", "verify", "--data-dir", filepath.Join(dir, "backup")), "commands  7 to 10")
	succeeds(t, "", "restore", "--data-dir", data, "--credentials", devcluster.CredentialsFile(dir, "core-1"), "--from", filepath.Join(dir, "backup"))
	_, as, stop := serveReleased(t, dir, data)
	defer stop()
	equal(t, "the next index", succeeds(t, "", as("app", "submit", "command 11")...), "11\n")
	checkFormat2(t, as, 11)
}
