package core_test

// Await, where a worker changes its keys, reads at a standby, or reads at a core.

import (
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestAWorkerOfOtherKeysTakesNobodysPlace(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		west := c.startDispatcher(depot.Keys("west/"))
		time.Sleep(enrolment)
		west.stop()
		c.startDispatcher(depot.Keys("east/"))
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{depot short 1}]")

		c.must(depot.Close()) // It has no disk.
		depot = c.startDepot("depot", "")
		east := c.startDispatcher(depot.Keys("east/"))
		c.wantAwait(client, arrival(1, ""), "[{depot short 1}]")
		east.stop()
		both := c.startDispatcher(depot.Keys("east/", "w"))
		c.wantAwait(client, arrival(1, ""), "yes at 1")
		both.stop()
		c.startDispatcher(depot.Keys("east/"))
		c.retire("depot/dispatch")
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}

func TestAWidenedSubscriptionHoldsOnlyItsOwnKeys(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client := c.dial()
		c.submit(client, 1, 10)
		wide := subscribe.Applying(c.ctx, []string{"west/"})
		for _, from := range []tidewater.Reader{c.startDepot("inside", "").Reader, c.readerAs("ada", c.startDepot("remote", ""))} {
			for _, err := range from.Named("dispatch").Subscribe(wide, tidewater.From(1)) {
				c.must(err)
				break
			}
			c.startDispatcher(from.Keys("west/"))
		}
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "yes at 2")
	})
}

func TestADataFolderRecallsTheKeysOfItsWorkers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, withDisk := newCluster(t, 1), tidewater.ReceiverConfig{DataDir: t.TempDir()}
		c.stop(0)
		depot := c.startDepotWith("depot", withDisk, c.net)
		c.startDispatcher(depot.Keys("far west\n&=/"))
		time.Sleep(time.Second)
		c.must(depot.Close())
		c.start(0)
		c.awaitReady(0)
		client := c.dial()
		c.submit(client, 1, 10)
		depot = c.startDepotWith("depot", withDisk, c.net)
		east := c.startDispatcher(depot.Keys("east/"))
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{depot short 1}]")
		east.stop()
		c.startDispatcher(depot.Keys("east/", "far west\n&=/"))
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}

func TestAwaitMissesAWorkerThatHasOnlyReadAtAStandby(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, standby := c.dial(), c.cores[1].Status().GetName()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		time.Sleep(enrolment)
		c.stop(0)
		guest := c.startDispatcher(c.subscriber(c.addresses[:2]...).Reader)
		guest.stuckAt.Store(1)
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: time.Minute}, "[{"+standby+" guest 0}]")
		guest.stuckAt.Store(0)
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}

func TestAGuestThatNoNodeCountsIsInEveryZone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, own, standby := c.dial(), c.startDepot("own", "west"), c.startDepot("standby", "east")
		c.startDispatcher(c.startDepot("steady", "west").Reader)
		c.must(own.Close())
		c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).Reader).stuckAt.Store(2)
		c.submit(client, 2, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, "west"), "yes at 1")
		c.wantAwait(client, arrival(2, "west"), "[{standby guest 1}]")
	})
}

func TestAGuestKeepsItsPlaceAndItsKeysAtItsOwnDepot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, own, standby := c.dial(), c.cores[0].Status().GetName(), c.startDepot("standby", "east")
		c.startDispatcher(standby.Reader)
		reader := c.subscriber(c.addresses[0], standby.Addr())
		c.startNamed("billing", reader.Reader) // Later subscriptions begin where this one reads.
		west := c.startDispatcher(reader.Keys("west/"))
		time.Sleep(enrolment)
		c.stop(0)
		time.Sleep(enrolment)
		c.start(0)
		c.awaitReady(0)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "yes at 2")
		west.stop()
		c.startDispatcher(reader.Keys("east/"))
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{"+own+" short 1}]")
		c.startDispatcher(reader.Reader).stuckAt.Store(2)
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(2, "east"), "yes at 1")
	})
}

func TestAwaitWaitsForNoRemovedCore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		name := c.cores[2].Status().GetName()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		worker := c.startDispatcher(c.subscriber(c.addresses[2]).Reader)
		time.Sleep(enrolment)
		worker.stop()
		c.stop(2)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{"+name+" silent 0}]")
		c.remove(2)
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}

// loseASubscriptionAtACore restores a backup from before it began.
func (c *cluster) loseASubscriptionAtACore(receiverRestarts bool) (_ *tidewater.Client, core string) {
	steady := c.startDepot("steady", "")
	c.startDispatcher(steady.Reader)
	time.Sleep(enrolment)
	c.submit(c.dial(), 1, 10)
	backup := c.backUp()

	worker := c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
	time.Sleep(enrolment)
	worker.stop()
	c.stop(0, 1, 2)
	if receiverRestarts {
		c.must(steady.Close())
		c.startDispatcher(c.startDepot("steady", "").Reader)
	}
	c.restore(backup, 0, 1, 2)
	c.expectIssued()
	client := c.dial()
	c.submit(client, 1, 10)
	return client, c.cores[0].Status().GetName()
}

func TestARestoreForgetsNoSubscriptionAtACore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, core := c.loseASubscriptionAtACore(false)
		c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch", Timeout: 2 * enrolment}, "[{"+core+" unattended 0}]")
		c.retire(core + "/dispatch")
		c.expect(core)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(2, ""), "yes at 1")
	})
}

func TestTheCoresNamesAreUnknownIfNoReceiverOutlivesARestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, core := c.loseASubscriptionAtACore(true)
		c.expect("steady")
		c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch", Timeout: 2 * enrolment}, "[{"+core+" unknown 0} ")
		c.expect(core + "/dispatch")
		c.expect(core)
		c.wantAwait(client, arrival(2, ""), "[{"+core+" unattended 0}]")
		c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
		c.wantAwait(client, arrival(2, ""), "yes at 2")
	})
}

func TestAReceiverThatWasCutOffVouchesForNoNamesAtCores(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var line virtual.Gate
		c := newCluster(t, 3)
		core := c.cores[0].Status().GetName()
		c.startDispatcher(c.startDepotWith("steady", tidewater.ReceiverConfig{}, cutNetwork{c.net, true, &line}).Reader)
		time.Sleep(enrolment)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()

		line.Shut()
		worker := c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
		time.Sleep(enrolment)
		worker.stop()
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		line.Open()
		c.expectIssued()
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch", Timeout: 4 * enrolment}, "[{"+core+" unknown 0} ")
	})
}
