package core_test

import (
	"slices"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

// restoreLastDisk restores some cores from what a disk holds, whatever it has lost, and starts the others empty.
func (c *cluster) restoreLastDisk(files faultfs.Snapshot, restored ...int) (report store.Report) {
	c.t.Helper()
	for i, disk := range c.disks {
		disk.Replace("/survivor", files)
		disk.Replace(dataDir, nil)
		if slices.Contains(restored, i) {
			id := store.Identity{Cluster: c.authority.Core(i).Cluster(), Core: record.Core(i), Cores: len(c.cores)}
			var err error
			report, err = restoretest.RestoreIf(disk, "/survivor", dataDir, id, func(store.Report) error { return nil })
			c.must(err)
			c.founding = true
		}
		c.start(i)
	}
	for i := range c.cores {
		c.awaitReady(i)
	}
	return report
}

func TestTheLastDiskBringsBackWhatWasJustAcknowledged(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		// With the third core down, a follower's vote is on disk before the decision, and the block waits for its next vote.
		leader := c.leader()
		follower, third := (leader+1)%3, (leader+2)%3
		c.stop(third)
		client := c.dial()
		for range 5 {
			c.submit(client, 3, 50)
		}
		survivor := c.disks[follower].Snapshot(dataDir)
		c.stop(0, 1, 2)
		if report := c.restoreLastDisk(survivor, 0, 1); report.Last.NextIndex() == report.End.NextIndex() {
			t.Fatal("every command was in a block, so this tests nothing")
		}
		c.submit(c.dial(), 1, 50)
		for i := range c.cores {
			c.check(i, 1)
		}
	})
}

func TestClusterGoesOnFromALastDiskThatHasLostABlockAndASnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.submitApart(client, 2)
		c.submit(client, 1, 77)
		c.check(0, 3) // It is in a block before the next.
		c.submitApart(client, 3)
		c.publish(client, 5, []byte("state"))
		c.awaitSnapshot(5)
		c.must(c.cores[0].Checkpoint(c.ctx))
		c.stop(0, 1, 2)
		c.spoilCommand(0, 3, false)
		c.deleteFiles(0, func(name string, _ []byte) bool { return strings.HasSuffix(name, ".snapshot") })

		if report := c.restoreLastDisk(c.disks[0].Snapshot(dataDir), 0, 1); report.BadSnapshot == nil {
			t.Fatal("it says nothing of the snapshot")
		}
		c.submit(c.dial(), 1, 50)
		for i := range c.cores {
			c.checkAroundThird(i)
		}
	})
}

func TestAStartKeepsTheOnlyGoodCopyOfABlockAfterAHole(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		for index := uint64(1); index <= 6; index++ {
			c.submit(client, 1, 77+int(index))
			c.check(2, index) // It is in a block before the next.
		}
		_, err := store.AwaitCurrent(c.ctx, c.disks[2], dataDir)
		c.must(err)
		c.stop(2)
		c.loseThird(client)
		c.spoilCommand(2, 2, false)

		c.start(2)
		c.awaitReady(2)
		for i := range 2 {
			c.await(i, "it has repaired the block", func(*v1.NodeStatus) bool { return c.hasStored(i, 3) })
		}
		for i := range c.cores {
			c.check(i, 1)
		}
	})
}
