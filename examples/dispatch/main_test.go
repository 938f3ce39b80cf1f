package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/lease"
)

// The test's own binary plays each depot.
func TestMain(m *testing.M) {
	if os.Getenv("DISPATCH_DEPOT") == "" {
		os.Exit(m.Run())
	}
	main()
}

func startDepot(t *testing.T, cluster *coretest.Cluster, name string, args ...string) *exec.Cmd {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	depot := exec.CommandContext(ctx, os.Args[0], append(args, "-credentials", cluster.File(identity.Receiver, name),
		"-client", cluster.File(identity.Client, "planner"), "-seeds", cluster.Addresses[0])...)
	depot.Env, depot.Stdout, depot.Stderr = append(os.Environ(), "DISPATCH_DEPOT=1"), new(bytes.Buffer), new(bytes.Buffer)
	if err := depot.Start(); err != nil {
		t.Fatal(err)
	}
	return depot
}

// randomOrder is mostly obeyed, and sometimes uses a stale token or a closed depot.
func randomOrder(random *rand.Rand, index uint64, tokens map[string]uint64) (key string, data []byte) {
	o := order{Op: "reassign", Route: fmt.Sprint("route-", random.IntN(8)), Depot: fmt.Sprint("depot-", random.IntN(200))}
	o.Token = tokens[o.Route]
	switch draw := random.IntN(100); {
	case draw < 25:
		tokens[o.Route] = index
		data = fmt.Appendf(nil, `{"lease":"acquire","name":%q,"holder":"planner","ttl_ms":%d}`, o.Route, 1+10*draw)
		return lease.Key(o.Route), data
	case draw < 27:
		o.Op = "close"
	}
	b, _ := json.Marshal(o)
	return "", b
}

func TestKilledDepotEndsLikeTheOthers(t *testing.T) {
	cluster := coretest.Start(t)
	client, random, tokens := cluster.Client(), rand.New(rand.NewPCG(1, 2)), map[string]uint64{}
	const last = 400
	until := []string{"-until", fmt.Sprint(last)}
	steady := startDepot(t, cluster, "steady", append(until, "-publish", "100ms")...)
	var victim *exec.Cmd
	for index := uint64(1); index <= last; index++ {
		if index%80 == 1 {
			if victim != nil {
				_ = victim.Process.Kill()
				_ = victim.Wait()
			}
			victim = startDepot(t, cluster, "victim", until...)
		}
		key, data := randomOrder(random, index, tokens)
		if _, err := client.SubmitKeyed(t.Context(), key, data); err != nil {
			t.Fatal(err)
		}
	}

	s := newState()
	for command, err := range cluster.Subscriber().Subscribe(t.Context(), tidewater.From(1)) {
		if err != nil {
			t.Fatal(err)
		}
		if _ = s.Apply(command); command.Index == last {
			break
		}
	}
	var want strings.Builder
	if err := s.Snapshot(&want); err != nil || s.Obeyed == 0 || s.Rejected == 0 {
		t.Fatalf("the orders test too little: %+v, %v", s, err)
	}
	for _, depot := range []*exec.Cmd{steady, victim, startDepot(t, cluster, "newcomer", until...)} {
		if err := depot.Wait(); err != nil || fmt.Sprint(depot.Stdout) != want.String() {
			t.Errorf("%v: %v %s\ngot  %swant %s", depot.Args, err, depot.Stderr, depot.Stdout, &want)
		}
	}
}

func TestAMoveGetsItsVerdict(t *testing.T) {
	cluster := coretest.Start(t)
	if _, err := cluster.Client().Submit(t.Context(), []byte(`{"op":"close","depot":"south"}`)); err != nil {
		t.Fatal(err)
	}
	north, south := startDepot(t, cluster, "a", "-move", "r1=north"), startDepot(t, cluster, "b", "-move", "r1=south")
	if err := north.Wait(); err != nil || !strings.Contains(fmt.Sprint(north.Stdout), `"routes":{"r1":"north"}`) {
		t.Errorf("%v: %s%s", err, north.Stdout, north.Stderr)
	}
	if err := south.Wait(); err == nil || !strings.Contains(fmt.Sprint(south.Stderr), `depot "south" is closed`) {
		t.Errorf("%v: %s%s", err, south.Stdout, south.Stderr)
	}
}

func TestADispatcherGivesEachOrderOnceAndAwaitsItsZone(t *testing.T) {
	cluster, file := coretest.Start(t), filepath.Join(t.TempDir(), "orders")
	client := cluster.Client()
	if _, err := client.SubmitKeyed(t.Context(), "east/orders", []byte(`{"op":"close","depot":"far"}`)); err != nil {
		t.Fatal(err)
	}
	west := startDepot(t, cluster, "west-1", "-zone", "west")
	for { // until the core has heard of it
		_, err := client.Await(t.Context(), tidewater.Arrival{Index: 1, Name: subscription, Timeout: time.Minute})
		if err == nil {
			break
		}
		if !errors.Is(err, tidewater.ErrNotExpected) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	var text []byte
	closeDepot := func(name, timeout string) *exec.Cmd {
		text = fmt.Appendf(text, `{"op":"close","depot":%q}`+"\r\n", name)
		if err := os.WriteFile(file, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return startDepot(t, cluster, "unused", "-zone", "west", "-orders", file, "-timeout", timeout)
	}
	prints := func(run *exec.Cmd, status int, want string) {
		t.Helper()
		_ = run.Wait()
		got := fmt.Sprint(run.Stdout, run.Stderr)
		if run.ProcessState.ExitCode() != status || !strings.Contains(got, want) {
			t.Fatalf("%v: %v and %q, want %d and %q", run.Args, run.ProcessState, got, status, want)
		}
	}
	prints(closeDepot("north", "1m"), 0, "applied all orders: 1")
	_, _ = west.Process.Kill(), west.Wait()
	prints(closeDepot("south", "0s"), 1, "1 of 1 depots: west-1")
	prints(startDepot(t, cluster, "west-1", "-zone", "west", "-current"), 0, `{"north":2,"south":3},"obeyed":2,"rejected":0`)
	prints(startDepot(t, cluster, "west-2", "-zone", "west", "-move", "west/r1=far"), 0, `"routes":{"west/r1":"far"}`)
}

func TestADispatcherSkipsNoOrdersOfAnotherFile(t *testing.T) {
	cluster, monday, tuesday := coretest.Start(t), t.TempDir(), t.TempDir()
	for _, run := range []struct{ folder, orders, want string }{
		{monday, "a\nb\n", tidewater.ErrNotExpected.Error()},
		{monday, "c\nb\nd\n", "does not begin with"},
		{monday, "a\n", "does not begin with"},
		{tuesday, "a\nb\n", "another file"},
		{monday, "a\nb\nc\n", tidewater.ErrNotExpected.Error()},
	} {
		file := filepath.Join(run.folder, "orders")
		if err := os.WriteFile(file, []byte(run.orders), 0o600); err != nil {
			t.Fatal(err)
		}
		dispatcher := startDepot(t, cluster, "unused", "-orders", file, "-timeout", "0s")
		if err := dispatcher.Wait(); err == nil || !strings.Contains(fmt.Sprint(dispatcher.Stderr), run.want) {
			t.Errorf("%+v: %v: %s", run, err, dispatcher.Stderr)
		}
	}
}
