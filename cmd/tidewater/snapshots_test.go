package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestAnOperatorKeepsTheLinesOfSnapshots(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	in := func(args ...string) []string { return append(args, "--dir", d.dir) }
	succeeds(t, "a\nb\nc\nd\n", in("submit")...)
	var command struct{ Epoch uint64 }
	equal(t, "the error of reading the epoch", json.Unmarshal([]byte(succeeds(t, "", in("tail", "--json", "--count", "1")...)), &command), nil)
	publish := func(state, application, index string, flags ...string) []string {
		return in(append([]string{"publish", stateFile(t, state), "--application", application, "--index", index, "--epoch", fmt.Sprint(command.Epoch)}, flags...)...)
	}
	rows := func(args ...string) string { return strings.Join(strings.Fields(succeeds(t, "", in(args...)...)), " ") }
	file := filepath.Join(t.TempDir(), "state")
	load := func(application string) string { // from the core, since a receiver hears of a change a moment later
		succeeds(t, "", in("tail", "--node", d.nodes[0].Name, "--application", application, "--from-snapshot", file, "--count", "0")...)
		return string(must(os.ReadFile(file))(t))
	}
	contains(t, "the list", rows("snapshots"), "no snapshots")

	fails(t, "the state is empty", "", publish("", "locks", "1")...)
	fails(t, "no application's name", "", publish("x", "two words", "1")...)
	succeeds(t, "", publish("", "counter", "1", "--allow-empty")...)
	succeeds(t, "", publish("good", "locks", "2")...)
	succeeds(t, "", publish("wrong", "locks", "3")...)
	fails(t, "other bytes at index 3", "", publish("right", "locks", "3")...)
	equal(t, "the states", load("counter")+load("locks"), "wrong")
	contains(t, "the status", rows("status"), "counter 1 0 B - trims locks 3 5 B 2 -")

	fails(t, "--application or --unnamed", "", in("snapshots", "retire", "--application", "")...)
	fails(t, "no such snapshot", "", in("snapshots", "withdraw", "--application", "locks", "--index", "1")...)
	fails(t, "may not call", "", in("snapshots", "retire", "--application", "locks", "--credentials", devcluster.CredentialsFile(d.dir, devcluster.Client))...)
	succeeds(t, "", in("snapshots", "withdraw", "--application", "locks", "--index", "3")...)
	equal(t, "the state after a withdrawal", load("locks"), "good")
	succeeds(t, "", publish("right", "locks", "3")...)

	contains(t, "the refusal", fmt.Sprint(finish(t, program(t, in("trim", "--before", "4")...), "")), "counter")
	succeeds(t, "", in("snapshots", "retire", "--application", "counter")...)
	contains(t, "the list", rows("snapshots"), "HOLDS BACK locks 3 5 B 2 trims")
	succeeds(t, "", in("trim", "--before", "4", "--yes")...)
	equal(t, "the state after a trim", load("locks"), "right")

	succeeds(t, "e", in("submit")...) // in a block of its own, which a trim can begin at
	succeeds(t, "", publish("at 4", "locks", "4")...)
	succeeds(t, "", in("trim", "--before", "5", "--yes")...)
	succeeds(t, "", in("snapshots", "withdraw", "--application", "locks", "--index", "4", "--yes")...)
	contains(t, "the status", rows("status"), `no new depot can start from the line "locks"`)
}

func TestTailWritesASnapshotAloneOnlyIfItsIndexIsTrimmed(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	in := func(args ...string) []string { return append(args, "--dir", d.dir) }
	succeeds(t, "a", in("submit")...)
	var command struct{ Epoch uint64 }
	equal(t, "the error of reading the epoch", json.Unmarshal([]byte(succeeds(t, "", in("tail", "--json", "--count", "1")...)), &command), nil)
	succeeds(t, "", in("publish", stateFile(t, "state"), "--application", "locks", "--index", "1", "--epoch", fmt.Sprint(command.Epoch))...)
	file := filepath.Join(t.TempDir(), "state")
	load := func() string {
		equal(t, "the output", succeeds(t, "", in("tail", "--application", "locks", "--snapshot-if-trimmed", file, "--count", "0")...), "")
		state, _ := os.ReadFile(file)
		return string(state)
	}
	equal(t, "the file before the trim", load(), "")
	succeeds(t, "", in("trim", "--before", "2")...)
	equal(t, "the file after it", load(), "state")
}
