package core_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestACoreServesNothingUntilOthersHaveConfirmedItsHistory(t *testing.T) {
	t.Parallel()
	for name, reboots := range map[string]bool{"after a reboot": true, "after a plain restart": false} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.submit(c.dial(), 1, 10)
			c.check(2, 1)
			c.stop(0, 1, 2)
			if reboots {
				c.disks[2].PowerCut()
			}
			// For all that it knows, the others have been restored since, with a spare in its place.
			c.start(2)
			for until := time.Now().Add(stream.DeliveryDeadline * 5 / 4); time.Now().Before(until) && !t.Failed(); time.Sleep(stream.DeliveryDeadline / 10) {
				c.refusesReads(2)
			}
			c.start(0)
			c.check(2, 1)
			c.stop(0)
			c.check(2, 1)
		})
	}
}

func TestAReaderThatHasUndoneHearsOfARestoreThatGoesFurtherBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		early := c.backUp()
		c.advance()
		late := c.backUp()
		at := c.advance()
		for i, backup := range []faultfs.Snapshot{late, early} {
			c.stop(0)
			c.restore(backup, 0)
			c.awaitReady(0)
			for range 3 {
				_, err := c.dial().Submit(c.ctx, []byte("new"))
				c.must(err)
			}
			reader := c.subscriber(c.addresses[0]).Reader
			_, err := c.first(reader, at)
			undo, told := errors.AsType[*tidewater.EpochError](err)
			if !told || undo.FirstIndex != uint64(3-i) {
				t.Fatalf("after restore %d the reader gets %v", i+1, err)
			}
			at = tidewater.Position{Index: undo.FirstIndex, Epoch: undo.KeptEpoch()}
			_, err = c.first(reader, at)
			c.must(err)
		}
	})
}
