package main

// Cores whose lists disagree, as separate processes.

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// untilPrinted runs the program until it succeeds, and prints some text.
func untilPrinted(t *testing.T, text string, args ...string) {
	t.Helper()
	for ctx := testContext(t); ; time.Sleep(50 * time.Millisecond) {
		o := finish(t, program(t, args...), "")
		if o.status == 0 && strings.Contains(o.stdout, text) {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("tidewater %v never printed %q: %s%s", args, text, o.stdout, o.stderr)
		}
	}
}

// askAt returns the arguments that send an operator's command to one address.
func (d *devRun) askAt(address string, args ...string) []string {
	return append(args, "--credentials", devcluster.CredentialsFile(d.dir, devcluster.Operator), "--cores", address)
}

func TestAFounderThatMissedAChangeTakesNoOtherCoresPort(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "1")
	first, second, third := d.nodes[0], d.nodes[1], d.nodes[2]
	succeeds(t, "", d.askAt(second.Address(), "submit", "a")...)
	kill(second.PID) // It misses the first change.
	succeeds(t, "", "cores", "add", "core-4", "127.0.0.1:1", "--dir", d.dir)
	succeeds(t, "", "cores", "remove", "core-4", "--dir", d.dir)
	untilPrinted(t, "", "backup", "--data-dir", first.DataDir, "--to", filepath.Join(d.dir, "backup")) // which waits until that disk has all
	kill(first.PID)
	kill(third.PID)
	// Once the list is in the log, the order of the configured addresses means nothing.
	background(t, "core", "--credentials", devcluster.CredentialsFile(d.dir, second.Name), "--data-dir", second.DataDir,
		"--cores", strings.Join([]string{first.Address(), third.Address(), second.Address()}, ","))
	untilPrinted(t, second.Name, d.askAt(second.Address()+","+third.Address(), "cores")...)
	if finish(t, program(t, d.askAt(third.Address(), "cores")...), "").status == 0 {
		t.Fatalf("%s listens at the address of %s", second.Name, third.Name)
	}
	background(t, first.Argv[1:]...)
	untilPrinted(t, second.Address(), d.askAt(second.Address(), "cores")...)
	background(t, third.Argv[1:]...)
	untilPrinted(t, second.Address(), d.askAt(third.Address(), "cores")...)
	equal(t, "the next index", succeeds(t, "", d.askAt(second.Address(), "submit", "b")...), "2\n")
}

func TestAnAddDoesNotGoByTheListOfAnUndoneHistory(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	spare, release, err := loopback.Reserve(1, 0)
	equal(t, "the error of reserving a port", err, nil)
	t.Cleanup(release)
	founder, backup := d.nodes[0], filepath.Join(d.dir, "backup")
	succeeds(t, "", "submit", "--dir", d.dir, "a")
	succeeds(t, "", "backup", "--data-dir", founder.DataDir, "--to", backup)
	succeeds(t, "", "cores", "add", "core-2", spare[0], "--dir", d.dir)
	added := []string{
		"core", "--credentials", devcluster.CredentialsFile(d.dir, "core-2"), "--data-dir", filepath.Join(d.dir, "added"),
		"--mark-dir", filepath.Join(d.dir, "marks"), "--listen", spare[0], "--cores", founder.Address(),
	}
	leftover := background(t, added...)
	untilPrinted(t, spare[0]+"  voter", d.askAt(spare[0], "cores")...)
	succeeds(t, "", d.askAt(spare[0], "submit", "undone")...)
	equal(t, "the error of killing", leftover.Process.Kill(), nil)
	_ = leftover.Wait() // It was killed.
	kill(founder.PID)

	equal(t, "the error of emptying", os.RemoveAll(founder.DataDir), nil)
	succeeds(t, "", "restore", "--data-dir", founder.DataDir, "--credentials", devcluster.CredentialsFile(d.dir, founder.Name), "--from", backup)
	background(t, founder.Argv[1:]...)
	succeeds(t, "", "found", "--dir", d.dir, "--yes")
	succeeds(t, "", "submit", "--dir", d.dir, "b")
	background(t, added...)
	untilPrinted(t, "core-2", d.askAt(spare[0], "cores")...)

	succeeds(t, "", d.askAt(spare[0]+","+founder.Address(), "cores", "add", "core-2", spare[0], "--authority", d.dir)...)
	contains(t, "the restored core's list", succeeds(t, "", d.askAt(founder.Address(), "cores")...), "core-2")
}
