package core_test

// Await's known issues.

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// wrongYes returns an error if await says yes.
func (c *cluster) wrongYes(client *tidewater.Client, index uint64) error {
	if depots, err := client.Await(c.ctx, tidewater.Arrival{Index: index, Name: "dispatch", Timeout: time.Minute}); err == nil {
		return fmt.Errorf("index %d is said to be applied at all %d depots", index, depots)
	}
	return nil
}

func TestAWorkerOfOtherKeysTakesNobodysPlace(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		west := c.startDispatcher(depot.Keys("west/"))
		time.Sleep(enrolment)
		west.stop()
		c.startDispatcher(depot.Keys("east/"))
		c.submit(client, 1, 10)
		knownbug.Always(t, "`await` can say yes without a worker whose place another has taken", c.wrongYes(client, 1))
	})
}

func TestARestoreForgetsNoSubscriptionAtACore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.startDispatcher(c.startDepot("steady", "").Reader)
		time.Sleep(enrolment)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()

		worker := c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
		time.Sleep(enrolment)
		worker.stop()
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		c.expectIssued()
		client := c.dial()
		c.submit(client, 1, 10)
		knownbug.Always(t, "After a restore, `await` can forget a subscription at a core", c.wrongYes(client, 2))
	})
}

func TestAwaitMissesAWorkerThatHasOnlyReadAtAStandby(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		time.Sleep(enrolment)
		c.stop(0)
		c.startDispatcher(c.subscriber(c.addresses...).Reader).stuckAt.Store(1)
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		knownbug.Always(t, "`await` ignores a new name that has only read at a standby", c.wrongYes(client, 1))
	})
}
