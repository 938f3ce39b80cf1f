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

func TestAwaitMissesAWorkerWithoutAnIDAfterOneOfTheSameKeys(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		first := c.startDispatcher(depot.Keys("east/"))
		time.Sleep(enrolment)
		first.stop()
		c.startDispatcher(depot.Keys("east/"))
		c.submit(client, 1, 10)
		knownbug.Always(t, "`await` can take two workers without ids for one", c.wrongYes(client, 1))
	})
}
