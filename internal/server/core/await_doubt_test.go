package core_test

// Await, where the roster or a receiver's board may lack something.

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

func (c *cluster) startDepotWith(name string, config tidewater.ReceiverConfig, on transport.Network) *tidewater.Receiver {
	c.t.Helper()
	config.Credentials, config.Seeds = c.authority.File(identity.Receiver, name), c.addresses
	config.Listen = "127.0.0.9:7400"
	receiver, err := tidewater.StartReceiver(c.ctx, config, coretest.ReceiverOn(on))
	c.must(err)
	c.t.Cleanup(func() { c.must(receiver.Close()) })
	return receiver
}

func TestAwaitMissesTheDepotsThatARestoreHasMadeTheRosterForget(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		folder, withDisk := c.authorityFolder(), tidewater.ReceiverConfig{DataDir: t.TempDir()}
		for _, name := range []string{"closed", "joiner", "known", "relay", "steady"} {
			c.must(folder.Issue(identity.Request{Role: identity.Receiver, Validity: time.Hour}, []string{name}, false))
		}
		c.startDispatcher(c.startDepot("steady", "").Reader)
		closed, known, relay := c.startDepot("closed", ""), c.startDepotWith("known", withDisk, c.net), c.startDepot("relay", "")
		time.Sleep(enrolment)
		c.must(closed.Close())
		c.retire("closed")
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()

		joiner := c.startDepot("joiner", "")
		c.startDispatcher(joiner.Reader)
		c.startDispatcher(known.Reader)
		time.Sleep(enrolment)
		for _, depot := range []*tidewater.Receiver{joiner, known, relay} {
			c.must(depot.Close())
		}
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		_, err := c.operator().ExpectIssued(c.ctx, folder, c.addresses, time.Minute)
		c.must(err)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(2, ""), "[{closed silent 0} {joiner silent 0} {known silent 0} {relay silent 0}]")
		c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "despatch", Declared: true}, tidewater.ErrNotExpected.Error())

		c.retire("joiner")
		c.retire("closed") // It may have reopened after the backup.
		known, relay = c.startDepotWith("known", withDisk, c.net), c.startDepot("relay", "")
		c.wantAwait(client, arrival(2, ""), "[{known unattended 0} {relay unknown 0}]")
		c.expect("relay")
		c.wantAwait(client, arrival(2, ""), "[{known unattended 0}]")
		c.must(relay.Close())
		c.startDispatcher(known.Reader)
		c.wantAwait(client, arrival(2, ""), "[{known unknown 0}]")
		c.expect("known")
		c.expect(c.cores[0].Status().GetName())
		c.wantAwait(client, arrival(2, ""), "yes at 2")
	})
}

func (c *cluster) startDepotAtFirstCore(name string, on transport.Network) *tidewater.Receiver {
	for {
		depot := c.startDepotWith(name, tidewater.ReceiverConfig{}, on)
		time.Sleep(100 * time.Millisecond)
		if c.cores[0].Status().GetFleet().GetReporting() == 1 {
			return depot
		}
		c.must(depot.Close())
	}
}

func TestNoNameIsRetiredBecauseItsDepotsCoreHangs(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var cut virtual.Gate
		c := newClusterOn(t, 3, func(i int) transport.Network { return cutNetwork{virtual.Network(t), i == 0, &cut} })
		client, depot := c.dial(), c.startDepotAtFirstCore("depot", cutNetwork{c.net, false, &cut})
		c.startDispatcher(depot.Reader)
		time.Sleep(enrolment)
		cut.Shut()
		defer cut.Open()
		change := &v1.ChangeRosterRequest{Retire: []string{"depot/dispatch"}}
		if o := c.operator().ChangeRoster(c.ctx, c.addresses[1:2], change)[0]; o.Err != nil && o.Code != connect.CodeUnavailable {
			t.Errorf("retire gives %v", o.Err)
		}
		c.must(depot.Close())
		c.wantAwait(client, arrival(1, ""), "[{depot silent 0}]")
	})
}

func TestAwaitWaitsForWhatAHungCoreMayHaveHeard(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var cut virtual.Gate
		c := newClusterOn(t, 3, func(i int) transport.Network { return cutNetwork{virtual.Network(t), i == 0, &cut} })
		depot := c.startDepotAtFirstCore("new", cutNetwork{c.net, false, &cut})
		for {
			steady := c.startDepot("steady", "")
			time.Sleep(100 * time.Millisecond)
			if c.cores[0].Status().GetFleet().GetReporting() == 1 {
				c.startDispatcher(steady.Reader)
				break
			}
			c.must(steady.Close())
		}
		client := c.dial()
		time.Sleep(enrolment)
		cut.Shut()
		defer cut.Open()
		c.startDispatcher(depot.Reader).stuckAt.Store(1)
		c.submit(client, 1, 10)
		c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: 20 * time.Second}, "[{new behind 0}]")
	})
}

func TestAwaitCountsADepotInItsNewZoneAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, moved := c.dial(), c.startDepot("moved", "east")
		c.startDispatcher(moved.Reader)
		c.startDispatcher(c.startDepot("steady", "west").Reader)
		time.Sleep(enrolment)
		c.must(moved.Close())
		c.submit(client, 1, 10)
		c.startDepot("other", "") // After this metadata change the core rests.
		time.Sleep(100 * time.Millisecond)
		c.startDepot("moved", "west")
		time.Sleep(100 * time.Millisecond)
		c.wantAwait(client, arrival(1, "west"), "[{moved unattended 0}]")
	})
}

func TestAwaitMissesAHungWorkerAfterItsReceiverRestarts(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, depot := c.dial(), c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
		c.startDispatcher(c.readerAs("ada", depot).Worker("slow")).stuckAt.Store(2)
		time.Sleep(250 * time.Millisecond)
		c.startDispatcher(c.readerAs("ada", depot).Worker("fast"))
		c.submit(client, 2, 10)
		time.Sleep(enrolment)
		for i := range 5 {
			c.must(depot.Close())
			time.Sleep(time.Duration(i) * 100 * time.Millisecond)
			depot = c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
			c.wantAwait(client, arrival(2, ""), "[{depot behind 1}]")
		}
	})
}

func TestAwaitMissesTheSlowerOfTwoWhoAreBetweenCalls(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 3, 10)
		time.Sleep(enrolment)
		caller := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
		service := tidewaterv1connect.NewSubscribeServiceClient(caller, "https://"+depot.Addr())
		epoch := c.cores[0].Status().GetEpoch()
		read := func(who *v1.Subscriber, next uint64) {
			_, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{Subscriber: who, FromIndex: next, Epoch: epoch}))
			c.must(err)
		}
		report := func(who *v1.Subscriber, next uint64) {
			_, err := service.Report(c.ctx, connect.NewRequest(&v1.ReportRequest{Subscriber: who, NextIndex: next, Epoch: epoch}))
			c.must(err)
		}
		for _, call := range []func(*v1.Subscriber, uint64){read, report} {
			call(&v1.Subscriber{Name: "dispatch", Worker: "a", Instance: 1}, 2)
			call(&v1.Subscriber{Name: "dispatch", Worker: "b", Instance: 2}, 3)
			c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch"}, "[{depot behind 1}]")
		}
	})
}
