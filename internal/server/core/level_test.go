package core_test

import (
	"testing"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

// shedWithoutThird stops the third core, and leaves the others with a base that comes after the commands 4 to 60.
func (c *cluster) shedWithoutThird() *tidewater.Client {
	c.stop(2)
	client := c.dial()
	for index := uint64(1); index <= 60; index++ { // Each is read, and so in a block, before the next.
		c.submit(client, 1, 77+int(index))
		c.check(0, index)
	}
	for i := range 2 {
		_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
		c.must(err)
	}
	c.stop(0, 1)
	c.start(0)
	c.start(1)
	for i := range 2 {
		c.awaitReady(i)
		c.spoilCommand(i, 3, false)
	}
	_ = c.trim(4, true) // The core that is down cannot answer.
	for i := range 2 {  // Its base is then a checkpoint after the commands that are left.
		c.await(i, "it has shed the damage", func(s *v1.NodeStatus) bool {
			c.disks[i].Replace("/backup", nil)
			report, err := restoretest.Backup(c.disks[i], dataDir, "/backup")
			return err == nil && report.Oldest.FirstIndex == 4
		})
	}
	return client
}

func TestRemovalsWaitForTheBlocksBeforeAReturnedCoresCheckpoint(t *testing.T) {
	virtual.Test(t, testRemovalsWaitForTheBlocksBeforeAReturnedCoresCheckpoint)
}

func testRemovalsWaitForTheBlocksBeforeAReturnedCoresCheckpoint(t *testing.T) {
	c := newCluster(t, 3)
	c.shedWithoutThird()
	c.start(2)
	c.awaitReady(2)
	for i := range 2 {
		list := c.cores[2].Seats()
		list.Generation++
		list.Seats[i].Leaving = true
		c.must(c.cores[2].Decide(c.ctx, metadata.Reseat{Cores: list}))
		c.await(2, "a core is removed", func(*v1.NodeStatus) bool { return c.cores[2].Seats().Seats[i].Role == "" })
		c.stop(i)
	}
	_, err := restoretest.Backup(c.disks[2], dataDir, "/backup")
	c.must(err)
	c.check(2, 4)
}
