package core_test

// Await, where the calls of workers without ids may be those of one process, or of two.

import (
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// withCommands starts a depot that has some.
func withCommands(t *testing.T, count int) (*cluster, *tidewater.Client, *tidewater.Receiver) {
	c := newCluster(t, 1)
	client, depot := c.dial(), c.startDepot("depot", "")
	c.submit(client, count, 10)
	time.Sleep(enrolment)
	return c, client, depot
}

func TestAwaitMissesTheSlowerOfTwoWorkersWithoutAnInstance(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, client, depot := withCommands(t, 3)
		c.readAs(0, depot, 2)
		c.readAs(0, depot, 3)
		c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch", Timeout: time.Second}, "[{depot shared 2}]")
		c.wantAwait(client, arrival(2, ""), "[{depot ")
		c.readAs(7, depot, 3)
		c.wantAwait(client, arrival(2, ""), "[{depot shared 2}]")
	})
}

func TestAwaitMissesAWorkerWithoutAnInstanceThatIsStuckFromItsStart(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, client, depot := withCommands(t, 1)
		c.readAs(0, depot, 1)
		c.readAs(0, depot, 2) // Another goes on from the end of the first one's page.
		c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: 2 * time.Second}, "[{depot behind 0}]")
		if p := depot.Status().GetProgress()[0]; p.NeededIndex == nil || p.GetNeededIndex() != 1 {
			t.Errorf("a retention is told %v", p)
		}
	})
}

func TestADeadWorkerIsMissedBesideOneThatLooksAlike(t *testing.T) {
	for name, instance := range map[string]uint64{"no instance": 0, "one instance": 7} {
		for dead, calls := range map[string]int{"the first dies": 1, "the second dies, and the first asks again": 2} {
			virtual.Run(t, name+", "+dead, func(t *testing.T) {
				c, client, depot := withCommands(t, 1)
				for range calls {
					c.readAs(instance, depot, 1)
				}
				time.Sleep(3 * time.Second)
				c.startWorker(depot, manner{instance: instance})
				time.Sleep(enrolment)
				c.wantAwait(client, arrival(1, ""), "[{depot shared 1}]")
			})
		}
	}
}

func TestAwaitMissesAWorkerThatDiesInItsFirstPageUnderAnothersInstance(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, client, depot := withCommands(t, 1)
		c.readAs(7, depot, 1)
		c.startWorker(depot, manner{instance: 7})
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{depot shared 1}]")
	})
}

func TestALoneWorkerThatAsksForAPageAgainKeepsItsYes(t *testing.T) {
	for name, instance := range map[string]uint64{"no instance": 0, "an instance": 7} {
		virtual.Run(t, name, func(t *testing.T) {
			c, client, depot := withCommands(t, 1)
			read, hangUp := c.connectAs(instance, depot)
			read(1)
			read(1) // It has failed to apply the page.
			hangUp()
			time.Sleep(time.Millisecond)
			c.startWorker(depot, manner{instance: instance}) // Its connection has broken.
			time.Sleep(enrolment)
			c.wantAwait(client, arrival(1, ""), "yes at 1")
		})
	}
}

func TestAwaitMissesAPollerThatIsStuckInAPageBesideAnother(t *testing.T) {
	for _, after := range []time.Duration{time.Second, 2 * enrolment} {
		virtual.Run(t, after.String(), func(t *testing.T) {
			c, client, depot := withCommands(t, 1)
			read, hangUp := c.connectAs(1, depot)
			read(1)
			time.Sleep(after)
			c.startWorker(depot, manner{instance: 2})
			time.Sleep(enrolment)
			c.wantAwait(client, arrival(1, ""), "[{depot shared")
			hangUp()
			time.Sleep(enrolment)
			c.wantAwait(client, arrival(1, ""), "[{depot shared 1}]")
		})
	}
}

// Each of these scenes has a twin in which the workers have ids.
func TestNoWorkerWithoutAnIDIsPassed(t *testing.T) {
	type scene func(*cluster, *tidewater.Receiver)
	restart := func(c *cluster, depot *tidewater.Receiver) *tidewater.Receiver {
		c.must(depot.Close())
		return c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
	}
	for name, play := range map[string]scene{
		"it has ended beside another, and the depot restarts": func(c *cluster, depot *tidewater.Receiver) {
			c.startDispatcher(c.readerAs("ada", depot))
			second := c.startDispatcher(c.readerAs("ada", depot))
			time.Sleep(enrolment)
			second.stop()
			restart(c, depot)
		},
		"it hangs beside another, and the depot restarts": func(c *cluster, depot *tidewater.Receiver) {
			c.startDispatcher(c.readerAs("ada", depot)).stuckAt.Store(1)
			time.Sleep(250 * time.Millisecond)
			c.startDispatcher(c.readerAs("ada", depot))
			time.Sleep(enrolment)
			restart(c, depot)
		},
		"it was stuck when another began": func(c *cluster, depot *tidewater.Receiver) {
			first := c.startWorker(depot, manner{instance: 1, streams: true})
			time.Sleep(enrolment)
			first.hangs.Store(true)
			time.Sleep(time.Second)
			c.startWorker(depot, manner{instance: 2, streams: true})
			time.Sleep(enrolment)
			first.stop()
		},
		"it has other credentials": func(c *cluster, depot *tidewater.Receiver) {
			c.startDispatcher(c.readerAs("ada", depot))
			time.Sleep(enrolment)
			other := c.startDispatcher(c.readerAs("bob", depot))
			time.Sleep(time.Second)
			other.stop()
		},
		"it runs just after a retirement": func(c *cluster, depot *tidewater.Receiver) {
			north := c.startDispatcher(depot.Keys("north/"))
			time.Sleep(enrolment)
			north.stop()
			c.retire("depot/dispatch")
			south := c.startDispatcher(depot.Keys("south/"))
			time.Sleep(time.Millisecond)
			south.stop()
		},
		"it runs in an outage, after a retirement": func(c *cluster, depot *tidewater.Receiver) {
			c.expect("depot/dispatch")
			c.retire("depot/dispatch")
			time.Sleep(enrolment)
			c.stop(0)
			c.startDispatcher(depot.Keys("north/"))
			south := c.startDispatcher(depot.Keys("south/"))
			time.Sleep(enrolment)
			south.stop()
			c.start(0)
			c.awaitReady(0)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.startDispatcher(c.startDepot("steady", "").Reader)
			play(c, c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net))
			time.Sleep(2 * enrolment)
			client := c.dial()
			c.submit(client, 1, 10)
			c.wantAwait(client, arrival(1, ""), "[{depot ")
		})
	}
}

func TestADataFolderRecallsTheKeysOfAWorkerWithoutAnID(t *testing.T) {
	for keys, want := range map[string]string{"west/ \"\n": "yes at 1", "east/": "[{depot shared 1}]"} {
		virtual.Run(t, keys, func(t *testing.T) {
			c, withDisk := newCluster(t, 1), tidewater.ReceiverConfig{DataDir: t.TempDir()}
			c.stop(0)
			depot := c.startDepotWith("depot", withDisk, c.net)
			c.startDispatcher(depot.Keys("west/ \"\n"))
			time.Sleep(time.Second)
			c.must(depot.Close())
			c.startDispatcher(c.startDepotWith("depot", withDisk, c.net).Keys(keys))
			c.start(0)
			c.awaitReady(0)
			client := c.dial()
			c.submit(client, 1, 10)
			time.Sleep(enrolment)
			c.wantAwait(client, arrival(1, ""), want)
		})
	}
}
