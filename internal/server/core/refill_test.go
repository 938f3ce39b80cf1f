package core_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestARefillGoesOnWhenARetentionTakesTheBlocksBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]bool{"running": false, "stopped meanwhile": true} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			client := c.shedWithoutThird()
			c.submit(client, 1, 200)
			var slow atomic.Bool
			slow.Store(true)
			c.disks[2].Replace(dataDir, nil)
			c.disks[2].SetHook(func(_ faultfs.Op, name string) error {
				if slow.Load() && strings.Contains(name, ".fill") {
					return syscall.ENOSPC
				}
				return nil
			})
			c.startRetaining(2, store.Retention{Age: time.Second}, false)
			c.await(2, "it has the blocks after the checkpoint", func(*v1.NodeStatus) bool { return c.hasStored(2, 61) })
			if stopped {
				time.Sleep(stream.DeliveryDeadline) // The leader puts its retention on record.
				c.stop(2)
			}
			for min(c.cores[0].Status().GetOldestIndex(), c.cores[1].Status().GetOldestIndex()) <= 64 {
				for i := range 2 { // Each start begins a segment.
					c.retainOn(i, store.Retention{Age: time.Second})
					c.awaitReady(i)
				}
				c.submit(client, 1, 1)
				time.Sleep(stream.DeliveryDeadline / 2) // The leader trims.
			}
			if slow.Store(false); stopped {
				c.start(2)
			}
			c.awaitReady(2)
			c.await(2, "it lacks nothing", func(s *v1.NodeStatus) bool {
				return s.GetOldestIndex() > 4 && !strings.Contains(strings.Join(s.GetWarnings(), ""), "damaged")
			})
			c.submit(client, 1, 1)
			c.check(2, c.cores[2].Status().GetOldestIndex())
		})
	}
}

func TestARefillVotesThoughNoCoreHasABlockBeforeItsCheckpoint(t *testing.T) {
	virtual.Test(t, testARefillVotesThoughNoCoreHasABlockBeforeItsCheckpoint)
}

func testARefillVotesThoughNoCoreHasABlockBeforeItsCheckpoint(t *testing.T) {
	c := newCluster(t, 3)
	c.shedWithoutThird()
	for i := range 2 {
		c.spoilCommand(i, 30, false)
	}
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.awaitReady(2)
	for _, index := range []uint64{4, 29, 31, 60} {
		if !c.hasStored(2, index) {
			t.Errorf("it votes without command %d", index)
		}
	}
}

// findableBytes is so much noise that no hash or signature on a disk has it by chance.
const findableBytes = 8

// findable returns a command to look for on a disk.
func (c *cluster) findable(index uint64) []byte {
	c.t.Helper()
	if len(c.committed[index]) < findableBytes {
		c.t.Fatalf("command %d is too short to look for", index)
	}
	return []byte(c.committed[index])
}

func (c *cluster) hasStored(i int, index uint64) bool {
	for _, data := range c.disks[i].Snapshot(dataDir) {
		if bytes.Contains(data, c.findable(index)) {
			return true
		}
	}
	return false
}

func TestACoreWithTheLastCopyOfABlockIsRemovedOnlyOnceItIsLongSilent(t *testing.T) {
	virtual.Test(t, testACoreWithTheLastCopyOfABlockIsRemovedOnlyOnceItIsLongSilent)
}

func testACoreWithTheLastCopyOfABlockIsRemovedOnlyOnceItIsLongSilent(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	c.submit(client, 1, 77)
	c.check(0, 3) // It is in a block before the next.
	c.submitApart(client, 2)
	for i := range c.cores {
		c.awaitOnDisk(i, 1)
	}
	c.restartAll()
	c.await(0, "a core may be removed", func(*v1.NodeStatus) bool { return c.cores[0].MayRemove(2) == nil })
	stopped := time.Now()
	c.stop(2)
	for i := range 2 {
		c.spoilCommand(i, 3, false)
	}
	c.cores[0].ReadAll()
	c.await(0, "it warns of the damage", func(s *v1.NodeStatus) bool { return strings.Contains(strings.Join(s.GetWarnings(), ""), "damaged") })
	c.await(0, "the removal is allowed", func(*v1.NodeStatus) bool { return c.cores[0].MayRemove(2) == nil })
	if silence := time.Since(stopped); silence < 9*time.Second {
		t.Errorf("the core was given up after %v", silence)
	}
	c.start(2)
	c.check(0, 1)
}
