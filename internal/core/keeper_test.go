package core_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/virtual"
)

// awaitStored returns once a core's log has all that is committed.
func (c *cluster) awaitStored(i int) {
	c.t.Helper()
	_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
	c.must(err)
}

// outrunThird has the first two cores delete every command so far. The segment with the last of them stays on their disks.
// running is how many cores run.
func (c *cluster) outrunThird(running int) {
	c.t.Helper()
	client := c.dial()
	c.submit(client, 2, 1)
	for i := range 2 {
		c.must(c.cores[i].Checkpoint(c.ctx))
	}
	for range 3 {
		c.submit(client, 1, 1)
	}
	for i := range running {
		c.awaitStored(i)
	}
	for i := range 2 {
		c.retainOn(i, store.Retention{Bytes: 1})
		c.await(i, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() >= uint64(len(c.committed)) })
		c.awaitReady(i)
	}
}

func TestWhatPeersHaveGivenUpDoesNotCountTowardsARetention(t *testing.T) {
	virtual.Test(t, testWhatPeersHaveGivenUpDoesNotCountTowardsARetention)
}

func testWhatPeersHaveGivenUpDoesNotCountTowardsARetention(t *testing.T) {
	const size = 100_000
	c := newCluster(t, 3)
	c.submit(c.dial(), 4, size)
	c.awaitStored(2)
	c.stop(2)
	c.outrunThird(2)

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

// keepAloneOnThird leaves the third core with the only copy of the first commands, in several segments.
func (c *cluster) keepAloneOnThird() {
	c.t.Helper()
	client := c.dial()
	for range 3 {
		c.submit(client, 1, 77)
		c.submit(client, 1, 1)
		c.awaitStored(2)
		c.retainOn(2, store.Retention{})
		c.awaitReady(2)
	}
	c.outrunThird(3)
}

func (c *cluster) awaitOutlived(i int) {
	c.t.Helper()
	c.await(i, "a start would keep what only it has", func(*v1.NodeStatus) bool { return c.cores[i].OutlivesLoss() })
}

// cutAtStart starts the third core, and returns an error if its log no longer has an index.
func (c *cluster) cutAtStart(index uint64) error {
	c.t.Helper()
	c.start(2)
	c.awaitReady(2)
	c.awaitStored(2)
	if s := c.cores[2].Status(); s.GetOldestIndex() > index {
		return fmt.Errorf("the log begins at %d: the start gave up the intact command %d, which no other core has", s.GetOldestIndex(), index)
	}
	return nil
}

func TestAStartKeepsTheCommandsAfterDamageThatNoOtherCoreHas(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*cluster){
		"a flipped bit":     func(c *cluster) { c.spoilCommand(2, 1, false) },
		"a missing segment": func(c *cluster) { c.deleteFiles(2, isFirstSegment) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.keepAloneOnThird()
			c.awaitOutlived(2)
			c.stop(2)
			harm(c)
			c.must(c.cutAtStart(5))
			c.check(2, 5)
		})
	}
}

func TestACoreThatKeptMoreAndLostItsCommandsCatchesUp(t *testing.T) {
	virtual.Test(t, testACoreThatKeptMoreAndLostItsCommandsCatchesUp)
}

func testACoreThatKeptMoreAndLostItsCommandsCatchesUp(t *testing.T) {
	c := newCluster(t, 3)
	c.keepAloneOnThird()
	c.awaitOutlived(2)
	c.stop(2)
	c.outrunThird(2)
	names := slices.DeleteFunc(slices.Collect(maps.Keys(c.disks[2].Snapshot(dataDir))), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	c.deleteFiles(2, func(name string, _ []byte) bool { return slices.Contains(names, name) && name != slices.Max(names) })
	c.start(2)
	c.awaitReady(2)
	c.submit(c.dial(), 1, 1)
	c.check(2, uint64(len(c.committed)))
}

func TestAStartKeepsTheCommandsAfterDamageThatPeersDeletedMeanwhile(t *testing.T) {
	virtual.Test(t, testAStartKeepsTheCommandsAfterDamageThatPeersDeletedMeanwhile)
}

func testAStartKeepsTheCommandsAfterDamageThatPeersDeletedMeanwhile(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 1, 77)
	c.check(0, 1) // It is in a block before the next.
	c.submitApart(client, 4)
	c.awaitStored(2)
	c.stop(2)
	c.outrunThird(2)
	c.spoilCommand(2, 1, false)
	c.must(c.cutAtStart(5))
}
