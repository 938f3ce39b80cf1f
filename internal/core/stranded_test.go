package core_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/store"
)

// strandThird leaves the third core with the only copy of the first commands, and none of the next.
func (c *cluster) strandThird() {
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
}

func TestAReaderGetsTheCommandsThatOnlyAStrandedCoreHas(t *testing.T) {
	c := newCluster(t, 3)
	c.strandThird()
	_, err := c.first(c.subscriber(c.addresses...).Reader, tidewater.From(1))
	knownbug.Always(t, "Commands that only a core which cannot catch up has are called trimmed", err)
}

func TestACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader(t *testing.T) {
	c := newCluster(t, 3)
	c.strandThird()
	c.refusesReads(2)
	if oldest := c.cores[2].Status().GetOldestIndex(); oldest != 1 {
		t.Errorf("its log begins at %d", oldest)
	}
}
