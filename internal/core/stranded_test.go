package core_test

import (
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/store"
)

func TestACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	_, err := store.AwaitCurrent(c.ctx, c.disks[2], dataDir)
	c.must(err)
	c.stop(2)
	for range 6 { // Each start begins a segment.
		c.submit(client, 2, 1)
		for i := range 2 {
			_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
			c.must(err)
			c.retainOn(i, store.Retention{Bytes: 1})
		}
	}
	for i := range 2 {
		c.await(i, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() > 6 })
	}
	c.start(2)
	c.await(2, "it says why it waits", func(s *v1.NodeStatus) bool { return strings.Contains(s.GetWaitingFor(), "keep more than they do") })
	c.refusesReads(2)
	if oldest := c.cores[2].Status().GetOldestIndex(); oldest != 1 {
		t.Errorf("its log begins at %d", oldest)
	}
}
