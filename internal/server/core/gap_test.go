package core_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

// restartAll gives every core a new segment, and empties gossip's memory.
func (c *cluster) restartAll() {
	c.t.Helper()
	for i := range c.cores {
		c.must(c.cores[i].Close())
	}
	for i := range c.cores {
		c.start(i)
	}
	for i := range c.cores {
		c.awaitReady(i)
	}
}

// spoilCommand damages a command on a core's disk. With headers, it also damages all that follows it in its segment.
func (c *cluster) spoilCommand(i int, index uint64, headers bool) {
	for name, data := range c.disks[i].Snapshot(dataDir) {
		for at, from := 0, bytes.Index(data, c.findable(index)); from >= 0 && strings.HasSuffix(name, ".log"); at++ {
			if c.disks[i].Spoil(dataDir+"/"+name, from+at); !headers || from+at == len(data)-1 {
				break
			}
		}
	}
}

func TestOnlyWhatAllCoresLackIsCalledLost(t *testing.T) {
	virtual.Test(t, testOnlyWhatAllCoresLackIsCalledLost)
}

func testOnlyWhatAllCoresLackIsCalledLost(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	c.submit(client, 1, 77)
	c.check(0, 3) // It is in a block before the next.
	c.submitApart(client, 6)
	for i := range c.cores {
		c.await(i, "it has all", func(s *v1.NodeStatus) bool { return s.GetLastIndex() == 9 })
	}
	c.restartAll()
	for i := range c.cores {
		c.spoilCommand(i, 3, i == 0)
	}
	var last uint64
	for command, err := range c.subscriber(c.addresses[0]).Subscribe(c.ctx, tidewater.From(1)) {
		if err == nil {
			last = command.Index
		} else if lost, ok := errors.AsType[*tidewater.LostError](err); !ok || *lost != (tidewater.LostError{Index: 3, Next: 4}) || last != 2 {
			t.Fatalf("after index %d: %v", last, err)
		}
	}
	c.check(0, 4)
}

func TestBlockThatNoCoreHasTakesNoOtherWithIt(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"trim", "restart and trim"} {
		virtual.Run(t, way, func(t *testing.T) {
			c := newCluster(t, 3)
			client := c.dial()
			c.submitApart(client, 2)
			c.submit(client, 1, 77)
			c.check(0, 3) // It is in a block before the next.
			c.submitApart(client, 6)
			for i := range c.cores {
				c.awaitOnDisk(i, 1)
				_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
				c.must(err)
			}
			c.restartAll()
			for i := range c.cores {
				c.spoilCommand(i, 3, false)
			}
			if way != "trim" {
				for _, err := range c.subscriber(c.addresses[0]).Subscribe(c.ctx, tidewater.From(3)) {
					if _, lost := errors.AsType[*tidewater.LostError](err); !lost {
						t.Fatalf("a reader of the lost command got %v", err)
					}
				}
				for i := range c.cores {
					c.await(i, "it is safe to restart", func(*v1.NodeStatus) bool { return c.cores[i].OutlivesLoss() })
				}
				c.restartAll()
				c.check(1, 4)
			}
			c.must(c.trim(4, true))
			for i := range c.cores {
				c.await(i, "it can be backed up", func(s *v1.NodeStatus) bool {
					c.disks[i].Replace("/backup", nil)
					_, err := restoretest.Backup(c.disks[i], dataDir, "/backup")
					return err == nil && len(s.GetWarnings()) == 0
				})
			}
			c.restartAll()
			for i := range c.cores { // In the end no disk is left that ever had the commands in its segments.
				c.must(c.cores[i].Close())
				c.disks[i].Replace(dataDir, nil)
				c.start(i)
				c.awaitReady(i)
				if _, err := restoretest.Backup(c.disks[i], dataDir, "/refilled"); err != nil {
					t.Fatalf("core %d is ready, and its backup fails: %v", i, err)
				}
			}
			for i := range c.cores {
				c.check(i, 4)
			}
			c.submit(client, 1, 1)
		})
	}
}

func TestTrimThatLandsInOneCoresDamageIsMade(t *testing.T) {
	virtual.Test(t, testTrimThatLandsInOneCoresDamageIsMade)
}

func testTrimThatLandsInOneCoresDamageIsMade(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	c.submit(client, 1, 77)
	c.check(0, 3) // It is in a block before the next.
	c.submitApart(client, 6)
	for i := range c.cores {
		_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
		c.must(err)
	}
	c.restartAll()
	for i := range c.cores {
		c.spoilCommand(i, 3, i == 0)
	}
	c.must(c.cores[0].MeetDamage(6))
	_ = c.trim(6, true) // The core with the longer damage cannot follow at once.
	c.await(0, "it can be backed up", func(s *v1.NodeStatus) bool {
		c.disks[0].Replace("/backup", nil)
		report, err := restoretest.Backup(c.disks[0], dataDir, "/backup")
		return err == nil && report.Oldest.FirstIndex == 6 && len(s.GetWarnings()) == 0
	})
}
