package core_test

// The known issues of await.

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
	depots, err := client.Await(c.ctx, tidewater.Arrival{Index: index, Name: "dispatch", Timeout: time.Minute})
	if err == nil {
		return fmt.Errorf("index %d is said to be applied at all %d depots", index, depots)
	}
	return nil
}

// The calls are those of a worker that restarts, which needs a yes: see journal 5200.
func TestAwaitMissesAWorkerWithoutAnIDAfterOneOfTheSameKeys(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		first := c.startDispatcher(depot.Keys("east/"))
		time.Sleep(enrolment)
		first.stop()
		c.startDispatcher(depot.Keys("east/"))
		c.submit(client, 1, 10)
		knownbug.Always(t, "`await` can take two workers without ids for one",
			"index 1 is said to be applied at all 1 depots", c.wrongYes(client, 1))
	})
}

// The calls are those of TestAwaitMissesAWorkerThatDiesInItsFirstPageUnderAnothersInstance, which needs a no.
func TestAwaitCountsAWorkerThatAsksForAPageAgainOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		c.readAs(7, depot, 1)
		c.startWorker(depot, manner{instance: 7}) // It tries again at once, on a new connection.
		time.Sleep(enrolment)
		_, err := client.Await(c.ctx, arrival(1, ""))
		knownbug.Always(t, "`await` can take one worker without an id for two", `index 1 is not applied at 1 of 1 depots: depot. "shared" means *`, err)
	})
}

// No core can tell this depot from one that has no worker: see journal 9206.
func TestAwaitMissesANewWorkerAtADepotThatNoCoreHears(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var line virtual.Gate
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepotWith("depot", tidewater.ReceiverConfig{}, cutNetwork{c.net, true, &line})
		c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
		time.Sleep(enrolment)
		line.Shut()
		defer line.Open()
		time.Sleep(2 * enrolment)
		c.startDispatcher(depot.Reader).stuckAt.Store(1)
		c.submit(client, 1, 10)
		c.wantAwait(client, everywhere(1), "[{depot silent 0}]")
		var failure error
		if _, err := client.Await(c.ctx, arrival(1, "")); err == nil {
			failure = errors.New("await says yes")
		}
		knownbug.Always(t, "`await --declared` and a retention can pass a new worker at a depot that no core hears", "await says yes", failure)
	})
}

// Neither standby knows of the other's guest: see journal 9204.
func TestALaterProcessEndsAnEarlierOneAtAnotherStandby(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		own, standby := c.startDepot("own", ""), c.startDepot("standby", "")
		earlier := c.startProcess(c.subscriber(own.Addr(), standby.Addr()).Reader)
		time.Sleep(enrolment)
		c.must(own.Close())
		c.startProcess(c.subscriber(own.Addr(), c.addresses[0]).Reader)
		time.Sleep(2 * enrolment)
		var failure error
		if len(earlier) == 0 {
			failure = errors.New("the earlier reads on")
		}
		knownbug.Always(t, "Two processes under one id can both read while their depot is down", "the earlier reads on", failure)
	})
}
