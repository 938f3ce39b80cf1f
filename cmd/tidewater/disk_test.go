package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestOfflineCommands(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	ours, theirs := identitytest.New(t, 3), identitytest.New(t, 3)
	name := ours.Core(0).Self().Name
	core, stranger := ours.File(identity.Core, name), theirs.File(identity.Core, name)
	data, backup, restored := t.TempDir(), t.TempDir(), t.TempDir()
	expect := func(want error, args ...string) {
		t.Helper()
		command, err := newParser(t.Context(), &commandLine{}).Parse(args)
		if err == nil {
			err = command.Run()
		}
		if !errors.Is(err, want) {
			t.Fatalf("%v: got %v, want %v", args, err, want)
		}
	}
	expect(store.ErrNoLog, "verify", "--data-dir", data)
	expect(nil, "format", "--data-dir", data, "--credentials", core)
	expect(store.ErrNotEmpty, "format", "--data-dir", data, "--credentials", core)
	log, _, err := store.Open(store.Config{Dir: data, MarkDir: filepath.Join(t.TempDir(), "marks"), Identity: store.Identity{Cluster: ours.Core(0).Cluster(), Cores: 3}})
	equal(t, "the error of opening", err, nil)
	equal(t, "that of founding", errors.Join(log.SetBootstrap(record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: 70}}), log.NoteReach(), log.Close()), nil)
	expect(nil, "backup", "--data-dir", data, "--to", backup)
	expect(store.ErrIdentity, "restore", "--from", backup, "--data-dir", restored, "--credentials", stranger)
	expect(nil, "restore", "--from", backup, "--data-dir", restored, "--credentials", core, "--epoch", "2")
	expect(nil, "verify", "--data-dir", restored)
	expect(errOtherEpoch, "restore", "--from", data, "--data-dir", t.TempDir(), "--credentials", core, "--of-epoch", "69")

	if err := os.Truncate(filepath.Join(backup, store.BackupNote), 30); err != nil {
		t.Fatal(err)
	}
	expect(store.ErrDamaged, "verify", "--data-dir", backup)
	expect(store.ErrDamaged, "restore", "--from", backup, "--data-dir", t.TempDir(), "--credentials", core)
}

func TestBackupHoldsWhatWasAcknowledgedBeforeIt(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d, backup := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0"), t.TempDir()
	ctx := testContext(t)
	client := must(tidewater.Dial(ctx, devcluster.CredentialsFile(d.dir, devcluster.Client), d.nodes.Addresses(identity.Core)))(t)
	defer client.Close()
	index := must(client.Submit(ctx, []byte("last")))(t)
	command := backupCommand{dataFlag: dataFlag{d.nodes[1].DataDir}, To: backup}
	equal(t, "the backup's error", command.Run(ctx), nil)
	equal(t, "the index after the backup's last", must(restore.VerifyBackup(ctx, archive.Folder(backup), nil))(t).Last.NextIndex(), index+1)
}

func TestBackupSaysHowOldItsEndIs(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := copyOfRelease(t, "format-2")
	data := filepath.Join(dir, "data")
	fails(t, "nothing proves where", "", "backup", "--data-dir", data, "--to", t.TempDir())
	report := succeeds(t, "", "backup", "--data-dir", data, "--to", t.TempDir(), "--yes")
	contains(t, "the report", report, "ends      at 2027-01-06T14:58:08Z, ")
	contains(t, "the report", report, "the core is stopped")

	_, _, stop := serveReleased(t, dir, data)
	defer stop()
	if report := succeeds(t, "", "backup", "--data-dir", data, "--to", t.TempDir()); strings.Contains(report, "stopped") {
		t.Errorf("the backup of a running core printed:\n%s", report)
	}
}
