package core_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/virtual"
)

// retainOn restarts a core with a retention.
func (c *cluster) retainOn(i int, retain store.Retention) {
	c.t.Helper()
	c.must(c.cores[i].Close())
	config := c.config(i)
	config.Retain = retain
	var err error
	c.cores[i], err = core.Start(c.ctx, config)
	c.must(err)
}

func TestRetentionFreesTheDiskWithoutWaitingForMuchStream(t *testing.T) {
	virtual.Test(t, testRetentionFreesTheDiskWithoutWaitingForMuchStream)
}

func testRetentionFreesTheDiskWithoutWaitingForMuchStream(t *testing.T) {
	c := newCluster(t, 1)
	client := c.dial()
	c.submit(client, 1, 99)
	for range 6 { // Each start begins a segment.
		c.retainOn(0, store.Retention{Bytes: 1})
		c.submit(client, 1, 1)
		c.await(0, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex()+2 >= s.GetLastIndex() })
		c.submitApart(client, 2)
	}
	if all := bytes.Join(slices.Collect(maps.Values(c.disks[0].Snapshot(dataDir))), nil); bytes.Contains(all, []byte(c.committed[1])) {
		t.Fatal("the first command is still on the disk")
	}
}

func TestRetentionWorksOnACoreThatHasNotCaughtUp(t *testing.T) {
	virtual.Test(t, testRetentionWorksOnACoreThatHasNotCaughtUp)
}

func testRetentionWorksOnACoreThatHasNotCaughtUp(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	for range 3 { // Each start begins a segment.
		c.submitApart(client, 2)
		_, err := store.AwaitCurrent(c.ctx, c.disks[2], dataDir)
		c.must(err)
		c.retainOn(2, store.Retention{})
		c.awaitReady(2)
	}
	c.must(c.cores[2].Close())
	c.publish(client, 2, []byte("state"))
	c.publish(client, 4, []byte("state"))

	// Nobody reaches it at this port, so it stays behind as in a long refill.
	config := c.config(2)
	config.Retain, config.Node.Listen = store.Retention{Bytes: 1}, "127.0.0.1:0"
	var err error
	c.cores[2], err = core.Start(c.ctx, config)
	c.must(err)
	c.await(2, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() > 1 })
	if oldest := c.cores[2].Status().GetOldestIndex(); oldest != 3 {
		t.Fatalf("the log begins at %d, and the snapshots, of which the core has not heard, need it from 3", oldest)
	}

	// Its log now begins later than its own facts allow, and a restart must not end the retention.
	c.stop(2)
	c.publish(client, 6, []byte("state"))
	c.cores[2], err = core.Start(c.ctx, config)
	c.must(err)
	c.await(2, "it has trimmed after a restart", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 5 })
}
