package core_test

import (
	"errors"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// returnDamaged commits up to index 14 without the third core, has the others delete most of that, and starts the
// third with its first command damaged.
func (c *cluster) returnDamaged(deleteBefore14 func()) {
	client := c.dial()
	c.submit(client, 1, 77)
	c.check(0, 1) // It is in a block before the next.
	c.submitApart(client, 7)
	c.awaitStored(2)
	c.stop(2)
	for len(c.committed) < 14 { // Each start begins a segment.
		c.submit(client, 2, 1)
		for i := range 2 {
			c.must(c.cores[i].Checkpoint(c.ctx))
			c.retainOn(i, store.Retention{})
			c.awaitReady(i)
		}
	}
	deleteBefore14()
	c.spoilCommand(2, 1, false)
	c.start(2)
	c.awaitReady(2)
	c.check(2, 14)
}

func TestADamagedCoreThatATrimHasPassedEndsUpSound(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.returnDamaged(func() { c.must(c.cores[0].Decide(c.ctx, metadata.Trim{Before: 14})) })
		c.await(2, "it has trimmed, and warns of nothing", func(s *v1.NodeStatus) bool {
			return s.GetOldestIndex() >= 13 && len(s.GetWarnings()) == 0
		})
		_, err := restoretest.Backup(c.disks[2], dataDir, "/backup")
		c.must(err)
	})
}

func TestAStartKeepsTheCommandsAfterDamageThatPeersDeletedByThemselves(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.returnDamaged(func() {
			c.stop(0, 1)
			for i := range 2 {
				c.trimAlone(i, 14)
				c.start(i)
			}
		})
		time.Sleep(2 * stream.DeliveryDeadline) // A trim would come within this.
		c.awaitNote(0, "core-3 has the commands 1 to 8")
		c.stop(2)
		if _, err := c.exported(2, 1); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("an export of the damaged command got %v", err)
		}
		if indexes, err := c.exported(2, 2); len(indexes) != 7 {
			t.Fatalf("its folder gives %v of the commands 2 to 8, and %v", indexes, err)
		}
	})
}
