package main

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestALocalClusterLosesACoreAndReopens(t *testing.T) {
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "1")
	succeeds(t, "", "cores", "remove", "core-3", "--dir", d.dir)
	fails(t, "core-2 is a core already", "", "cores", "add", "core-2", "127.0.0.1:1", "--dir", d.dir)
	fails(t, "another role", "", "cores", "add", "receiver-1", "127.0.0.1:1", "--dir", d.dir)
	fails(t, "that others can dial", "", "cores", "add", "core-4", ":7400", "--dir", d.dir)
	d.stop(t)
	d = startDev(t, d.dir)
	equal(t, "nodes after reopening", len(d.nodes), 3)
	equal(t, "a commit of the other two", succeeds(t, "", "submit", "--dir", d.dir, "a"), "1\n")
}

func TestTheFirstChangeSpreadsNoWrongAddress(t *testing.T) {
	t.Parallel()
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0")
	first, stale := d.nodes[0], slices.Clone(d.nodes[0].Argv[1:])
	for i, argument := range stale {
		stale[i] = strings.ReplaceAll(argument, d.nodes[2].Address(), "127.0.0.1:1")
	}
	kill(first.PID)
	background(t, stale...)
	for ctx := testContext(t); ctx.Err() == nil && !strings.Contains(finish(t, program(t, "status", "--dir", d.dir), "").stdout, "3 of 3 cores voting"); {
		time.Sleep(50 * time.Millisecond)
	}
	fails(t, "core-1 has core-3 at 127.0.0.1:1, and", "", "cores", "remove", "core-2", "--dir", d.dir)
	succeeds(t, "", "submit", "--dir", d.dir, "a")
}
