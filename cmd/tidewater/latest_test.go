package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// Racers move units between accounts, each by a Get and a conditional group. A wrong position would lose an update,
// and a part of a group would show in the sum.
func TestTransfersKeepTheirSumWhileViewsAreKilled(t *testing.T) {
	long.Test(t)
	processtest.Parallel(t, processtest.SmallCluster)
	d, ctx := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "2", "--latest", "n/"), testContext(t)
	credentials := devcluster.CredentialsFile(d.dir, devcluster.Client)
	client := must(tidewater.Dial(ctx, credentials, d.nodes.Addresses(identity.Core)))(t)
	defer client.Close()
	view := must(tidewater.NewView(tidewater.ViewConfig{Credentials: credentials, Addresses: d.nodes.Addresses(identity.Receiver)}))(t)
	defer view.Close()
	read := func(view *tidewater.View) (a, b int, at tidewater.Position, err error) {
		got, at, err := view.Get(ctx, "n/a", "n/b")
		a, _ = strconv.Atoi(string(got["n/a"].Data))
		b, _ = strconv.Atoi(string(got["n/b"].Data))
		if a+b != 0 || len(got) == 2 && got["n/a"].GroupEnd != got["n/b"].Index {
			t.Errorf("at %v: %+v", at, got)
		}
		return a, b, at, err
	}
	racing, stop := context.WithCancel(ctx)
	var racers sync.WaitGroup
	var wins atomic.Int64
	won := make(chan struct{})
	for _, view := range []*tidewater.View{view, view, view.Local()} {
		racers.Go(func() {
			for racing.Err() == nil {
				a, b, at, err := read(view)
				if err == nil {
					_, err = client.SubmitGroup(ctx, tidewater.Group{UnchangedSince: &at, Commands: []tidewater.KeyedCommand{
						{Key: "n/a", Data: fmt.Append(nil, a+1)}, {Key: "n/b", Data: fmt.Append(nil, b-1)},
					}})
				}
				if err == nil && wins.Add(1)%50 == 0 {
					select {
					case won <- struct{}{}:
					case <-racing.Done():
					}
				} else if err != nil && !errors.Is(err, tidewater.ErrRejected) {
					t.Error(err)
					stop()
				}
			}
		})
	}
	kill(d.nodes[2].PID) // so that the other must answer, after each of its restarts
	victim := d.nodes[1]
	for range 4 {
		select {
		case <-won:
		case <-racing.Done():
		}
		kill(victim.PID)
		again := must(devcluster.Launch(d.dir, victim))(t)
		t.Cleanup(again.Stop)
		victim.PID = again.PID()
	}
	stop()
	racers.Wait()
	if a, _, _, err := read(view); err != nil || int64(a) != wins.Load() {
		t.Errorf("%d after %d wins: %v", a, wins.Load(), err)
	}
}

func TestAViewFollowsARestore(t *testing.T) {
	long.Test(t)
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1", "--latest", "k")
	core := d.nodes[0]
	backUp := func() (backup string) {
		backup = t.TempDir()
		succeeds(t, "", "backup", "--data-dir", core.DataDir, "--to", backup)
		return backup
	}
	restore := func(backup string) {
		kill(core.PID)
		equal(t, "the error of removing", os.RemoveAll(core.DataDir), nil)
		succeeds(t, "", "restore", "--from", backup, "--data-dir", core.DataDir, "--authority", d.dir,
			"--credentials", devcluster.CredentialsFile(d.dir, core.Name))
		again := must(devcluster.Launch(d.dir, core))(t)
		t.Cleanup(again.Stop)
		core.PID = again.PID()
		succeeds(t, "", "found", "--dir", d.dir)
	}
	list := func() string { return succeeds(t, "", "list", "--dir", d.dir, "--timeout", "1m", "k") }
	position := func() string {
		_, text, _ := strings.Cut(succeeds(t, "", "get", "--dir", d.dir, "--timeout", "1m", "k1", "--json"), `"position":"`)
		return strings.TrimSuffix(text, "\"}\n")
	}
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "k1", "kept")
	backup := backUp()
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "k1", "undone")
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "k2", "undone")
	equal(t, "before", list(), "k1\tundone\nk2\tundone\n")
	undone := position()

	restore(backup)
	equal(t, "after a restore", list(), "k1\tkept\n")
	fails(t, "history", "", "submit", "--dir", d.dir, "--key", "k1", "--unchanged-since", undone, "lost")
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "k1", "--unchanged-since", position(), "won")
	equal(t, "after a condition", list(), "k1\twon\n")

	restore(backUp())
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "k2", "--unchanged-since", position(), "new")
	equal(t, "after a restore that lost nothing", list(), "k1\twon\nk2\tnew\n")
}

func TestAViewOfOtherPrefixesIsTheSameWorker(t *testing.T) {
	long.Test(t)
	processtest.Parallel(t, processtest.SmallCluster)
	dir := t.TempDir()
	for _, prefix := range []string{"a", "b"} {
		d := startDev(t, dir, "--cores", "1", "--receivers", "1", "--latest", prefix)
		index := strings.TrimSpace(succeeds(t, "", "submit", "--dir", dir, "--key", prefix, "x"))
		succeeds(t, "", "await", "--dir", dir, "--name", "latest", "--index", index, "--timeout", "30s")
		equal(t, "a local read", succeeds(t, "", "get", "--dir", dir, "--local", prefix), "x\n")
		if prefix == "a" {
			d.stop(t)
		}
	}
}
