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

func TestAwaitMissesAWorkerThatEndedBeforeItReachedItsFirstAddress(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, standby := c.dial(), c.cores[1].Status().GetName()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		time.Sleep(enrolment)
		c.stop(0)
		guest := c.startDispatcher(c.subscriber(c.addresses...).Reader)
		time.Sleep(enrolment)
		guest.stop()
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{"+standby+" unattended 0}]")
		c.start(0)
		c.awaitReady(0)
		c.wantAwait(client, arrival(1, ""), "[{"+standby+" unattended 0}]")
		c.retire(standby + "/" + c.cores[1].Status().GetProgress()[0].GetName())
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}

func TestAStrayIsMissedInEveryZoneAfterItsStandbyHasLostItsMemory(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, standby := c.dial(), c.startDepot("standby", "east")
		c.startDispatcher(c.startDepot("steady", "west").Reader)
		c.stop(0)
		guest := c.startDispatcher(c.subscriber(c.addresses[0], standby.Addr()).Reader)
		time.Sleep(enrolment)
		c.submit(client, 1, 10)
		c.wantAwait(client, everywhere(1), "[{standby absent 0}]") // It stands in for nobody.
		guest.stop()
		c.must(standby.Close())
		c.startDispatcher(c.startDepot("standby", "east").Reader)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{standby unattended 0}]")
		c.wantAwait(client, arrival(1, "west"), "[{standby unknown 0}]")
	})
}

func TestAStandbyIsStillExcusedOnceItsStrayHasReachedItsFirstAddress(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, standby := c.dial(), c.startDepot("standby", "")
		c.expect("standby/dispatch")
		c.retire("standby/dispatch")
		c.stop(0)
		c.startDispatcher(c.subscriber(c.addresses[0], standby.Addr()).Reader)
		time.Sleep(enrolment)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "yes at 1")
		c.start(0)
		c.awaitReady(0)
		time.Sleep(2 * enrolment)
		c.must(standby.Close())
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(2, ""), "yes at 1")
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

func TestAWorkerAtAStandbyStandsInForNoneOfOtherKeys(t *testing.T) {
	for keys, want := range map[string]string{"west/": "yes at 1", "east/": "shared"} {
		virtual.Run(t, keys, func(t *testing.T) {
			c := newCluster(t, 3)
			client, own := c.dial(), c.cores[0].Status().GetName()
			west := c.startDispatcher(c.subscriber(c.addresses...).Keys("west/"))
			time.Sleep(enrolment)
			west.stop()
			c.stop(0)
			c.startDispatcher(c.subscriber(c.addresses...).Keys(keys))
			time.Sleep(enrolment)
			c.start(0) // It gets only reports, while the standby serves.
			c.awaitReady(0)
			time.Sleep(enrolment)
			c.submit(client, 1, 10)
			if want == "shared" {
				want = "[{" + own + " shared"
			}
			c.wantAwait(client, arrival(1, ""), want)
		})
	}
}
