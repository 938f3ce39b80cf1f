package core_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/vfs"
	"tidewater.example/tidewater/internal/virtual"
)

// interruptedCopy calls do once, when a backup is about to write its segment with the place left, from 0.
type interruptedCopy struct {
	vfs.FS
	left int
	do   func()
}

func (f *interruptedCopy) Create(name string) (vfs.File, error) {
	if strings.HasSuffix(name, ".log.tmp") {
		if f.left--; f.left == -1 {
			f.do()
		}
	}
	return f.FS.Create(name)
}

func TestABackupKeepsWhatIsTrimmedWhileItIsCopiedOrFails(t *testing.T) {
	t.Parallel()
	const runs = 4
	for _, copied := range []int{0, runs} { // Format made a segment too.
		virtual.Run(t, fmt.Sprint(copied), func(t *testing.T) {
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
			disk := &interruptedCopy{FS: c.disks[0], left: copied, do: func() {
				c.must(c.trim(2*runs+1, true))
				c.await(0, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 2*runs+1 })
			}}
			report, err := store.Backup(disk, dataDir, "/backup")
			if disk.left >= 0 {
				t.Fatal("no trim was made")
			}
			if copied == 0 {
				if !errors.Is(err, store.ErrOvertaken) {
					t.Fatalf("the backup begins at %d: %v", report.Oldest.FirstIndex, err)
				}
				return
			}
			c.must(err)
			c.stop(0)
			c.disks[0].Replace(dataDir, nil)
			_, err = store.Restore(c.disks[0], "/backup", dataDir, report.Identity)
			c.must(err)
			c.sign(0)
			c.start(0)
			c.awaitReady(0)
			c.check(0, 1)
		})
	}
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

	made, err := store.Backup(c.disks[0], dataDir, "/backup")
	c.must(err)
	verified, err := store.Verify(c.disks[0], "/backup")
	c.must(err)
	if made.Oldest.FirstIndex != 3 || verified.Oldest.FirstIndex != 3 {
		t.Errorf("backup says that it begins at %d, and verify at %d", made.Oldest.FirstIndex, verified.Oldest.FirstIndex)
	}
	c.restore(c.disks[0].Snapshot("/backup"), 0)
	c.await(0, "it has made the trim", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 3 })
	c.check(0, 3)
}
