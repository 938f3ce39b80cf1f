package core_test

// Await, where a worker's own node knows little of it.

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestAwaitMissesAStrayThatEndsWithItsStandby(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, own, standby := c.dial(), c.startDepot("own", ""), c.startDepot("standby", "")
		c.startDispatcher(c.startDepot("steady", "").Reader)
		time.Sleep(enrolment)
		c.must(own.Close())
		guest := c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).Reader)
		time.Sleep(enrolment)
		c.must(standby.Close())
		guest.stop()
		c.submit(client, 1, 10)
		c.wantAwait(client, everywhere(1), "[{own silent 0} {standby silent 0}]")
	})
}

func TestAWorkerThatRunsJustAfterARetirementIsMissed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.startDispatcher(c.startDepot("steady", "").Reader)
		north := c.startDispatcher(depot.Worker("north"))
		time.Sleep(enrolment)
		north.stop()
		c.retire("depot/dispatch")
		south := c.startDispatcher(depot.Worker("south"))
		time.Sleep(time.Millisecond)
		south.stop()
		time.Sleep(enrolment)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{depot unattended 0}]")
	})
}

func TestAStrayThatReachesItsFirstAddressNeedsNoOperator(t *testing.T) {
	for _, stays := range []time.Duration{0, enrolment} {
		virtual.Run(t, stays.String(), func(t *testing.T) {
			c := newCluster(t, 3)
			client := c.dial()
			c.stop(0)
			guest := c.startDispatcher(c.subscriber(c.addresses...).Reader)
			time.Sleep(enrolment)
			c.start(0)
			time.Sleep(stays)
			guest.stop() // Its connections stay open.
			c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
			time.Sleep(2 * enrolment)
			c.submit(client, 1, 10)
			c.wantAwait(client, arrival(1, ""), "yes at 1")
		})
	}
}

func TestAnEarlierRetirementForgetsNoLaterWorker(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		depot := c.startDepot("depot", "")
		c.expect("depot/dispatch")
		c.retire("depot/dispatch")
		time.Sleep(enrolment)
		c.stop(0)
		c.startDispatcher(depot.Worker("north"))
		south := c.startDispatcher(depot.Worker("south"))
		time.Sleep(enrolment)
		south.stop()
		c.start(0)
		time.Sleep(2 * enrolment)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{depot unattended 0}]")
	})
}
