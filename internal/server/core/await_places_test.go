package core_test

// Await, where a worker reads at a standby, or at a core.

import (
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestADataFolderRecallsItsWorkers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, withDisk := newCluster(t, 1), tidewater.ReceiverConfig{DataDir: t.TempDir()}
		c.stop(0)
		depot := c.startDepotWith("depot", withDisk, c.net)
		c.startDispatcher(depot.Worker("west"))
		time.Sleep(time.Second)
		c.must(depot.Close())
		c.start(0)
		c.awaitReady(0)
		client := c.dial()
		c.submit(client, 1, 10)
		depot = c.startDepotWith("depot", withDisk, c.net)
		c.startDispatcher(depot.Worker("east"))
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{depot unattended 0}]")
		c.startDispatcher(depot.Worker("west"))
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
		c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: time.Minute}, "[{"+standby+" behind 0}]")
		guest.stuckAt.Store(0)
		c.wantAwait(client, arrival(1, ""), "yes at 2")
		c.start(0)
		c.awaitReady(0)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "yes at 2")
	})
}

func TestAGuestKeepsItsPlaceAtItsOwnDepot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, own, standby := c.dial(), c.cores[0].Status().GetName(), c.startDepot("standby", "east")
		c.startDispatcher(standby.Reader)
		reader := c.subscriber(c.addresses[0], standby.Addr())
		c.startNamed("billing", reader.Reader) // Later subscriptions begin where this one reads.
		west := c.startDispatcher(reader.Worker("west"))
		time.Sleep(enrolment)
		c.stop(0)
		time.Sleep(enrolment)
		c.start(0)
		c.awaitReady(0)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "yes at 2")
		west.stop()
		c.startDispatcher(reader.Worker("east"))
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(2, ""), "[{"+own+" unattended 1}]")
		c.startDispatcher(reader.Worker("west")).stuckAt.Store(2)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(2, "east"), "yes at 1")
	})
}

func TestAwaitWaitsForTheWorkerOfARemovedCoreUntilItIsRetired(t *testing.T) {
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
		c.wantAwait(client, arrival(1, ""), "[{"+name+" silent 0}]")
		c.retire(name + "/dispatch")
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}

// loseASubscriptionAtACore restores a backup from before it began.
func (c *cluster) loseASubscriptionAtACore() (_ *tidewater.Client, core string) {
	steady := c.startDepot("steady", "")
	c.startDispatcher(steady.Reader)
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
	return client, c.cores[0].Status().GetName()
}

func TestTheCoresNamesAreUnknownAfterARestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, core := c.loseASubscriptionAtACore()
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
