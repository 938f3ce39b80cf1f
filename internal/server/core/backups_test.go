package core_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestCoreWhoseDiskHangsDoesNotProveItsLogCurrent(t *testing.T) {
	t.Parallel() // In real time, since the disk may hang under the store's mutex.
	c := newCluster(t, 3)
	var hung virtual.Gate
	c.must(c.cores[2].Close())
	config := c.config(2)
	config.FS = hookedDisk{c.disks[2], hung.Pass}
	var err error
	c.cores[2], err = core.Start(c.ctx, config)
	c.must(err)
	c.awaitReady(2)

	client := c.dial()
	hung.Shut()
	defer hung.Open()
	c.submit(client, 10, 1)
	brief, cancel := context.WithTimeout(c.ctx, stream.DeliveryDeadline)
	defer cancel()
	if block, err := store.AwaitCurrent(brief, c.disks[2], dataDir); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("while the disk hangs, the log is said to be current at block %d: %v", block, err)
	}
	hung.Open()
	block, err := store.AwaitCurrent(c.ctx, c.disks[2], dataDir)
	c.must(err)
	if report, err := restoretest.Backup(c.disks[2], dataDir, "/backup"); err != nil || report.Last.Number < block || report.Last.NextIndex() != 11 {
		t.Fatalf("the log is current at block %d, and the backup ends at %+v: %v", block, report.Last, err)
	}
}

func TestBackupNeedsItsSnapshotAndTheCommandsAfterIt(t *testing.T) {
	virtual.Test(t, testBackupNeedsItsSnapshotAndTheCommandsAfterIt)
}

func testBackupNeedsItsSnapshotAndTheCommandsAfterIt(t *testing.T) {
	c := newCluster(t, 1)
	client, disk := c.dial(), c.disks[0]
	c.submitApart(client, 6)
	c.publish(client, 2, []byte("state"))
	_, err := store.AwaitCurrent(c.ctx, disk, dataDir)
	c.must(err)
	c.must(c.cores[0].Close())
	_, err = restoretest.Backup(disk, dataDir, "/backup")
	c.must(err)
	for name := range disk.Snapshot("/backup") {
		if strings.Contains(name, "+snapshots+") {
			c.must(disk.Remove("/backup/" + name))
		}
	}
	report, err := restoretest.Verify(disk, "/backup")
	if !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("without its snapshot, verify says %v", err)
	}

	log, _, err := store.Open(store.Config{FS: disk, Dir: dataDir, MarkDir: markDir, Identity: report.Identity})
	c.must(err)
	c.must(errors.Join(log.Trim(5), log.Close()))
	if _, err := restoretest.Backup(disk, dataDir, "/gap"); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("with a gap after its snapshot, the backup ends with %v", err)
	}

	c.start(0)
	c.awaitReady(0)
	c.must(c.trim(5, true))
	report, err = restoretest.Backup(disk, dataDir, "/meant")
	if err != nil || len(report.Stranded) != 1 {
		t.Fatalf("after a trim past the snapshot, the backup has %+v: %v", report, err)
	}
}
