package core_test

// Await counts every named subscription that is served, wherever and by whom.

import (
	"fmt"
	"os"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestAwaitMissesAWorkerThatWasStuckWhenAnotherBegan(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 1, 10)
		first := c.startWorker(depot, manner{worker: "a", instance: 1, streams: true})
		time.Sleep(enrolment)
		first.hangs.Store(true)
		time.Sleep(time.Second)
		c.submit(client, 1, 10)
		c.startWorker(depot, manner{worker: "b", instance: 2, streams: true})
		c.wantAwait(client, arrival(2, ""), "[{depot unattended 1}]")
		first.stop()
		c.wantAwait(client, arrival(2, ""), "[{depot unattended 1}]")
	})
}

func TestAwaitCountsAWorkerWithOtherCredentials(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.startDispatcher(c.readerAs("ada", depot))
		time.Sleep(enrolment)
		other := c.startDispatcher(c.readerAs("bob", depot).Worker("other"))
		other.stuckAt.Store(2)
		c.submit(client, 2, 10)
		c.wantAwait(client, arrival(1, ""), "yes at 1")
		c.wantAwait(client, arrival(2, ""), "[{depot behind 1}]")
		other.stop()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(3, ""), "[{depot unattended 2}]")
	})
}

func TestAwaitCountsASubscriptionAtACore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, name := c.dial(), c.cores[0].Status().GetName()
		c.startDispatcher(c.startDepot("depot", "").Reader)
		worker := c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
		worker.stuckAt.Store(2)
		c.submit(client, 2, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "yes at 2")
		c.retire(name + "/dispatch")
		c.wantAwait(client, arrival(2, ""), "[{"+name+" behind 1}]")

		worker.stop()
		c.stop(0)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(3, ""), "[{"+name+" silent 0}]")
		c.start(0)
		c.awaitReady(0)
		c.wantAwait(client, arrival(3, ""), "[{"+name+" unattended 0}]")
		c.retire(name + "/dispatch")
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(3, ""), "yes at 1")
		c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
		time.Sleep(enrolment)
		c.stop(0)
		c.wantAwait(client, arrival(3, ""), "[{"+name+" silent 0}]")
	})
}

func TestAwaitCountsAWorkerBesideManyOfAnotherName(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.startDispatcher(c.startDepot("steady", "").Reader)
		for range 64 {
			c.startNamed("billing", depot.Reader)
		}
		time.Sleep(time.Second)
		c.startDispatcher(depot.Reader).stuckAt.Store(1)
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{depot behind 0}]")
	})
}

func TestANameThatRunsNeverLeavesTheRoster(t *testing.T) {
	for _, retired := range []string{"depot/dispatch", "depot"} {
		t.Run(retired, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t, 3)
				client, depot := c.dial(), c.startDepot("depot", "")
				c.startDispatcher(c.startDepot("steady", "").Reader)
				c.startDispatcher(c.readerAs("ada", depot))
				time.Sleep(enrolment)
				c.retire(retired)
				c.must(depot.Close())
				c.submit(client, 1, 10)
				c.wantAwait(client, arrival(1, ""), "[{depot silent 0}]")
				c.startDepot("depot", "")
				c.wantAwait(client, arrival(1, ""), "[{depot unattended 0}]")
			})
		})
	}
}

func TestARetiredNameIsExpectedAsSoonAsItRunsAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client := c.dial()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		c.expect("depot/dispatch")
		c.retire("depot/dispatch")
		depot := c.startDepot("depot", "")
		time.Sleep(enrolment)
		c.startDispatcher(depot.Reader)
		time.Sleep(10 * time.Millisecond)
		c.must(depot.Close())
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{depot silent 0}]")
	})
}

func TestADataFolderRecallsWorkersForItsOwnDepotAlone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, withDisk, clone := newCluster(t, 1), tidewater.ReceiverConfig{DataDir: t.TempDir()}, t.TempDir()
		depot := c.startDepotWith("depot", withDisk, c.net)
		c.startDispatcher(depot.Reader)
		time.Sleep(enrolment)
		c.stop(0)
		c.startDispatcher(depot.Reader)
		time.Sleep(time.Second)
		c.must(depot.Close())
		c.must(os.CopyFS(clone, os.DirFS(withDisk.DataDir)))
		c.start(0)
		c.awaitReady(0)

		other := c.startDepotWith("other", tidewater.ReceiverConfig{DataDir: clone}, c.net)
		if all := other.Status().GetProgress(); len(all) > 0 {
			t.Errorf("another depot misses %v", all)
		}
		c.must(other.Close())
		c.startDispatcher(c.startDepotWith("depot", withDisk, c.net).Reader)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{depot shared 1}]")
	})
}

func TestARetiredNameStaysSoWhenAnotherBegins(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		old := c.startDispatcher(depot.Reader)
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		old.stop()
		c.retire("depot/dispatch")
		for i := range 8 { // each at another point between two polls
			c.startNamed(fmt.Sprint("job-", i), depot.Reader)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), tidewater.ErrNotExpected.Error())
	})
}
