package core_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

// loseThird commits up to index 6, of which 3 is damaged on the first two cores. The third is down, and keeps what it had.
func (c *cluster) loseThird(client *tidewater.Client) {
	for index := uint64(len(c.committed)) + 1; index <= 6; index++ {
		c.submit(client, 1, 77+int(index))
		c.check(0, index) // It is in a block before the next.
	}
	for i := range 2 {
		_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
		c.must(err)
	}
	c.stop(0, 1) // so that no memory has the command
	c.start(0)
	c.start(1)
	for i := range 2 {
		c.awaitReady(i)
	}
	for i := range 2 {
		c.spoilCommand(i, 3, false)
	}
}

// checkAroundThird reads all that is left from a core.
func (c *cluster) checkAroundThird(i int) {
	c.t.Helper()
	var last uint64
	for command, err := range c.subscriber(c.addresses[i]).Subscribe(c.ctx, tidewater.From(1)) {
		if err == nil && string(command.Data) == c.committed[last+1] {
			last++
		} else if lost, ok := errors.AsType[*tidewater.LostError](err); !ok || *lost != (tidewater.LostError{Index: 3, Next: 4}) || last != 2 {
			c.t.Fatalf("after index %d, core %d has %.20q: %v", last, i, command.Data, err)
		}
	}
	c.check(i, 4)
}

func TestABlockThatNoCoreHasStopsNoRefill(t *testing.T) {
	virtual.Test(t, testABlockThatNoCoreHasStopsNoRefill)
}

func testABlockThatNoCoreHasStopsNoRefill(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	c.stop(2)
	c.loseThird(client)
	for _, i := range []int{2, 0, 1} { // In the end, no disk is left that ever had the block.
		if i != 2 {
			c.stop(i)
		}
		c.disks[i].Replace(dataDir, nil)
		c.start(i)
		c.awaitReady(i)
		for index := range c.committed {
			if index != 3 && index <= 6 && !c.hasStored(i, index) {
				t.Errorf("core %d votes without command %d", i, index)
			}
		}
		c.submit(client, 1, 50)
	}
	c.checkAroundThird(2)
}

// It can write no fill, so what it has before the loss is what it has kept.
func TestACoreKeepsItsLogWhenItPassesABlockThatNoCoreHas(t *testing.T) {
	t.Parallel()
	for name, emptied := range map[string]bool{"emptied": true, "away": false} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			client := c.dial()
			for range 2 {
				c.submit(client, 1, 60)
				c.check(2, uint64(len(c.committed)))
			}
			c.awaitOnDisk(2, 1)
			c.stop(2)
			c.loseThird(client)
			if emptied {
				c.disks[2].Replace(dataDir, nil)
			}
			var full atomic.Bool
			full.Store(true)
			c.disks[2].SetHook(func(_ faultfs.Op, name string) error {
				if full.Load() && strings.Contains(name, ".fill") {
					return syscall.ENOSPC
				}
				return nil
			})
			c.start(2)
			c.await(2, "it is past the loss", func(s *v1.NodeStatus) bool { return s.GetLastIndex() >= 6 })
			c.submit(client, 1, 50)
			c.await(2, "it has stored a later command", func(*v1.NodeStatus) bool { return c.hasStored(2, 7) })
			c.stop(2)
			if !c.hasStored(2, 1) || !c.hasStored(2, 2) {
				t.Fatal("it has given up the commands before the loss")
			}
			full.Store(false)
			c.start(2)
			c.awaitReady(2)
			c.await(2, "it has the commands after the loss", func(*v1.NodeStatus) bool { return c.hasStored(2, 4) && c.hasStored(2, 5) && c.hasStored(2, 6) })
			c.checkAroundThird(2)
		})
	}
}

func TestARefillRebuildsALostBlockFromSlotsInMemory(t *testing.T) {
	virtual.Test(t, testARefillRebuildsALostBlockFromSlotsInMemory)
}

func testARefillRebuildsALostBlockFromSlotsInMemory(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.stop(2)
	for index := uint64(1); index <= 6; index++ {
		c.submit(client, 1, 77+int(index))
		c.check(0, index)
	}
	for i := range 2 {
		_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
		c.must(err)
	}
	for i := range 2 {
		c.spoilCommand(i, 3, false)
	}
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.awaitReady(2)
	c.awaitOnDisk(2, 1)
}

func TestALostBlockEndsNoHopeForTheRestOfItsFile(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		for index := range 6 {
			c.submit(client, 1, 77+index)
			c.check(2, uint64(index+1)) // It is in a block before the next.
		}
		for i := range c.cores {
			c.awaitStored(i)
		}
		c.restartAll()
		for i := range 2 {
			c.spoilCommand(i, 3, false)
		}
		c.deleteFiles(2, isFirstSegment)
		if c.hasStored(2, 5) {
			t.Fatal("the commands were in another file")
		}
		for _, index := range []uint64{1, 2, 4, 5, 6} {
			c.await(2, "it has the others back", func(*v1.NodeStatus) bool { return c.hasStored(2, index) })
		}
		c.checkAroundThird(2)
	})
}
