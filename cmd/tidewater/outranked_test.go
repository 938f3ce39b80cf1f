package main

// A plain format has the first manifest, which any restore outranks.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/storage/store"
)

// restoreSigned repeats a restore until it has signed, since on a busy machine it may lack the time to find all cores stopped.
func (s *site) restoreSigned(n devcluster.Node, from, to string) {
	for out := ""; !strings.Contains(out, "signed    by the authority"); {
		if s.ctx.Err() != nil {
			s.t.Fatalf("all cores are stopped, and restore says %s", out)
		}
		equal(s.t, "the error of emptying a folder", os.RemoveAll(to), nil)
		out = succeeds(s.t, "", "restore", "--from", from, "--data-dir", to, "--credentials", devcluster.CredentialsFile(s.Dir, n.Name))
	}
}

// restoreBySelf restores all cores, and returns once they commit. Nobody runs "found".
func (s *site) restoreBySelf() {
	for i := range 3 {
		s.kill(i)
	}
	for i, n := range s.Nodes[:3] {
		s.restoreSigned(n, s.backup, n.DataDir)
		s.launch(s.t, i)
	}
	s.submit("restored")
}

// formatElsewhere formats all cores with copies of their credentials, as on their own machines. It leaves the receiver stopped.
func (s *site) formatElsewhere() {
	for i := range s.Nodes {
		s.kill(i)
	}
	for i, n := range s.Nodes[:3] {
		equal(s.t, "the error of emptying a folder", os.RemoveAll(n.DataDir), nil)
		succeeds(s.t, "", "format", "--data-dir", n.DataDir, "--credentials", written(s.t, textOf(s.t, devcluster.CredentialsFile(s.Dir, n.Name))))
		s.launch(s.t, i)
	}
}

// foundsItself waits until the cores either serve, or say that they lack a signature.
func (s *site) foundsItself() bool {
	for ; s.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		status := finish(s.t, program(s.t, "status", "--dir", s.Dir), "").stdout
		if waits := strings.Contains(status, "waits for the authority's signature"); waits || strings.Contains(status, "leading") {
			return !waits
		}
	}
	s.t.Fatal("the cores neither serve nor wait for a signature")
	return false
}

func TestAFormatBesideTheAuthorityWaitsForFoundAfterARestore(t *testing.T) {
	s := newSite(t)
	s.restoreBySelf()
	s.positionAfter(3, "restored")
	s.kill(3) // It would tell of the restore.
	s.redo([]int{0, 1, 2}, "format")
	if s.foundsItself() {
		t.Fatal("a format that the restore outranks was founded")
	}
	succeeds(t, "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
	s.submit("kept")
	s.launch(t, 3)
	s.positionAfter(1, "kept")

	elsewhere := program(t, "format", "--data-dir", t.TempDir(), "--credentials", written(t, textOf(t, devcluster.CredentialsFile(s.Dir, s.Nodes[0].Name))))
	elsewhere.Env = append(os.Environ(), "TIDEWATER_AUTHORITY="+s.Dir)
	contains(t, "a format that knows the authority by its environment", finish(t, elsewhere, "").stdout, foundNext)
}

func TestFoundFailsBesideAFormatThatARestoreOutranks(t *testing.T) {
	found := func(s *site) { succeeds(s.t, "", "found", "--dir", s.Dir, "--timeout", testPatience.String()) }
	for name, before := range map[string]func(*site){
		"found has not seen the restore":             (*site).restoreBySelf,
		"found has seen it":                          func(s *site) { s.restoreBySelf(); found(s) },
		"neither found nor the last manifest has it": func(s *site) { s.restoreBySelf(); s.signUnusedFormat() },
		"the last manifest does not show it": func(s *site) {
			s.kill(3)
			s.restore(0, 1, 2)
			found(s)
			s.signUnusedFormat()
			equal(s.t, "the error of leaving only the charters to tell", os.RemoveAll(filepath.Join(s.Dir, "outranking.txt")), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			before(s)
			s.formatElsewhere()
			s.submit("doomed")
			fails(t, "format --authority", "", "found", "--dir", s.Dir)
			s.redo([]int{0, 1, 2}, "format", "--authority", s.Dir)
			found(s)
		})
	}
}

// signUnusedFormat leaves the authority as a "found" does whose signature comes just after a format has founded itself.
func (s *site) signUnusedFormat() {
	folder, err := admin.OpenFolder(s.Dir)
	equal(s.t, "the error of opening the authority", err, nil)
	var wanted record.Manifest
	for place, n := range s.Nodes[:3] {
		wanted.Cores[place] = record.Hint{Name: n.Name, Address: n.Address()}
	}
	_, err = folder.SignNext(wanted)
	equal(s.t, "the error of signing", err, nil)
}

func TestFoundPassesAfterAFormatWasSignedInVain(t *testing.T) {
	s := newSite(t)
	s.signUnusedFormat()
	s.submit("goes on")
	succeeds(t, "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
}

func TestFoundPassesAfterAnUnusedFormatWithTheAuthority(t *testing.T) {
	s := newSite(t)
	succeeds(t, "", "format", "--data-dir", t.TempDir(), "--authority", s.Dir, "--credentials", devcluster.CredentialsFile(s.Dir, s.Nodes[0].Name))
	s.submit("goes on")
	var failure error
	if out := finish(t, program(t, "found", "--dir", s.Dir, "--timeout", testPatience.String()), ""); out.status != 0 {
		failure = fmt.Errorf("found says %q", out.stderr)
	}
	knownbug.Always(t, "`found` can fail beside healthy cores", failure)
}

func TestFoundFailsBesideAFormatThatASignedOneOutranks(t *testing.T) {
	s := newSite(t)
	s.kill(3)
	s.redo([]int{0, 1, 2}, "format", "--authority", s.Dir)
	s.submit("signed")
	s.formatElsewhere()
	s.submit("doomed")
	fails(t, "outranks", "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
	s.signUnusedFormat()
	fails(t, "outranks", "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
}

// formatByFound starts over with a format that "found" signs. It leaves the receiver stopped.
func (s *site) formatByFound() {
	for i := range s.Nodes {
		s.kill(i)
	}
	for i, n := range s.Nodes[:3] {
		equal(s.t, "the error of emptying a folder", os.RemoveAll(n.DataDir), nil)
		succeeds(s.t, "", "format", "--data-dir", n.DataDir, "--credentials", devcluster.CredentialsFile(s.Dir, n.Name))
		equal(s.t, "the error of withholding the first manifest", store.WithholdFirstManifest(n.DataDir), nil)
		s.launch(s.t, i)
	}
	succeeds(s.t, "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
}

func TestFoundFailsBesideAFormatAfterOneThatItHasSigned(t *testing.T) {
	s := newSite(t)
	s.formatByFound()
	s.formatElsewhere()
	s.submit("doomed")
	fails(t, "outranks", "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
}

func TestFoundFailsBesideAFormatAfterOneThatTheLastReleaseHasSigned(t *testing.T) {
	s := newSite(t)
	s.formatByFound()
	equal(t, "the error of removing what v0.4.0 does not write", os.Remove(filepath.Join(s.Dir, "outranking.txt")), nil)
	s.formatElsewhere()
	s.submit("doomed")
	var failure error
	if out := finish(t, program(t, "found", "--dir", s.Dir, "--timeout", testPatience.String()), ""); !strings.Contains(out.stderr, "outranks") {
		failure = fmt.Errorf("found says %q", out.stdout+out.stderr)
	}
	knownbug.Always(t, "After a restore, a `format` away from the authority can lose what it acknowledges", failure)
}

func TestAFormatAfterARestoreIsNotFoundedUnsigned(t *testing.T) {
	s := newSite(t)
	s.restoreBySelf()
	s.formatElsewhere()
	var failure error
	if s.foundsItself() {
		failure = fmt.Errorf("the cores acknowledge index %s in a history that the restore outranks",
			strings.TrimSpace(succeeds(t, "", "submit", "--dir", s.Dir, "doomed")))
	}
	knownbug.Always(t, "After a restore, a `format` away from the authority can lose what it acknowledges", failure)
}

func TestFoundPassesAfterASignedRestoreWasGivenUp(t *testing.T) {
	s := newSite(t)
	for i := range 3 {
		s.kill(i)
	}
	s.restoreSigned(s.Nodes[0], s.backup, t.TempDir())
	for i := range 3 {
		s.launch(t, i)
	}
	s.submit("goes on")
	succeeds(t, "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
}
