package core_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/vfs"
	"tidewater.example/tidewater/internal/storage/vfs/faultfs"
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

func TestACoreWhoseLastSegmentIsUnreadableRepairsItself(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.submit(c.dial(), 10, 10)
		c.awaitStored(0)
		c.stop(0)
		var last string
		for name := range c.disks[0].Snapshot(dataDir) {
			if strings.HasSuffix(name, ".log") {
				last = max(last, name)
			}
		}
		worn, config := &faultfs.Worn{FS: c.disks[0]}, c.config(0)
		worn.FailReads(last, syscall.EIO)
		config.FS = worn
		started, err := core.Start(c.ctx, config)
		if errors.Is(err, syscall.EIO) {
			failure = err
			return
		}
		c.must(err)
		c.cores[0] = started
		c.awaitReady(0)
		c.check(0, 1)
	})
	knownbug.Always(t, "A core whose last segment is unreadable does not repair itself", failure)
}
