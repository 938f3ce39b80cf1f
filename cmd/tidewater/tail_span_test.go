package main

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestTailTakesNoSnapshotFromAfterItsSpan(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c, file := startSixBlocks(t), filepath.Join(t.TempDir(), "then")
	succeeds(t, "", c.publish("app", "5", stateFile(t, "five"))...)
	moment := time.Now().Format(time.RFC3339Nano)
	succeeds(t, "", c.in("submit", "later")...)
	succeeds(t, "", c.publish("app", "7", stateFile(t, "seven"))...)
	printed := succeeds(t, "", c.in("tail", "--node", "core-1", "--application", "app", "--from-snapshot", file, "--until", moment)...)
	equal(t, "the state", string(must(os.ReadFile(file))(t)), "five")
	equal(t, "what follows it", printed, "a command\n")
}

func TestTailOfASpanReadsOnAcrossARestoreThatLostNoCommand(t *testing.T) {
	s := newSite(t)
	tail := program(t, "tail", "--dir", s.Dir, "--count", "3", "--since", "2020-01-01T00:00:00Z")
	stdout := bufio.NewReader(must(tail.StdoutPipe())(t))
	equal(t, "the error of starting", tail.Start(), nil)
	equal(t, "the first line", must(stdout.ReadString('\n'))(t), "a1\n")
	// The restore takes back the lease time that passes meanwhile.
	succeeds(t, "", "tail", "--dir", s.Dir, "--until", time.Now().Add(5*time.Second).Format(time.RFC3339))
	s.restoreAll()
	s.submit("a3")
	equal(t, "the other lines", string(must(io.ReadAll(stdout))(t)), "a2\na3\n")
	equal(t, "the error of tail", tail.Wait(), nil)
}

func TestTailTakesAnEarlierSnapshotThatHasNoProof(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c, file := startSixBlocks(t), filepath.Join(t.TempDir(), "then")
	succeeds(t, "", c.in("trim", "--before", "6", "--yes")...)
	succeeds(t, "", c.publish("app", "5", stateFile(t, "five"))...)
	moment := time.Now().Format(time.RFC3339Nano)
	printed := succeeds(t, "", c.in("tail", "--node", "core-1", "--application", "app", "--from-snapshot", file, "--until", moment)...)
	equal(t, "what follows the snapshot", printed, "a command\n")
}
