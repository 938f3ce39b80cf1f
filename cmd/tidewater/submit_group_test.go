package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

func TestConditionDocs(t *testing.T) { runConsoleBlocks(t, "conditions.md", "--latest", "route/") }

// isRejected runs the program, which must print nothing, name the cause and exit 3.
func isRejected(t *testing.T, cause string, args ...string) {
	t.Helper()
	if o := finish(t, program(t, args...), ""); o.status != 3 || o.stdout != "" || !strings.Contains(o.stderr, cause) {
		t.Errorf("%q: got %+v, want status 3 and %q", args, o, cause)
	}
}

func TestSubmitTogether(t *testing.T) {
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0").dir
	with := func(args ...string) []string { return append([]string{"submit", "--dir", dir}, args...) }
	const beginning = "1.0."
	for cause, o := range map[string]outcome{
		"at most 128 commands":    finish(t, program(t, with("--together")...), commandLines(1, 129)),
		"of 1 MiB in all":         finish(t, program(t, with("--together")...), strings.Repeat(strings.Repeat("x", 1<<19)+"\n", 2)+"x\n"),
		"this one has 0":          finish(t, program(t, with("--together")...), ""),
		"command 2:":              finish(t, program(t, with("--together", "--json")...), `{"data":""}`+"\nno JSON\n"),
		"no key under":            finish(t, program(t, with("--together", "--key", "tidewater/x", "a")...), ""),
		"needs --unchanged-since": finish(t, program(t, with("--check", "k", "a")...), ""),
		"is no position":          finish(t, program(t, with("--unchanged-since", "", "--key", "k", "a")...), ""),
		"has no epoch":            finish(t, program(t, with("--unchanged-since", "2.0.", "--key", "k", "a")...), ""),
		"covers no key":           finish(t, program(t, with("--unchanged-since", beginning, "a")...), ""),
	} {
		if o.status != 1 || o.stdout != "" || !strings.Contains(o.stderr, cause) {
			t.Errorf("got %+v, want status 1 and %q", o, cause)
		}
	}
	for cause, args := range map[string][]string{
		"one position": with("--unchanged-since", beginning, "--unchanged-since", beginning, "--key", "k", "a"),
		"several keys": with("--together", "--key", "k", "--key", "l", "a", "b"),
	} {
		if o := finish(t, program(t, args...), ""); o.status == 0 || o.stdout != "" || !strings.Contains(o.stderr, cause) {
			t.Errorf("got %+v, want a failure with %q", o, cause)
		}
	}
	two := `{"key":"a,b","data":"MQ=="}` + "\n" + `{"key":"c","data":"Mg=="}` + "\n"
	equal(t, "the group's indexes", succeeds(t, two, with("--json", "--unchanged-since", beginning)...), "1\n2\n")
	isRejected(t, "at index 2", with("--unchanged-since", beginning, "--key", "c", "lost")...)
	isRejected(t, "at index 1", with("--unchanged-since", beginning, "--check", "z", "--check", "a,b", "lost", "too")...)
	equal(t, "the next indexes", succeeds(t, "", with("--together", "3", "4")...), "3\n4\n")
	equal(t, "the log", succeeds(t, "", "tail", "--dir", dir, "--count", "4"), "1\n2\n3\n4\n")
}

func TestSubmitKeepsTheGroupsThatTailPrints(t *testing.T) {
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0").dir
	with := func(args ...string) []string { return append([]string{"submit", "--dir", dir}, args...) }
	for _, args := range [][]string{{"a"}, {"--together", "b", "c", "d"}, {"--together", "e", "f"}, {"g"}} {
		succeeds(t, "", with(args...)...)
	}
	saved := succeeds(t, "", "tail", "--dir", dir, "--json", "--count", "7")
	line := strings.SplitAfter(saved, "\n")
	for _, broken := range []string{
		line[1] + line[2], line[1] + line[3], line[1] + line[2] + line[4], line[1] + line[2] + line[6], `{"group_end":4,"data":""}`,
	} {
		fails(t, "lacks a part of the group that ends at index 4", broken, with("--json")...)
	}
	equal(t, "the indexes", succeeds(t, saved, with("--json", "--session", "copy")...), "8\n9\n10\n11\n12\n13\n14\n")
	var got []string
	for line := range strings.Lines(succeeds(t, "", "tail", "--dir", dir, "--json", "--from", "8", "--count", "7")) {
		var command struct {
			GroupEnd uint64 `json:"group_end"`
			Data     []byte
		}
		if err := json.Unmarshal([]byte(line), &command); err != nil {
			t.Fatal(err)
		}
		got = append(got, fmt.Sprint(string(command.Data), command.GroupEnd))
	}
	equal(t, "the copies, with their groups' ends", strings.Join(got, " "), "a0 b11 c11 d11 e13 f13 g0")
	equal(t, "a second run", succeeds(t, saved+line[4]+line[5], with("--json", "--session", "copy")...), "15\n16\n")
	succeeds(t, "", with("--session", "split", "a", "b")...)
	fails(t, "without the rest", saved, with("--json", "--session", "split")...)
	equal(t, "the next index", succeeds(t, "", with("h")...), "19\n")
}

func TestAGroupInASessionKeepsItsVerdict(t *testing.T) {
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0").dir
	in := func(session string, args ...string) []string {
		return append([]string{"submit", "--dir", dir, "--key", "k", "--session", session}, args...)
	}
	equal(t, "the first run", succeeds(t, "", in("winner", "--unchanged-since", "1.0.", "a", "b")...), "1\n2\n")
	equal(t, "the second run", succeeds(t, "", in("winner", "--unchanged-since", "1.0.", "a", "b")...), "")
	fails(t, "cannot be a group", "", in("winner", "--together", "a", "b", "c")...)
	fails(t, "has other commands", "", in("winner", "--together", "a", "c")...)
	isRejected(t, "has changed", in("loser", "--unchanged-since", "1.0.", "c")...)
	isRejected(t, "earlier run", in("loser", "--unchanged-since", "1.0.", "c")...)
	isRejected(t, "earlier run", in("loser", "c")...)
	equal(t, "the next index", succeeds(t, "", in("third", "c")...), "3\n")
}

// isRejectedAmidChanges allows for a client that sends its group again, as while leaders change, and then gets no reason. A new run must get it.
func isRejectedAmidChanges(t *testing.T, cause string, args ...string) {
	t.Helper()
	o := finish(t, program(t, args...), "")
	for runs := 1; runs < 10 && o.status == 3 && o.stdout == "" && strings.Contains(o.stderr, "when the group was first sent"); runs++ {
		o = finish(t, program(t, args...), "")
	}
	if o.status != 3 || o.stdout != "" || !strings.Contains(o.stderr, cause) {
		t.Errorf("%q: got %+v, want status 3 and %q", args, o, cause)
	}
}

func TestAfterARestoreOnlyAKeptPositionWins(t *testing.T) {
	s := newSite(t)
	kept := s.positionAfter(2, "a2")
	s.submit("undone")
	undone := s.positionAfter(3, "undone")
	s.restoreAll()
	s.submit("b1", "b2")
	since := func(at tidewater.Position) []string {
		return []string{"submit", "--dir", s.Dir, "--key", "k", "--unchanged-since", at.String(), "x"}
	}
	isRejectedAmidChanges(t, "another history", since(undone)...)
	succeeds(t, "", since(kept)...)
}

func TestAfterOldDisksArePutBackOnlyAKeptPositionWins(t *testing.T) {
	s := newSite(t)
	kept := s.positionAfter(2, "a2")
	var putBack func(devcluster.Node) error
	s.blackout(func(devcluster.Node) error {
		if putBack == nil {
			putBack = s.copyDisks()
		}
		return nil
	})
	s.submit("undone")
	undone := s.positionAfter(3, "undone")
	s.blackout(putBack)
	since := func(at tidewater.Position, key string) []string {
		return []string{"submit", "--dir", s.Dir, "--key", key, "--unchanged-since", at.String(), "x"}
	}
	isRejectedAmidChanges(t, "another history", since(undone, "k")...)
	present := must(s.dial(s.ctx, t).ReadIndex(s.ctx))(t)
	equal(t, "the index after the present", succeeds(t, "", since(present, "k")...), "3\n")
	isRejectedAmidChanges(t, "another history", since(undone, "l")...)
	isRejectedAmidChanges(t, "another history", since(tidewater.Position{Index: undone.Index, Epoch: undone.Epoch}, "l")...)
	isRejectedAmidChanges(t, "at index 3", since(kept, "k")...)
	equal(t, "the index after the kept position", succeeds(t, "", since(kept, "l")...), "4\n")
}

func TestAnUpgradedClusterTakesGroupsOnceItIsFinalized(t *testing.T) {
	forEachFrozen(t, func(t *testing.T, f *frozen) {
		defer f.serve("data")()
		fails(t, "tidewater finalize", "", f.as("app", "submit", "--together", "a", "b")...)
		const exported = `{"index":1,"group_end":2,"data":""}` + "\n" + `{"index":2,"group_end":2,"data":""}` + "\n" + `{"index":3,"data":""}`
		fails(t, "tidewater finalize", exported, f.as("app", "submit", "--json")...)
		f.run("operator", "finalize", "--yes")
		equal(t, "the group's indexes", f.run("app", "submit", "--together", "a", "b"), "18\n19\n")
		isRejected(t, "too old", f.as("app", "submit", "--key", "new", "--unchanged-since", "1.0.", "a")...)
	})
}
