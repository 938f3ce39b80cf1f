package core_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/store"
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
