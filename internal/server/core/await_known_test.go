package core_test

// Await's known issues.

import (
	"errors"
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

// wrongNo returns await's error, if it names stragglers.
func (c *cluster) wrongNo(client *tidewater.Client, index uint64) error {
	_, err := client.Await(c.ctx, tidewater.Arrival{Index: index, Name: "dispatch", Timeout: time.Minute})
	if _, late := errors.AsType[*tidewater.StragglersError](err); !late {
		c.must(err)
	}
	return err
}

func TestAwaitCountsAWorkerThatAsksForAPageAgainOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		c.readAs(7, depot, 1)
		c.startWorker(depot, manner{instance: 7}) // It tries again at once, on a new connection.
		time.Sleep(enrolment)
		knownbug.Always(t, "`await` counts a worker twice if it asks for a page again on a new connection", c.wrongNo(client, 1))
	})
}

func TestAwaitWaitsForNoRemovedCore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.startDispatcher(c.startDepot("steady", "").Reader)
		worker := c.startDispatcher(c.subscriber(c.addresses[2]).Reader)
		time.Sleep(enrolment)
		worker.stop()
		c.stop(2)
		c.remove(2)
		client := c.dial()
		c.submit(client, 1, 10)
		knownbug.Always(t, "`await` goes on waiting for a removed core at which a name has read", c.wrongNo(client, 1))
	})
}
