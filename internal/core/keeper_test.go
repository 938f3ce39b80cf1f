package core_test

import (
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/store"
)

// awaitStored returns once a core's log has all that is committed.
func (c *cluster) awaitStored(i int) {
	c.t.Helper()
	_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
	c.must(err)
}

// outrunThird has the first two cores delete every command so far. The segment with the last of them stays on their disks.
func (c *cluster) outrunThird() {
	c.t.Helper()
	client := c.dial()
	c.submit(client, 2, 1)
	for i := range 2 {
		c.must(c.cores[i].Checkpoint(c.ctx))
	}
	for range 3 {
		c.submit(client, 1, 1)
	}
	for i := range 2 {
		c.awaitStored(i)
		c.retainOn(i, store.Retention{Bytes: 1})
		c.await(i, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() >= uint64(len(c.committed)) })
		c.awaitReady(i)
	}
}

func TestWhatPeersHaveGivenUpDoesNotCountTowardsARetention(t *testing.T) {
	const size = 100_000
	c := newCluster(t, 3)
	c.submit(c.dial(), 4, size)
	c.awaitStored(2)
	c.stop(2)
	c.outrunThird()

	config := c.config(2)
	config.Retain = store.Retention{Bytes: 2 * size}
	var err error
	c.cores[2], err = core.Start(c.ctx, config)
	c.must(err)
	c.await(2, "it says why it waits", func(s *v1.NodeStatus) bool {
		if s.GetOldestIndex() > 1 {
			t.Fatalf("it gave up the commands before %d, which are within its retention", s.GetOldestIndex())
		}
		return strings.Contains(s.GetWaitingFor(), "keep more than they do")
	})
}
