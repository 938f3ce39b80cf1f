package core_test

import (
	"maps"
	"sync"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

// interruptedCopy calls do once, when a backup is about to write its first object.
type interruptedCopy struct {
	vfs.FS
	once sync.Once
	do   func()
}

func (f *interruptedCopy) Create(name string) (vfs.File, error) {
	f.once.Do(f.do)
	return f.FS.Create(name)
}

func TestABackupKeepsWhatIsTrimmedWhileItIsCopied(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const runs = 4
		c := newCluster(t, 1)
		for run := range runs {
			if run > 0 {
				c.stop(0)
				c.start(0)
				c.awaitReady(0)
			}
			c.submitApart(c.dial(), 2)
			c.must(c.cores[0].Checkpoint(c.ctx))
		}
		disk := &interruptedCopy{FS: c.disks[0], do: func() {
			c.must(c.trim(2*runs+1, true))
			c.await(0, "it has trimmed", func(*v1.NodeStatus) bool { return !c.hasStored(0, 1) })
		}}
		report, err := restoretest.Backup(disk, dataDir, "/backup")
		c.must(err)
		c.stop(0)
		c.disks[0].Replace(dataDir, nil)
		_, err = restoretest.Restore(c.disks[0], "/backup", dataDir, report.Identity)
		c.must(err)
		c.founding = true
		c.start(0)
		c.awaitReady(0)
		c.check(0, 1)
	})
}

func TestABackupNamesNoCommandThatItsRestoreTrims(t *testing.T) {
	virtual.Test(t, testABackupNamesNoCommandThatItsRestoreTrims)
}

func testABackupNamesNoCommandThatItsRestoreTrims(t *testing.T) {
	c := newCluster(t, 1)
	c.submitApart(c.dial(), 4)
	files := c.disks[0].Snapshot(dataDir)
	meta := files["meta"]
	c.must(c.trim(3, true))
	_, err := store.AwaitCurrent(c.ctx, c.disks[0], dataDir)
	c.must(err)
	c.stop(0)
	// The core has stored the decision, and has stopped before it made the trim.
	maps.Copy(files, c.disks[0].Snapshot(dataDir))
	files["meta"] = meta
	c.disks[0].Replace(dataDir, files)

	made, err := restoretest.Backup(c.disks[0], dataDir, "/backup")
	c.must(err)
	verified, err := restoretest.Verify(c.disks[0], "/backup")
	c.must(err)
	if made.Oldest.FirstIndex != 3 || verified.Oldest.FirstIndex != 3 {
		t.Errorf("backup says that it begins at %d, and verify at %d", made.Oldest.FirstIndex, verified.Oldest.FirstIndex)
	}
	c.restore(c.disks[0].Snapshot("/backup"), 0)
	c.await(0, "it has made the trim", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 3 })
	c.check(0, 3)
}
