package main

// These tests open what v0.4.0 and v0.5.0 have stored, which testdata/README.md describes.

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

// The cores of a frozen cluster have the commands between these indexes.
const frozenOldest, frozenLast = 4, 17

// frozen is a copy of a released cluster.
type frozen struct {
	t         *testing.T
	name, dir string
	// commands has the one of index 1 first.
	commands []storedCommand

	// These are set once it serves.
	core string
	as   func(holder string, args ...string) []string
}

// storedCommand is a line of "tail --json".
type storedCommand struct {
	Index, Epoch, Client, Seq, Restores uint64
	LeaseTime                           uint64 `json:"lease_time_us"`
	Time, Sender, Key, Data, Proof      string
}

func (c storedCommand) next() tidewater.Position {
	return tidewater.Position{Index: c.Index + 1, Epoch: c.Epoch, Proof: c.Proof}
}

func parseCommands(t *testing.T, lines string) (commands []storedCommand) {
	for line := range strings.Lines(lines) {
		var c storedCommand
		equal(t, "the error of decoding", json.Unmarshal([]byte(line), &c), nil)
		commands = append(commands, c)
	}
	return commands
}

func forEachFrozen(t *testing.T, test func(*testing.T, *frozen)) {
	t.Parallel()
	for _, name := range []string{"format-5", "format-6"} {
		t.Run(name, func(t *testing.T) {
			processtest.Parallel(t, processtest.SmallCluster)
			f := &frozen{t: t, name: name, dir: t.TempDir()}
			must(exec.Command("tar", "-xzf", filepath.Join("testdata", name+".tar.gz"), "-C", f.dir).Output())(t)
			f.commands = parseCommands(t, f.read("commands.jsonl"))
			test(t, f)
		})
	}
}

func (f *frozen) path(name string) string { return filepath.Join(f.dir, name) }

func (f *frozen) read(name string) string { return string(must(os.ReadFile(f.path(name)))(f.t)) }

func (f *frozen) credentials(holder string) string { return devcluster.CredentialsFile(f.dir, holder) }

func (f *frozen) serve(data string) (stop func()) {
	var cores []string
	cores, f.as, stop = serveReleased(f.t, f.dir, f.path(data))
	f.core = cores[0]
	return stop
}

func (f *frozen) run(holder string, args ...string) string {
	f.t.Helper()
	return succeeds(f.t, "", f.as(holder, args...)...)
}

// startDepot runs depot-1 on its folder, and returns its address.
func (f *frozen) startDepot() string {
	address := vacantAddress(f.t)
	background(f.t, f.as("depot-1", "receiver", "--listen", address, "--data-dir", f.path("depot-1"), "--leases", f.credentials("app"))...)
	return address
}

// checkCommands compares some lines of "tail --json" with the frozen commands from an index on. A proof may have grown.
func (f *frozen) checkCommands(what, lines string, from int) {
	f.t.Helper()
	got, want := parseCommands(f.t, lines), f.commands[from-1:]
	if len(got) != len(want) {
		f.t.Fatalf("%s has %d commands, want %d", what, len(got), len(want))
	}
	for i := range got {
		got[i].Proof = want[i].Proof
		equal(f.t, "a command of "+what, got[i], want[i])
	}
}

func (f *frozen) tail(from int, flags ...string) string {
	return f.run("app", append([]string{"tail", "--json", "--from", fmt.Sprint(from), "--count", fmt.Sprint(frozenLast + 1 - from)}, flags...)...)
}

// checkState checks what any log must have that went on from the frozen one, with at least one command.
func (f *frozen) checkState() {
	f.t.Helper()
	added := must(first(testContext(f.t), f.t, f.credentials("app"), f.core, tidewater.From(frozenLast+1)))(f.t)
	equal(f.t, "the format of the first new command", added.Format, int(stream.Oldest))
	f.run("app", "tail", "--application", "depot", "--from-snapshot", f.path("state"), "--count", "1")
	equal(f.t, "the snapshot", f.read("state"), "state at 8")
	fails(f.t, "is revoked", "", f.as("stolen", "submit", "never")...)
	fails(f.t, "east/", "", f.as("east", "submit", "--key", "west/1", "never")...)
}

func (f *frozen) openSession() (*tidewater.Client, error) {
	id := f.commands[11].Client
	return tidewater.Dial(testContext(f.t), f.credentials("app"), []string{f.core}, tidewater.Session("billing", id))
}

// checkPositions reads on from every stored position that is not trimmed.
func (f *frozen) checkPositions(node string) {
	f.t.Helper()
	ctx, before := testContext(f.t), parseCommands(f.t, f.read("before-restore.jsonl"))
	for _, c := range append(before[:1:1], f.commands[frozenOldest-1:frozenLast-1]...) {
		next := must(first(ctx, f.t, f.credentials("app"), node, c.next()))(f.t)
		equal(f.t, "the index after a stored position", next.Index, c.Index+1)
	}
	for _, c := range before[1:] {
		_, err := first(ctx, f.t, f.credentials("app"), node, c.next())
		undone, _ := errors.AsType[*tidewater.EpochError](err)
		if undone == nil || undone.FirstIndex != 7 {
			f.t.Errorf("a reader that has applied the undone command %d gets %v", c.Index, err)
		}
	}
}

func TestAFrozenCoreOpensWhole(t *testing.T) {
	forEachFrozen(t, func(t *testing.T, f *frozen) {
		contains(t, "the report", succeeds(t, "", "verify", "--data-dir", f.path("data")), "commands  4 to 17")
		succeeds(t, "", "issue", "--authority", f.dir, "client", "new")
		for next := frozenLast + 1; next <= frozenLast+2; next++ { // The second start reads what the first has added.
			stop := f.serve("data")
			equal(t, "the next index", f.run("new", "submit", "more"), fmt.Sprintln(next))
			f.checkCommands("the core", f.tail(frozenOldest), frozenOldest)
			fails(t, "the oldest index left is 4", "", f.as("app", "tail", "--from", "3")...)
			f.checkState()
			f.checkPositions(f.core)
			session := must(f.openSession())(t)
			equal(t, "the session's last number", session.LastSeq(), 2)
			session.Close()
			contains(t, "the archives", f.run("operator", "archives", "list"), "main")
			stop()
		}
	})
}

func TestAFrozenAuthorityRenewsAndRevokes(t *testing.T) {
	forEachFrozen(t, func(t *testing.T, f *frozen) {
		defer f.serve("data")()
		f.run("operator", "found", "--authority", f.dir)
		f.run("operator", "renew", "--authority", f.dir, "--valid", "9100d")
		succeeds(t, "", "issue", "--authority", f.dir, "--renew", "client", "east")
		f.run("east", "submit", "--key", "east/1", "allowed")
		f.checkState()
		f.run("operator", "revoke", "--authority", f.dir, "east")
		fails(t, "is revoked", "", f.as("east", "submit", "--key", "east/1", "never")...)
	})
}

func TestAFrozenDepotKeepsItsWorkersAndLeases(t *testing.T) {
	forEachFrozen(t, func(t *testing.T, f *frozen) {
		defer f.serve("data")()
		for _, name := range []string{"dispatch", "eastern"} {
			index := strings.TrimSpace(f.run("app", "submit", "--key", "east/1", "more"))
			fails(t, "depot-1", "", f.as("app", "await", "--index", index, "--name", name, "--timeout", "0s")...)
		}
		f.run("operator", "retire", "depot-2")
		depot := f.startDepot()
		f.checkCommands("the depot", f.tail(frozenOldest, "--node", depot), frozenOldest)
		f.checkPositions(depot)

		// The worker that has not come back is still missed.
		background(t, f.as("app", "tail", "--node", depot, "--name", "dispatch", "--from", "18")...)
		f.run("app", "await", "--index", "19", "--name", "dispatch", "--timeout", "2m")
		fails(t, "depot-1", "", f.as("app", "await", "--index", "19", "--name", "eastern", "--timeout", "0s")...)

		var held struct{ Lease struct{ Token string } }
		equal(t, "the error of decoding", json.Unmarshal([]byte(f.read("lease.json")), &held), nil)
		contains(t, "a rival's answer", f.lease(depot, "Acquire", `{"name": "held", "holder": "eve", "ttl": "60s"}`), "already_exists")
		contains(t, "a renewal", f.lease(depot, "Renew", `{"name": "held", "token": "`+held.Lease.Token+`", "ttl": "60s"}`), `"safeFor"`)
		contains(t, "a grant", f.lease(depot, "Acquire", `{"name": "released", "holder": "eve", "ttl": "60s"}`), `"safeFor"`)
	})
}

// lease calls a depot's service, once that is ready.
func (f *frozen) lease(depot, method, request string) string {
	caller := transport.HTTPClient(must(identity.Load(f.credentials("app")))(f.t), nil, identity.Receiver)
	defer caller.CloseIdleConnections()
	for ctx := testContext(f.t); ; time.Sleep(50 * time.Millisecond) {
		answer := post(f.t, caller, "https://"+depot+"/tidewater.v1.LeaseService/"+method, "application/json", strings.NewReader(request))
		if !strings.Contains(answer, `"unavailable"`) || ctx.Err() != nil {
			return answer
		}
	}
}

func TestFrozenCopiesAreReadAndRestoredWhole(t *testing.T) {
	for source, oldest := range map[string]int{"archive": 1, "second-archive": frozenOldest, "backup": frozenOldest, "data": frozenOldest} {
		t.Run(source, func(t *testing.T) {
			forEachFrozen(t, func(t *testing.T, f *frozen) {
				flag := "--data-dir"
				if strings.HasSuffix(source, "archive") {
					flag = "--archive"
				}
				succeeds(t, "", "verify", flag, f.path(source))
				export := []string{"export", flag, f.path(source), "--from", fmt.Sprint(oldest)}
				restore := []string{
					"restore", "--data-dir", f.path("restored"), "--credentials", f.credentials("core-1"),
					"--from", f.path(source),
				}
				if source == "data" && f.name == "format-5" { // Such a folder has no proof of where its log ends.
					f.checkCommands("the export in doubt", fails(t, "may end too soon", "", export...), oldest)
					export, restore = append(export, "--yes"), append(restore, "--yes")
				}
				f.checkCommands("the export", succeeds(t, "", export...), oldest)
				succeeds(t, "", restore...)
				defer f.serve("restored")()
				f.run("operator", "found", "--authority", f.dir)
				equal(t, "the next index", f.run("app", "submit", "more"), fmt.Sprintln(frozenLast+1))
				for i, c := range parseCommands(t, f.tail(frozenOldest)) { // These have the new epoch.
					equal(t, "a restored command", c.Data, f.commands[frozenOldest-1+i].Data)
				}
				f.checkState()
				_, err := f.openSession()
				contains(t, "the session's error", fmt.Sprint(err), "ends at number 2")
				next := must(first(testContext(t), t, f.credentials("app"), f.core, f.commands[frozenLast-1].next()))(t)
				equal(t, "the command after the last stored position", string(next.Data), "more")
			})
		})
	}
}

func TestAFrozenArchiveGoesOnAndHoldsTheLog(t *testing.T) {
	forEachFrozen(t, func(t *testing.T, f *frozen) {
		defer f.serve("data")()
		f.run("app", "submit", "more")
		trim := []string{"trim", "--before", "19", "--past-snapshot", "--yes"}
		finish(t, program(t, f.as("operator", trim...)...), "") // It may fail, or wait for the writer.
		equal(t, "the command that the archive lacks", f.run("app", "tail", "--from", "18", "--count", "1"), "more\n")

		f.run("operator", "archive", "--to", f.path("archive"), "--register", "main")
		succeeds(t, "", "verify", "--archive", f.path("archive"))
		equal(t, "the archive's commands", len(parseCommands(t, succeeds(t, "", "export", "--archive", f.path("archive")))), frozenLast+1)
	})
}

func TestTwoFrozenArchivesBothHoldTheLog(t *testing.T) {
	forEachFrozen(t, func(t *testing.T, f *frozen) {
		defer f.serve("two-archives")()
		f.run("app", "submit", "more")
		listed := f.run("operator", "archives", "list")
		contains(t, "the archives", listed, "main")
		contains(t, "the archives", listed, "second")

		f.run("operator", "archive", "--to", f.path("archive"), "--register", "main")
		finish(t, program(t, f.as("operator", "trim", "--before", "19", "--past-snapshot", "--yes")...), "") // It may fail, or wait.
		f.run("operator", "archive", "--to", f.path("archive"), "--register", "main")
		equal(t, "the command that the second lacks", f.run("app", "tail", "--from", "18", "--count", "1"), "more\n")
		f.run("operator", "archives", "release", "second")
	})
}
