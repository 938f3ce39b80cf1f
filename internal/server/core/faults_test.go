package core_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

func TestAStartWaitsOutReadsThatFail(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.submit(c.dial(), 10, 10)
		worn := &faultfs.Worn{FS: c.disks[0]}
		worn.FailReads(".log", syscall.EIO)
		time.AfterFunc(vfs.FaultPatience/2, func() { worn.FailReads("", nil) })
		c.restartOn(0, worn)
		c.awaitReady(0)
		c.check(0, 1)
	})
}

func TestACoreForgetsTheHolesOfReadsThatNoLongerFail(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.submit(c.dial(), 10, 10)
		c.awaitStored(0)
		worn := &faultfs.Worn{FS: c.disks[0]}
		c.restartOn(0, worn)
		c.awaitReady(0)
		worn.FailReads(".log", syscall.EIO)
		if c.read(0) == nil {
			t.Fatal("the read did not go to the disk")
		}
		c.awaitWarning(0, "damaged blocks")
		worn.FailReads("", nil)
		c.await(0, "it has no holes", func(s *v1.NodeStatus) bool {
			return !strings.Contains(fmt.Sprint(s.GetWarnings()), "damaged blocks")
		})
		c.check(0, 1)
	})
}

// failLastSegment returns the disk of a core that is down, on which every read of its last segment fails.
func (c *cluster) failLastSegment(i int) *faultfs.Worn {
	var last string
	for name := range c.disks[i].Snapshot(dataDir) {
		if strings.HasSuffix(name, ".log") {
			last = max(last, name)
		}
	}
	worn := &faultfs.Worn{FS: c.disks[i]}
	worn.FailReads(last, syscall.EIO)
	return worn
}

func TestACoreWhoseLastSegmentIsUnreadableRepairsItself(t *testing.T) {
	for name, stop := range map[string]func(*cluster){
		"beside cores that vote": func(c *cluster) { c.stop(0) },
		"after a blackout": func(c *cluster) {
			c.stop(0, 1, 2)
			for _, disk := range c.disks {
				disk.PowerCut()
			}
			c.start(1)
			c.start(2)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.submit(c.dial(), 10, 10)
			c.awaitStored(0)
			stop(c)
			c.must(c.startWorn(0, c.failLastSegment(0)))
			c.awaitReady(0)
			c.check(0, 1)
		})
	}
}

func (c *cluster) startWorn(i int, disk *faultfs.Worn) error {
	config := c.config(i)
	config.FS = disk
	started, err := core.Start(c.ctx, config)
	if err == nil {
		c.cores[i] = started
	}
	return err
}

func TestMostCoresWaitForTheirStorageHoweverLongItIsAway(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.submit(c.dial(), 10, 10)
		c.stop(0, 1)
		started := make(chan error)
		for i := range 2 {
			worn := c.failLastSegment(i)
			time.AfterFunc(3*vfs.FaultPatience, func() { worn.FailReads("", nil) })
			go func() { started <- c.startWorn(i, worn) }()
		}
		c.must(errors.Join(<-started, <-started))
		for i := range c.cores {
			c.awaitReady(i)
			c.check(i, 1)
		}
	})
}

func TestNoRemovalTakesTheLastCopyOfBlocksThatCannotBeRead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := grown{cluster: newCluster(t, 1)}
		g.submitApart(g.dial(), 3)
		g.awaitStored(0)
		g.must(g.cores[0].Checkpoint(g.ctx))
		worn, first := &faultfs.Worn{FS: g.disks[0]}, g.segments(0)[1]
		g.restartOn(0, worn)
		g.submit(g.dial(), 1, 10)
		worn.FailReads(first, syscall.EIO)
		g.seat(1)
		g.cores = append(g.cores, g.startAdded(1))
		g.awaitReady(1)
		time.Sleep(vfs.FaultPatience)
		if err := g.cores[0].MayRemove(0); err == nil || !strings.Contains(err.Error(), "last copy") {
			t.Fatalf("the removal got %v", err)
		}
		worn.FailReads("", nil)
		g.await(0, "it may be removed", func(*v1.NodeStatus) bool { return g.cores[0].MayRemove(0) == nil })
		g.check(1, 1)
	})
}

// heldReads is a disk that gives no byte while its gate is shut.
type heldReads struct {
	vfs.FS
	gate *virtual.Gate
}

func (d heldReads) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	return heldReadsFile{file, d.gate}, err
}

type heldReadsFile struct {
	vfs.File
	gate *virtual.Gate
}

func (f heldReadsFile) ReadAt(b []byte, offset int64) (int, error) {
	f.gate.Pass()
	return f.File.ReadAt(b, offset)
}

// Goroutines queue for a mutex behind the read, which would stop virtual time.
func TestACoreWhoseReadsHangGivesItsStatusAfterATrim(t *testing.T) {
	c, reads := newCluster(t, 3), &virtual.Gate{}
	c.restartOn(2, heldReads{c.disks[2], reads})
	c.submitApart(c.dial(), 5)
	c.awaitStored(2)
	reads.Shut()
	defer reads.Open()
	defer context.AfterFunc(c.ctx, reads.Open)()
	c.must(c.cores[0].Decide(c.ctx, metadata.Trim{Before: 3}))
	c.submit(c.dial(), 1, 1)
	c.await(2, "it has heard of the trim", func(s *v1.NodeStatus) bool { return s.GetLastIndex() == 6 })
	c.cores[2].Status()
	c.must(c.ctx.Err())
}
