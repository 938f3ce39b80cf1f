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

func TestAwaitMissesAWorkerThatEndedBeforeItReachedItsFirstAddress(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		time.Sleep(enrolment)
		c.stop(0)
		guest := c.startDispatcher(c.subscriber(c.addresses...).Reader)
		time.Sleep(enrolment)
		guest.stop()
		c.submit(client, 1, 10)
		knownbug.Always(t, "`await` can lose a worker that never reached its first address", c.wrongYes(client, 1))
	})
}

func TestAwaitMissesAWorkerWithoutAnIDAfterOneOfFewerKeys(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		all := c.startDispatcher(depot.Reader)
		time.Sleep(enrolment)
		all.stop()
		c.startDispatcher(depot.Keys("east/"))
		c.submit(client, 1, 10)
		knownbug.Always(t, "`await` can take two workers without ids for one", c.wrongYes(client, 1))
	})
}
