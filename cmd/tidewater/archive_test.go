package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/s3/s3test"
)

func TestArchiveDocs(t *testing.T) { runConsoleBlocks(t, "archive.md") }

func TestAnArchiveOutlivesItsCluster(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d, to := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1"), filepath.Join(t.TempDir(), "archive")
	for i := range 3 {
		succeeds(t, "", "submit", "--dir", d.dir, fmt.Sprint("two\nlines ", i))
		succeeds(t, "", "archive", "--dir", d.dir, "--to", to, "--register", "main")
	}
	served := succeeds(t, "", "tail", "--dir", d.dir, "--json", "--count", "3")
	lines := strings.SplitAfter(served, "\n")
	timeOf := func(line string) string {
		var command struct{ Time string }
		if err := json.Unmarshal([]byte(line), &command); err != nil {
			t.Fatal(err)
		}
		return command.Time
	}

	runs := must(filepath.Glob(filepath.Join(to, "*", "blocks", "0", "*", "*")))(t)
	if err := os.Truncate(runs[0], 100); err != nil {
		t.Fatal(err)
	}
	fails(t, "is damaged", "", "verify", "--archive", to)
	fails(t, "is damaged", "", "export", "--archive", to)
	succeeds(t, "", "archive", "--dir", d.dir, "--to", to, "--repair")
	if err := os.Remove(runs[len(runs)-1]); err != nil {
		t.Fatal(err)
	}
	fails(t, "an object is missing", "", "verify", "--data-dir", to)
	succeeds(t, "", "archive", "--dir", d.dir, "--to", to)

	fails(t, "is not empty", "", "archive", "--dir", d.dir, "--to", d.dir)
	fails(t, "is it mounted?", "", "archive", "--dir", d.dir, "--to", t.TempDir(), "--register", "main")
	fails(t, "no valid name", "", "archive", "--dir", d.dir, "--to", to, "--register", "")
	fails(t, "could be meant as months", "", "archive", "--dir", d.dir, "--to", to, "--retain", "1m")
	fails(t, "leave it out", "", "archive", "--dir", d.dir, "--to", to, "--retain", "0")
	fails(t, "no archive is registered as other", "", "archives", "release", "--dir", d.dir, "other")
	d.stop(t)

	succeeds(t, "", "verify", "--archive", to, "--credentials", devcluster.CredentialsFile(d.dir, devcluster.Client))
	equal(t, "all", succeeds(t, "", "export", "--archive", to), served)
	equal(t, "by index", succeeds(t, "", "export", "--archive", to, "--from", "3"), lines[2])
	equal(t, "by time", succeeds(t, "", "export", "--archive", to, "--since", timeOf(lines[1]), "--until", timeOf(lines[2])), lines[1])
	equal(t, "by key", succeeds(t, "", "export", "--archive", to, "--key", "yard,"), "")
	fails(t, "whose last is 3", "", "export", "--archive", to, "--from", "5")
	fails(t, "has no epoch 7", "", "export", "--archive", to, "--epoch", "7")
	fails(t, "holds no archive", "", "export", "--archive", to+"-misspelled")
	fails(t, "connection refused", "", "archive", "--dir", d.dir, "--to", to, "--timeout", "0s")
}

func TestArchivingToABucketOutlastsKills(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	const to = s3test.Bucket + "/depots"
	server, d := s3test.Start(t), startDev(t, t.TempDir(), "--cores", "3", "--receivers", "1")
	withBucket := func(args ...string) *exec.Cmd {
		command := program(t, args...)
		command.Env = append(os.Environ(), server.Env()...)
		return command
	}
	follow := func() *exec.Cmd {
		command := withBucket("archive", "--dir", d.dir, "--to", to, "--follow", "--register", "main")
		command.Stderr = t.Output()
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() }) // the test's context has ended
		return command
	}
	submitted := 0
	submit := func() {
		succeeds(t, strings.Repeat(fmt.Sprintln(submitted, strings.Repeat("x", 1000)), 500), "submit", "--dir", d.dir)
		submitted += 500
	}
	awaitArchived := func() { untilPrinted(t, fmt.Sprintf("up to index %d,", submitted), "archives", "--dir", d.dir) }

	first, second := follow(), follow()
	submit()
	awaitArchived()
	server.Signal(syscall.SIGSTOP)
	submit()
	sendSignal(t, first.Process.Pid, syscall.SIGKILL)
	server.Kill()
	kill(d.nodes[0].PID)
	follow()
	submit()
	server.Restart()
	awaitArchived()
	sendSignal(t, second.Process.Pid, syscall.SIGTERM)
	if err := second.Wait(); err != nil {
		t.Errorf("a follower that was asked to stop: %v", err)
	}

	served := succeeds(t, "", "tail", "--dir", d.dir, "--json", "--count", fmt.Sprint(submitted))
	if o := finish(t, withBucket("export", "--archive", to), ""); o.status != 0 || o.stdout != served {
		t.Errorf("export printed %d bytes of %d: %s", len(o.stdout), len(served), o.stderr)
	}
	if o := finish(t, withBucket("verify", "--archive", to), ""); o.status != 0 || !strings.Contains(o.stdout, "core-2") {
		t.Errorf("verify: %s%s", o.stdout, o.stderr)
	}
}

func TestAClusterIsRestoredFromABucket(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	const bucket = s3test.Bucket + "/depots"
	server, d := s3test.Start(t), startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0")
	withBucket := func(args ...string) {
		command := program(t, args...)
		command.Env = append(os.Environ(), server.Env()...)
		if o := finish(t, command, ""); o.status != 0 {
			t.Fatalf("%s: %s%s", args[0], o.stdout, o.stderr)
		}
	}
	tail := []string{"tail", "--dir", d.dir, "--node", "core-2", "--json", "--count", "500"}
	succeeds(t, strings.Repeat(fmt.Sprintln(strings.Repeat("x", 1000)), 500)+"mistake\n", "submit", "--dir", d.dir)
	before := succeeds(t, "", tail...)
	withBucket("archive", "--dir", d.dir, "--to", bucket)
	for _, core := range d.nodes {
		kill(core.PID)
	}
	for _, core := range d.nodes {
		equal(t, "the error of emptying", os.RemoveAll(core.DataDir), nil)
		withBucket("restore", "--from", bucket, "--until-index", "500", "--data-dir", core.DataDir,
			"--credentials", devcluster.CredentialsFile(d.dir, core.Name))
	}
	for _, core := range d.nodes {
		background(t, core.Argv[1:]...)
	}
	succeeds(t, "", "found", "--dir", d.dir)
	equal(t, "the next index", succeeds(t, "", "submit", "--dir", d.dir, "next"), "501\n")
	ofHistory := regexp.MustCompile(`"(epoch|proof)":[^,}]*`)
	if after := succeeds(t, "", tail...); ofHistory.ReplaceAllString(after, "") != ofHistory.ReplaceAllString(before, "") {
		t.Errorf("the commands were\n%.300s\nand are now\n%.300s", before, after)
	}
}

// A run that a gap stops has passed no token, so its store is still outdated to one without --replace.
func TestTheAdviceOnAGapKeepsReplace(t *testing.T) {
	for replace, want := range map[bool]string{false: "once with --accept-gaps", true: "once with --register main --replace --accept-gaps"} {
		c := archiveCommand{Register: new("main"), Replace: replace}
		contains(t, "the advice", fmt.Sprint(c.acceptGap(archive.Gap{}, new(archive.LackError))), want)
	}
}
