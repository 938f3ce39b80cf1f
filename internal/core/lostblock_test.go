package core_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/store"
)

func TestABlockThatNoCoreHasStopsNoRefill(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	c.submit(client, 1, 77)
	c.submitApart(client, 2)
	for i := range c.cores {
		c.awaitOnDisk(i, 1)
		_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
		c.must(err)
	}
	c.restartAll()
	c.stop(2)
	c.spoilCommand(0, 3, false)
	c.spoilCommand(1, 3, false)
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	var failure error
	for end := time.Now().Add(15 * time.Second); failure == nil && c.cores[2].Status().GetWaitingFor() != ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			failure = errors.New(c.cores[2].Status().GetWaitingFor())
		}
	}
	knownbug.Always(t, "A block that no core has stops every refill", failure)

	_ = c.trim(4, false) // the core that is behind refuses it
	c.awaitReady(2)
	c.check(2, 4)
}
