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

func TestAwaitMissesAStrayThatEndsWithItsStandby(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, own, standby := c.dial(), c.startDepot("own", ""), c.startDepot("standby", "")
		c.startDispatcher(c.startDepot("steady", "").Reader)
		c.must(own.Close())
		guest := c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).Reader)
		time.Sleep(enrolment)
		c.must(standby.Close())
		guest.stop()
		c.submit(client, 1, 10)
		knownbug.Always(t, "`await` can lose a worker that never reached its first address", c.wrongYes(client, 1))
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

func TestAwaitCountsAWorkerThatGoesOnAfterHalfAPageOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 2, 10)
		time.Sleep(enrolment)
		for next := range uint64(3) {
			c.readAs(7, depot, next+1) // It takes one command of each page.
		}
		knownbug.Always(t, "`await` counts a worker twice if it asks for a page again on a new connection", c.wrongNo(client, 2))
	})
}
