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
	fails(t, "cannot be asked", "", backup(0, "--credentials", filepath.Join(d.dir, "missing.pem"), configured[2], configured[3])...)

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
	s.restoreAll()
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

func TestNothingIsSignedUnaskedWhileAnAddedCoreIsNotAccountedFor(t *testing.T) {
	s := newSite(t)
	added := s.receiver.Address()
	s.kill(3)
	succeeds(t, "", "cores", "add", "--dir", s.Dir, "core-4", added)
	s.restore(0, 1, 2)
	fails(t, "core-4", "", "found", "--dir", s.Dir, "--timeout", "10s")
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
