package core_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func (c *cluster) parkedFiles(i int) (count int) {
	for name := range c.disks[i].Snapshot(dataDir) {
		if strings.HasSuffix(name, ".parked") {
			count++
		}
	}
	return count
}

func TestCommandsThatOnlyALateCoreHasParkedOutlastTheLevelCoresDisk(t *testing.T) {
	long.Test(t)
	virtual.Test(t, func(t *testing.T) {
		c := withBacklog(t, 60, nothing)
		c.stop(1)
		client, began := c.dial(), time.Now()
		if c.submit(client, 1, 1); time.Since(began) > stream.DeliveryDeadline {
			t.Errorf("a commit waited for %v", time.Since(began))
		}
		c.submit(client, 120, 50_000)
		if c.parkedFiles(2) == 0 {
			t.Fatal("nothing is parked")
		}
		c.stop(2, 0)
		c.disks[0].Replace(dataDir, nil)
		for i := range 3 {
			c.start(i)
		}
		for i := range 3 {
			c.awaitReady(i)
			c.check(i, 1)
		}
		if c.awaitStored(2); c.parkedFiles(2) > 0 {
			t.Error("the parked files outlast their blocks")
		}
	})
}
