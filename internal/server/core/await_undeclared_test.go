package core_test

// Await and the retention, where a worker's own node cannot have it declared, or has gone for good.

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

// cutFromDepot holds up the connections that a core makes to the depot of startDepotWith.
type cutFromDepot struct {
	transport.Network
	cut *virtual.Gate
}

func (n cutFromDepot) Dial(ctx context.Context, address string) (net.Conn, error) {
	if strings.HasSuffix(address, ":7400") {
		return cutNetwork{n.Network, true, n.cut}.Dial(ctx, address)
	}
	return n.Network.Dial(ctx, address)
}

// fill declares as many workers as a node has room for. Nobody runs them, so they hold a retention back.
func (c *cluster) fill(node string) (jobs []string) {
	for i := range metadata.MaxSubscriptions {
		jobs = append(jobs, fmt.Sprint(node, "/job-", i))
	}
	c.must(c.operator().ChangeRoster(c.ctx, c.addresses[:1], &v1.ChangeRosterRequest{Expect: jobs})[0].Err)
	return jobs
}

func TestAWorkerThatBeginsAtACutOffDepotCountsAtItsStandby(t *testing.T) {
	for _, before := range []string{"unknown", "retired during the cut"} {
		virtual.Run(t, before, func(t *testing.T) {
			var line virtual.Gate
			c := newClusterOn(t, 1, func(int) transport.Network { return cutFromDepot{virtual.Network(t), &line} })
			c.retainOnAll(store.Retention{Age: 2 * time.Second})
			own, standby := c.startDepotWith("own", tidewater.ReceiverConfig{}, cutNetwork{c.net, true, &line}), c.cores[0].Status().GetName()
			c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
			if before != "unknown" {
				c.expect("own/dispatch")
			}
			time.Sleep(enrolment)
			line.Shut()
			defer line.Open()
			time.Sleep(2 * enrolment)
			if before != "unknown" {
				c.retire("own/dispatch")
			}
			worker := c.startDispatcher(c.subscriber(own.Addr(), c.addresses[0]).Reader)
			worker.stuckAt.Store(2)
			time.Sleep(2 * enrolment)
			client := c.dial()
			c.submitApart(client, 3)
			c.wantAwait(client, arrival(2, ""), "[{"+standby+" behind 1}]")
			time.Sleep(20 * time.Second)
			c.check(0, 2)

			line.Open()
			time.Sleep(2 * enrolment)
			c.wantAwait(client, arrival(2, ""), "[{own behind 1}]")
			worker.stuckAt.Store(0)
			c.wantAwait(client, arrival(3, ""), "yes at 2")
		})
	}
}

func TestAWorkerThatBeginsAtACutOffCoreCountsAtItsStandby(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		standby := c.startDepot("standby", "")
		c.startDispatcher(standby.Reader)
		time.Sleep(enrolment)
		c.stop(1, 2)
		time.Sleep(enrolment)
		worker := c.startDispatcher(c.subscriber(c.addresses[0], standby.Addr()).Reader)
		time.Sleep(enrolment)
		c.stop(0)
		c.start(1)
		c.start(2)
		c.awaitReady(1)
		worker.stuckAt.Store(1)
		time.Sleep(2 * enrolment)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{standby behind 0}]")
	})
}

func TestARetentionWaitsForTheWorkerOfARemovedCore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.retainOnAll(store.Retention{Age: 2 * time.Second})
		name := c.cores[2].Status().GetName()
		worker := c.startDispatcher(c.subscriber(c.addresses[2], c.addresses[0]).Reader)
		worker.stuckAt.Store(1)
		time.Sleep(enrolment)
		c.submitApart(c.dial(), 3)
		c.stop(2)
		c.remove(2)
		client := c.dial()
		time.Sleep(20 * time.Second)
		c.check(0, 1)
		c.wantAwait(client, arrival(1, ""), "[{"+name+" silent 0}]")
		worker.stop()
		c.retire(name + "/dispatch")
		c.awaitOldest(0, 4)
	})
}

func TestAWorkerAtAStandbyCountsThoughItsDepotHasNoRoom(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, withDisk := newCluster(t, 1), tidewater.ReceiverConfig{DataDir: t.TempDir()}
		client, own, standby := c.dial(), c.startDepotWith("own", withDisk, c.net), c.startDepot("standby", "")
		c.startDispatcher(standby.Reader)
		c.fill("own")
		time.Sleep(enrolment)
		c.must(own.Close())
		worker := c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).Reader)
		time.Sleep(enrolment)
		own = c.startDepotWith("own", withDisk, c.net)
		time.Sleep(enrolment)
		worker.stop()
		time.Sleep(enrolment)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{own crowded 0} {standby unattended 0}]")
		c.must(own.Close())
		c.wantAwait(client, arrival(1, ""), "[{standby unattended 0}]")
	})
}

func TestAWorkerThatFoundNoRoomIsMissedAfterItHasEnded(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, withDisk := newCluster(t, 1), tidewater.ReceiverConfig{DataDir: t.TempDir()}
		client, depot := c.dial(), c.startDepotWith("depot", withDisk, c.net)
		c.startDispatcher(c.startDepot("steady", "").Reader)
		jobs := c.fill("depot")
		time.Sleep(enrolment)
		worker := c.startDispatcher(depot.Reader)
		time.Sleep(enrolment)
		worker.stop()
		time.Sleep(enrolment)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{depot crowded 0}]")
		c.must(depot.Close())
		c.startDepotWith("depot", withDisk, c.net)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{depot crowded 0}]")

		c.retire(jobs[0])
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(1, ""), "[{depot unattended 0}]")
		c.retire("depot/dispatch")
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}

func TestARetentionWaitsForAWorkerThatFoundNoRoom(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.retainOnAll(store.Retention{Age: 2 * time.Second})
		depot := c.startDepot("depot", "")
		for i := range metadata.MaxSubscriptions {
			c.startNamed(fmt.Sprint("job-", i), depot.Reader)
		}
		time.Sleep(enrolment)
		worker := c.startDispatcher(depot.Reader)
		worker.stuckAt.Store(2)
		c.submitApart(c.dial(), 3)
		time.Sleep(30 * time.Second)
		c.check(0, 2)
		worker.stuckAt.Store(0)
		c.awaitOldest(0, 4)
	})
}

func TestADeclaredGuestIsForgottenAtItsStandby(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		own, standby := c.startDepot("own", ""), c.startDepot("standby", "")
		guest := c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).Reader)
		time.Sleep(enrolment)
		c.must(own.Close())
		time.Sleep(enrolment)
		if all := standby.Status().GetProgress(); len(all) != 1 || all[0].GetName() != "" {
			t.Errorf("beside its guest, the standby shows %v", all)
		}
		guest.stop()
		time.Sleep(time.Second)
		if all := standby.Status().GetProgress(); len(all) > 0 {
			t.Errorf("after its guest, the standby shows %v", all)
		}
	})
}
