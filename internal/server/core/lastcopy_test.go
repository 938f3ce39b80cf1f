package core_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestABlockThatNoCoreHasForbidsNoRemoval(t *testing.T) {
	virtual.Test(t, testABlockThatNoCoreHasForbidsNoRemoval)
}

func testABlockThatNoCoreHasForbidsNoRemoval(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	c.submit(client, 1, 77)
	c.check(0, 3) // It is in a block before the next.
	c.submitApart(client, 2)
	for i := range c.cores {
		c.awaitOnDisk(i, 1)
		_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
		c.must(err)
	}
	c.restartAll()
	c.await(0, "a core may be removed", func(*v1.NodeStatus) bool { return c.cores[0].MayRemove(2) == nil })
	for i := range c.cores {
		c.spoilCommand(i, 3, false)
	}
	for _, err := range c.subscriber(c.addresses[0]).Subscribe(c.ctx, tidewater.From(3)) {
		if _, lost := errors.AsType[*tidewater.LostError](err); !lost {
			t.Fatalf("a reader of the lost command got %v", err)
		}
	}
	c.await(0, "it warns of the damage", func(s *v1.NodeStatus) bool {
		return strings.Contains(strings.Join(s.GetWarnings(), ""), "damaged")
	})
	// Agreement hears of the damage a moment after the status does.
	refusal := c.cores[0].MayRemove(2)
	for end := time.Now().Add(10 * time.Second); refusal == nil && time.Now().Before(end); refusal = c.cores[0].MayRemove(2) {
		time.Sleep(10 * time.Millisecond)
	}
	for end := time.Now().Add(3 * time.Second); refusal != nil && time.Now().Before(end); refusal = c.cores[0].MayRemove(2) {
		time.Sleep(10 * time.Millisecond)
	}
	c.must(refusal)
}
