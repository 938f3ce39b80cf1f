package core_test

// The known issues of await.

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
