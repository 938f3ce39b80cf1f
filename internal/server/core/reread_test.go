package core_test

import (
	"syscall"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// damageUnread has the first cores of three damaged in a command and a snapshot.
func damageUnread(t *testing.T, cores int) (_ *cluster, state []byte) {
	c := newCluster(t, 3)
	client, state := c.dial(), randomState(2*stream.ChunkBytes)
	c.submitApart(client, 2)
	c.submit(client, 1, 77)
	c.check(0, 3) // It is in a block before the next.
	c.submitApart(client, 2)
	c.publishToAll(client, 4, state)
	c.awaitSnapshot(4)
	for i := range c.cores {
		_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
		c.must(err)
	}
	c.restartAll() // so that no memory has the command
	for i := range cores {
		c.spoilCommand(i, 3, false)
		c.spoilSnapshot(i, 4, 1)
	}
	return c, state
}

// removeLast returns once the third core has left the list, and is stopped.
func (c *cluster) removeLast() {
	c.beginToRemoveLast()
	c.awaitRemovalOfLast()
	c.stop(2)
}

func (c *cluster) beginToRemoveLast() {
	list := c.cores[0].Seats()
	list.Generation++
	list.Seats[2].Leaving = true
	c.must(c.cores[0].Decide(c.ctx, metadata.Reseat{Cores: list}))
}

func (c *cluster) awaitRemovalOfLast() {
	c.await(0, "the core has left", func(*v1.NodeStatus) bool { return c.cores[0].Seats().Seats[2].Role == "" })
}

func TestDamageThatNobodyHasReadIsMendedBeforeTheLastGoodCopyLeaves(t *testing.T) {
	virtual.Test(t, testDamageThatNobodyHasReadIsMendedBeforeTheLastGoodCopyLeaves)
}

func testDamageThatNobodyHasReadIsMendedBeforeTheLastGoodCopyLeaves(t *testing.T) {
	c, state := damageUnread(t, 2)
	c.removeLast()
	c.check(0, 1)
	c.wantSnapshot(c.addresses[0], 4, state)
}

func TestARemovalWaitsForSnapshotsThatCouldNotBeReread(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, state := damageUnread(t, 0)
		worn := []*faultfs.Worn{{FS: c.disks[0]}, {FS: c.disks[1]}}
		for i, disk := range worn {
			c.restartOn(i, disk)
			c.awaitReady(i)
		}
		for i, disk := range worn {
			disk.FailReads(".snapshot", syscall.ESTALE)
			time.AfterFunc(3*vfs.FaultPatience, func() { disk.FailReads("", nil) })
			c.spoilSnapshot(i, 4, 1)
		}
		c.removeLast()
		for _, disk := range worn {
			disk.FailReads("", nil)
		}
		c.wantSnapshot(c.addresses[0], 4, state)
	})
}

func TestUnreadDamageOnEveryCoreHoldsUpNoRemoval(t *testing.T) {
	virtual.Test(t, testUnreadDamageOnEveryCoreHoldsUpNoRemoval)
}

func testUnreadDamageOnEveryCoreHoldsUpNoRemoval(t *testing.T) {
	c, _ := damageUnread(t, 3)
	c.removeLast()
	c.check(0, 4)
}

func TestTheLastGoodCopyOfASnapshotStaysThroughReadsThatFail(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, state := damageUnread(t, 0)
		worn := &faultfs.Worn{FS: c.disks[2]}
		c.restartOn(2, worn)
		c.awaitReady(2)
		worn.FailReads(".snapshot", syscall.EIO)
		time.AfterFunc(3*vfs.FaultPatience, func() { worn.FailReads("", nil) })
		c.spoilSnapshot(0, 4, 1)
		c.spoilSnapshot(1, 4, 1)
		c.removeLast()
		c.wantSnapshot(c.addresses[0], 4, state)
	})
}

func TestASnapshotThatNoCoreCanEverReadHoldsUpARemovalOnlyWhileItsCoreRuns(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, _ := damageUnread(t, 0)
		worn := &faultfs.Worn{FS: c.disks[2]}
		c.restartOn(2, worn)
		c.awaitReady(2)
		worn.FailReads(".snapshot", syscall.EIO)
		c.spoilSnapshot(0, 4, 1)
		c.spoilSnapshot(1, 4, 1)
		c.beginToRemoveLast()
		c.awaitWarning(0, "fails to read its copy")
		c.stop(2)
		c.awaitRemovalOfLast()
		c.check(0, 1)
	})
}
