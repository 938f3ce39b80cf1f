package core_test

import (
	"bytes"
	"maps"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func isCheckpoint(name string, _ []byte) bool { return strings.HasSuffix(name, ".checkpoint") }

func TestCoresThatRestartApartWriteTheSameCheckpoints(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.submit(client, 1, 1)
		c.must(c.cores[0].Checkpoint(c.ctx))
		before := c.disks[0].Snapshot(dataDir)
		for i := range c.cores {
			c.submit(client, 24, 500_000)
			c.stop(i)
			c.start(i)
			c.awaitReady(i)
		}
		time.Sleep(stream.DeliveryDeadline)
		made := c.disks[0].Snapshot(dataDir)
		maps.DeleteFunc(made, func(name string, _ []byte) bool { return !isCheckpoint(name, nil) || before[name] != nil })
		if len(made) != 1 {
			t.Fatalf("36 MB have made %d checkpoints", len(made))
		}
		for name, data := range made {
			for i, disk := range c.disks {
				if !bytes.Equal(disk.Snapshot(dataDir)[name], data) {
					t.Errorf("core %d has another %s, or none", i, name)
				}
			}
		}
	})
}

func TestATrimmedCoreThatHasLostEveryCheckpointKeepsItsCommands(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.submitApart(client, 2)
		c.must(c.cores[2].Checkpoint(c.ctx))
		c.submit(client, 1, 77)
		c.check(0, 3) // It is in a block before the next.
		c.submitApart(client, 2)
		c.must(c.trim(3, true))
		c.must(c.cores[2].Checkpoint(c.ctx))
		c.restartAll()
		c.stop(2)
		files := c.disks[2].Snapshot(dataDir)
		maps.DeleteFunc(files, isCheckpoint)
		c.disks[2].Replace(dataDir, files)
		for i := range 2 {
			c.spoilCommand(i, 3, false)
		}
		c.start(2)
		c.awaitReady(2)
		for i := range c.cores {
			c.check(i, 3)
		}
	})
}

func sizeOf(files faultfs.Snapshot) (bytes int64) {
	for _, data := range files {
		bytes += int64(len(data))
	}
	return bytes
}

// The trim that makes room is decided after the commands that the core has no room for.
func TestACoreThatReturnsWithANearlyFullDiskCatchesUp(t *testing.T) {
	for name, trimFirst := range map[string]bool{"after a trim": true, "before a trim": false} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			client := c.dial()
			c.submit(client, 40, 200_000)
			c.awaitStored(2)
			c.restartAll()
			c.must(c.cores[2].Checkpoint(c.ctx))
			c.stop(2)
			c.disks[2].SetCapacity(sizeOf(c.disks[2].Snapshot(dataDir)) + 2_000_000)
			c.submit(client, 30, 200_000)
			if !trimFirst {
				c.start(2)
				time.Sleep(2 * stream.DeliveryDeadline)
			}
			c.must(c.cores[0].Decide(c.ctx, metadata.Trim{Before: 41}))
			if trimFirst {
				c.start(2)
			}
			c.await(2, "it has caught up", func(s *v1.NodeStatus) bool { return s.GetLastIndex() == 70 })
			c.awaitStored(2)
			c.check(2, 41)
		})
	}
}
