package core_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestASecondRestoreOfOneBackupIsCounted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()
		for range 2 {
			c.stop(0)
			c.restore(backup, 0)
			c.awaitReady(0)
		}
		c.submit(c.dial(), 1, 10)
		command, err := c.first(c.subscriber(c.addresses...).Reader, tidewater.From(2))
		if c.must(err); command.Restores != 2 {
			t.Errorf("after two restores the count is %d", command.Restores)
		}
	})
}

func TestClientIDsRiseAcrossARestoreOfAnOlderBackup(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		var last uint64
		register := func() {
			id := c.register()
			if id <= last {
				t.Errorf("the id %d follows %d, which may now be handed out again", id, last)
			}
			last = id
		}
		register()
		oldest := c.backUp()
		for range 2 {
			backup := c.backUp()
			c.stop(0)
			c.restore(backup, 0)
			register()
		}
		c.stop(0)
		maps.DeleteFunc(c.committed, func(index uint64, _ string) bool { return index > 1 })
		c.restore(oldest, 0)
		register()
	})
}

func TestClientIDsRiseAcrossAFormatAfterARestore(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.register()
		backup := c.backUp()
		c.stop(0)
		c.restore(backup, 0)
		last := c.register()
		c.stop(0)
		c.disks[0].Replace(dataDir, nil)
		clear(c.committed)
		c.must(store.Format(c.disks[0], dataDir, store.Identity{Cluster: c.authority.Cluster(), Cores: 1}))
		c.sign(0)
		c.start(0)
		if id := c.register(); id <= last {
			failure = fmt.Errorf("the id %d follows %d, which may now be handed out again", id, last)
		}
	})
	knownbug.Always(t, "A restored history's client ids can be handed out again", failure)
}

// register returns the id of a new client, a second after its one command.
func (c *cluster) register() uint64 {
	c.awaitReady(0)
	client := c.dial()
	defer client.Close()
	c.submit(client, 1, 10)
	time.Sleep(time.Second)
	return client.ID()
}

func TestClientIDsRiseAcrossARollbackToBeforeARestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.register()
		backup, folder := c.backUp(), c.disks[0].Snapshot(dataDir)
		c.stop(0)
		c.restore(backup, 0)
		last := c.register()
		c.blackout(folder)
		maps.DeleteFunc(c.committed, func(index uint64, _ string) bool { return index > 1 })
		var failure error
		if id := c.register(); id <= last {
			failure = fmt.Errorf("the id %d follows %d, which may now be handed out again", id, last)
		}
		knownbug.Always(t, "A restored history's client ids can be handed out again", failure)
	})
}
