package core_test

import (
	"maps"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestRestoresRisesAtEachRestoreOfOneBackup(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()
		var restores, client uint64
		for range 3 {
			c.stop(0)
			maps.DeleteFunc(c.committed, func(index uint64, _ string) bool { return index > 1 })
			c.draftFrom(backup, 0)
			c.start(0)
			c.found(c.addresses...) // Its folder recalls no restore.
			id := c.register()
			command, err := c.first(c.subscriber(c.addresses...).Reader, tidewater.From(2))
			c.must(err)
			if command.Restores <= restores || id <= client {
				t.Errorf("Restores goes from %d to %d, and the ids from %d to %d", restores, command.Restores, client, id)
			}
			restores, client = command.Restores, id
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
		c.start(0)
		c.found(c.addresses...) // Its folder recalls no restore.
		if id := c.register(); id <= last {
			t.Errorf("the id %d follows %d, which may now be handed out again", id, last)
		}
	})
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
		if id := c.register(); id <= last {
			t.Errorf("the id %d follows %d, which may now be handed out again", id, last)
		}
	})
}
