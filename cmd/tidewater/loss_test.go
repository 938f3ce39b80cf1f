package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// stateFile returns the path of a file that holds a state.
func stateFile(t *testing.T, state string) string {
	path := filepath.Join(t.TempDir(), "state")
	equal(t, "the error of writing", os.WriteFile(path, []byte(state), 0o600), nil)
	return path
}

// sixBlocks is a local cluster with six commands, each in a block of its own, where a trim can begin.
type sixBlocks struct {
	t     *testing.T
	dir   string
	epoch string
}

func startSixBlocks(t *testing.T) sixBlocks {
	c := sixBlocks{t: t, dir: startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1").dir}
	for range 6 {
		succeeds(t, "", c.in("submit", "a command")...)
	}
	var command struct{ Epoch uint64 }
	line := succeeds(t, "", c.in("tail", "--node", "core-1", "--json", "--count", "1")...)
	equal(t, "the error of reading the epoch", json.Unmarshal([]byte(line), &command), nil)
	c.epoch = fmt.Sprint(command.Epoch)
	return c
}

func (c sixBlocks) in(args ...string) []string { return append(args, "--dir", c.dir) }

func (c sixBlocks) publish(application, index string, args ...string) []string {
	return c.in(append([]string{"publish", "--application", application, "--index", index, "--epoch", c.epoch}, args...)...)
}

// refuses runs a command as a script would. It must name what would be lost, and ask for --yes.
func (c sixBlocks) refuses(loss string, args ...string) {
	c.t.Helper()
	o := finish(c.t, program(c.t, args...), "yes\n")
	if o.status != 1 || !strings.Contains(o.stderr, loss) || !strings.Contains(o.stderr, "give --yes") {
		c.t.Errorf("tidewater %v: %+v", args, o)
	}
}

func (c sixBlocks) lines() string {
	return strings.Join(strings.Fields(succeeds(c.t, "", c.in("snapshots")...)), " ")
}

func TestATrimStrandsNobodyUnaskedBesideAnotherApplicationsSnapshot(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startSixBlocks(t)
	c.refuses("every new replica", c.in("trim", "--before", "7")...)
	succeeds(t, "", c.in("tail", "--name", "billing", "--count", "1")...)
	succeeds(t, "", c.publish("other", "6", stateFile(t, "state"))...)
	ctx := testContext(t)
	for !strings.Contains(succeeds(t, "", c.in("status", "--fleet", "--json")...), "billing") && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	c.refuses("receiver-1/billing (at index", c.in("trim", "--before", "7")...)
	succeeds(t, "", c.in("tail", "--node", "core-1", "--count", "6")...)
	contains(t, "the answer", succeeds(t, "", c.in("trim", "--before", "7", "--yes")...), "the oldest index is")
}

func TestTheOnlyCopyOfAStateIsNotDeletedUnasked(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startSixBlocks(t)
	state := stateFile(t, "state")
	withdraw := func(index string) []string {
		return c.in("snapshots", "withdraw", "--application", "stock", "--index", index)
	}
	retire := c.in("snapshots", "retire", "--application", "stock")
	succeeds(t, "", c.publish("stock", "2", state)...)
	succeeds(t, "", retire...) // The whole log stands in for it.

	succeeds(t, "", c.publish("stock", "3", state)...)
	succeeds(t, "", c.publish("stock", "5", state)...)
	succeeds(t, "", c.in("trim", "--before", "4", "--yes")...)
	c.refuses("the state at index 5 (5 B) and at index 3 (5 B)", retire...)
	succeeds(t, "", withdraw("5")...) // The log goes on from the one before.
	c.refuses("the state at index 3 (5 B)", withdraw("3")...)
	contains(t, "the lines", c.lines(), "stock 3 5 B")
	succeeds(t, "", append(retire, "--yes")...)
	contains(t, "the lines", c.lines(), "no snapshots")

	succeeds(t, "", append(c.publish("leases", "5", stateFile(t, "[]")), "--yes")...)
	c.refuses("granted a second time", c.publish("leases", "6", stateFile(t, "[]"))...)
	contains(t, "the lines", c.lines(), "leases 5 2 B")
}

func TestAStateFromAPipeIsPublishedOnlyIfItsEndIsProved(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startSixBlocks(t)
	state := strings.Repeat("a row\n", 100_000)
	half, sum := state[:len(state)/2], fmt.Sprintf("%x", sha256.Sum256([]byte(state)))
	fails(t, "give its --sha256", half, c.publish("rows", "5", "-")...)
	fails(t, "give its --sha256", half, c.publish("rows", "5", "/dev/stdin")...)
	fails(t, "is no SHA-256", half, c.publish("rows", "5", "-", "--sha256", "")...)
	fails(t, "cut short or changed", half, c.publish("rows", "5", "-", "--sha256", sum)...)
	fails(t, "cut short or changed", "", c.publish("rows", "5", stateFile(t, half), "--sha256", sum)...)
	contains(t, "the lines", c.lines(), "no snapshots")
	contains(t, "the answer", succeeds(t, state, c.publish("rows", "5", "-", "--sha256", sum+"  -")...), sum)
	contains(t, "the answer", succeeds(t, "", c.publish("rows", "6", stateFile(t, state), "--sha256", sum)...), sum)
}
