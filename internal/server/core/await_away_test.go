package core_test

// Await, where a worker's own node knows little of it.

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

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
		c.must(c.wrongYes(client, 1))
	})
}

func TestAStrayThatHasGoneIsMissedInEveryZoneUntilItIsRetired(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, own, standby := c.dial(), c.startDepot("own", "west"), c.startDepot("standby", "east")
		c.startDispatcher(c.startDepot("steady", "west").Reader)
		c.must(own.Close())
		c.submit(client, 1, 10)
		for range 2 {
			guest := c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).Reader)
			time.Sleep(enrolment)
			guest.stop()
			time.Sleep(2 * enrolment)
			c.wantAwait(client, arrival(1, "west"), "[{standby guest 0}]")
			c.retire("standby/dispatch")
			c.wantAwait(client, arrival(1, "west"), "yes at 1")
		}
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

func TestAStandbyTellsTheKeysOfAWorkerThatReportsNone(t *testing.T) {
	for keys, want := range map[string]string{"west/": "yes at 1", "w": "yes at 1", "east/": "[{own short 1}]"} {
		virtual.Run(t, keys, func(t *testing.T) {
			c := newCluster(t, 1)
			client, own, standby := c.dial(), c.startDepot("own", ""), c.startDepot("standby", "")
			west := c.startDispatcher(c.readerAs("ada", own).Keys("west/"))
			c.submit(client, 1, 10)
			time.Sleep(enrolment)
			west.stop()

			worker := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
			call, err := tidewaterv1connect.NewSubscribeServiceClient(worker, "https://"+standby.Addr()).Subscribe(c.ctx,
				connect.NewRequest(&v1.SubscribeRequest{Keys: []string{keys}, Subscriber: &v1.Subscriber{Name: "dispatch", Instance: 7, Guest: true}}))
			c.must(err)
			defer func() { _ = call.Close() }()
			report := &v1.ReportRequest{Subscriber: &v1.Subscriber{Name: "dispatch", Instance: 7}, NextIndex: 2, Epoch: c.cores[0].Status().GetEpoch()}
			go func() {
				for wake.After(c.ctx, time.Second) == nil {
					_, _ = tidewaterv1connect.NewSubscribeServiceClient(worker, "https://"+own.Addr()).Report(c.ctx, connect.NewRequest(report))
				}
			}()
			time.Sleep(enrolment)
			c.wantAwait(client, arrival(1, ""), want)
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
		c.startDispatcher(depot.Keys("north/"))
		south := c.startDispatcher(depot.Keys("south/"))
		time.Sleep(enrolment)
		south.stop()
		c.start(0)
		time.Sleep(2 * enrolment)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{depot short 1}]")
	})
}

func TestAWorkerThatRunsJustAfterARetirementIsMissed(t *testing.T) {
	for want, alone := range map[string]bool{"[{depot short 1}]": false, "[{depot unattended 0}]": true} {
		virtual.Run(t, want, func(t *testing.T) {
			c := newCluster(t, 1)
			client, depot := c.dial(), c.startDepot("depot", "")
			c.startDispatcher(c.startDepot("steady", "").Reader)
			north := c.startDispatcher(depot.Keys("north/"))
			if time.Sleep(enrolment); alone {
				north.stop()
			}
			time.Sleep(enrolment)
			c.retire("depot/dispatch")
			south := c.startDispatcher(depot.Keys("south/"))
			time.Sleep(time.Millisecond)
			south.stop()
			time.Sleep(enrolment)
			c.submit(client, 1, 10)
			c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: 2 * enrolment}, want)
		})
	}
}
