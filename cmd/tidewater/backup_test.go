package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestBackupThatLacksAcknowledgedCommandsFails(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0")
	backup := func(core int, more ...string) []string {
		return append([]string{"backup", "--data-dir", d.nodes[core].DataDir, "--to", t.TempDir()}, more...)
	}
	succeeds(t, "", "submit", "--dir", d.dir, "first")
	contains(t, "the report", succeeds(t, "", backup(0)...), "holds     all that was acknowledged")

	kill(d.nodes[0].PID)
	succeeds(t, "", "submit", "--dir", d.dir, "second")
	configured := []string{"--credentials", devcluster.CredentialsFile(d.dir, d.nodes[0].Name), "--cores", strings.Join(d.nodes.Addresses(identity.Core), ",")}
	fails(t, "is stopped while", "", backup(0, configured...)...)

	kill(d.nodes[1].PID)
	fails(t, "has not proved", "", backup(2)...)
	kill(d.nodes[2].PID)
	contains(t, "the report", succeeds(t, "", backup(0, configured...)...), "it may lack commands")
}

func TestVerifySaysWhatItCannotCheckInAnOldBackup(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	old, renewed := filepath.Join(copyOfRelease(t, "format-2"), "backup"), t.TempDir()
	contains(t, "the report", succeeds(t, "", "verify", "--data-dir", old), "does not record its end")

	succeeds(t, "", "backup", "--data-dir", old, "--to", renewed)
	succeeds(t, "", "verify", "--data-dir", renewed)
	snapshots := must(filepath.Glob(filepath.Join(renewed, "*", "snapshots")))(t)
	equal(t, "the error of removing", os.RemoveAll(snapshots[0]), nil)
	fails(t, "lacks the snapshot at index 8", "", "verify", "--data-dir", renewed)
}

func TestBackupOfACoreThatMissedARestoreFails(t *testing.T) {
	s := newSite(t)
	s.submit("undone", "undone")
	s.kill(0)
	old := t.TempDir()
	equal(t, "the error of copying a disk", os.CopyFS(old, os.DirFS(s.Nodes[0].DataDir)), nil)
	s.restore(0, 1, 2)
	s.submit("new")
	s.positionAfter(3, "new")
	fails(t, "is stopped while", "", "backup", "--data-dir", old, "--to", t.TempDir(),
		"--credentials", s.credentials(), "--cores", strings.Join(s.Nodes.Addresses(identity.Core), ","))
}

func TestExportOfAnUnfinishedBackupFails(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	backup := t.TempDir()
	succeeds(t, "", "backup", "--data-dir", filepath.Join(copyOfRelease(t, "format-2"), "backup"), "--to", backup)
	succeeds(t, "", "export", "--data-dir", backup)
	equal(t, "the error of removing", os.Remove(filepath.Join(backup, store.BackupNote)), nil)
	fails(t, "it was not finished", "", "export", "--data-dir", backup, "--key", "no command has this")
}

func TestRestoreAsksAboutAnArchiveThatLacksItsEnd(t *testing.T) {
	s, archived := newSite(t), t.TempDir()
	succeeds(t, "", "archive", "--dir", s.Dir, "--to", archived)
	equal(t, "the error of removing", os.Remove(must(filepath.Glob(filepath.Join(archived, "*", "end")))(t)[0]), nil)
	fails(t, "the end of the log is damaged", "", "restore", "--from", archived, "--data-dir", t.TempDir(),
		"--credentials", devcluster.CredentialsFile(s.Dir, s.Nodes[0].Name))
}

func TestRestoreSignsNothingUnaskedWhileMostCoresAreSilentOrServe(t *testing.T) {
	s := newSite(t)
	signsNothing := func() {
		out := succeeds(t, "", "restore", "--from", s.backup, "--data-dir", t.TempDir(), "--authority", s.Dir, "--yes",
			"--credentials", devcluster.CredentialsFile(s.Dir, s.Nodes[0].Name))
		if strings.Contains(out, "signed    by the authority") || !strings.Contains(out, foundNext) {
			t.Errorf("most cores may go on, and restore says %s", out)
		}
	}
	signsNothing()
	s.kill(0)
	for _, i := range []int{1, 2} {
		s.pause(t, i)
		defer s.kill(i)
	}
	signsNothing()
}

func TestNothingIsSignedUnaskedUnlessEveryCoreIsKnownToBeStopped(t *testing.T) {
	s := newSite(t)
	cores := s.Nodes.Addresses(identity.Core)
	authority, config := t.TempDir(), filepath.Join(t.TempDir(), "tidewater.yaml") // Unlike that of "dev", it lists no nodes.
	secrets := must(os.ReadFile(filepath.Join(s.Dir, "authority.pem")))(t)
	equal(t, "the error of writing", os.WriteFile(filepath.Join(authority, "authority.pem"), secrets, 0o600), nil)
	elsewhere := []string{vacantAddress(t), vacantAddress(t), vacantAddress(t)}
	equal(t, "the error of writing", os.WriteFile(config, []byte("cores: "+strings.Join(elsewhere, ",")), 0o600), nil)
	expect := func(signs bool, args ...string) {
		t.Helper()
		out := succeeds(t, "", append(args,
			"--data-dir", t.TempDir(), "--authority", authority, "--credentials", devcluster.CredentialsFile(s.Dir, s.Nodes[0].Name))...)
		if strings.Contains(out, "signed    by the authority") != signs || strings.Contains(out, foundNext) == signs {
			t.Errorf("%v says %s", args, out)
		}
	}
	archived := t.TempDir()
	succeeds(t, "", "archive", "--dir", s.Dir, "--to", archived)
	expect(false, "restore", "--from", s.backup)
	expect(false, "restore", "--from", s.backup, "--cores", strings.Join(elsewhere, ","))
	expect(false, "restore", "--from", archived)
	expect(false, "restore", "--from", archived, "--config", config)
	s.kill(0)
	s.kill(1)
	expect(false, "restore", "--from", archived, "--cores", strings.Join(cores[:2], ","))
	expect(false, "restore", "--from", s.Nodes[0].DataDir) // Two cores may have been removed since.
	s.kill(2)
	expect(true, "restore", "--from", s.backup)
	expect(true, "restore", "--from", s.Nodes[0].DataDir)
	expect(true, "restore", "--from", archived, "--cores", strings.Join(cores, ","))
	expect(true, "format")

	for i, n := range s.Nodes[:3] {
		own := filepath.Join(t.TempDir(), "core.pem")
		equal(t, "the error of copying", os.WriteFile(own, must(os.ReadFile(devcluster.CredentialsFile(s.Dir, n.Name)))(t), 0o600), nil)
		equal(t, "the error of emptying a folder", os.RemoveAll(n.DataDir), nil)
		succeeds(t, "", "restore", "--from", s.backup, "--data-dir", n.DataDir, "--credentials", own)
		s.launch(t, i)
	}
	succeeds(t, "", "found", "--authority", authority, "--credentials", devcluster.CredentialsFile(s.Dir, devcluster.Operator),
		"--cores", strings.Join(cores, ","), "--timeout", testPatience.String())
	expect(false, "restore", "--from", archived, "--cores", strings.Join(elsewhere, ",")) // Only the authority knows where they run.
}

func TestNothingIsSignedUnaskedWhileAnAddedCoreIsNotAccountedFor(t *testing.T) {
	s := newSite(t)
	added := s.receiver.Address()
	s.kill(3)
	succeeds(t, "", "cores", "add", "--dir", s.Dir, "core-4", added)
	s.restore(0, 1, 2)
	fails(t, "core-4", "", "found", "--dir", s.Dir, "--timeout", "10s")
	for i := range 3 {
		s.kill(i)
	}
	contains(t, "a restore that finds every core stopped", succeeds(t, "", "restore", "--from", s.backup, "--data-dir", t.TempDir(),
		"--cores", added, "--credentials", devcluster.CredentialsFile(s.Dir, s.Nodes[0].Name)), "signed    by the authority")
}

func TestBackupOfARemovedCoreFails(t *testing.T) {
	s := newSite(t)
	removed := s.Nodes[2]
	succeeds(t, "", "cores", "remove", "--dir", s.Dir, removed.Name)
	s.kill(2)
	s.submit("later")
	fails(t, "back up a core that is ready", "", "backup", "--data-dir", removed.DataDir, "--to", t.TempDir(),
		"--credentials", devcluster.CredentialsFile(s.Dir, removed.Name), "--cores", strings.Join(s.Nodes.Addresses(identity.Core), ","))
}
