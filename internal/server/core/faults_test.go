package core_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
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
