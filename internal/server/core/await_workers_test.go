package core_test

// Await, where several workers may share a name at one depot.

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// readAs makes one call in JSON, on a connection of its own.
func (c *cluster) readAs(instance uint64, depot *tidewater.Receiver, next uint64) {
	c.t.Helper()
	life, hangUp := context.WithCancel(c.ctx)
	defer hangUp()
	worker := transport.HTTPClientUntil(life, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
	service := tidewaterv1connect.NewSubscribeServiceClient(worker, "https://"+depot.Addr(), connect.WithProtoJSON())
	_, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{
		Subscriber: &v1.Subscriber{Name: "dispatch", Instance: instance},
		FromIndex:  next, Epoch: c.cores[0].Status().GetEpoch(),
	}))
	c.must(err)
}

func TestAwaitMissesTheSlowerOfTwoWorkersWithoutAnInstance(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 3, 10)
		time.Sleep(enrolment)
		c.readAs(0, depot, 2)
		c.readAs(0, depot, 3)
		c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch", Timeout: time.Second}, "[{depot behind 1}]")
		c.wantAwait(client, arrival(2, ""), "[{depot ")
		c.readAs(7, depot, 3)
		c.wantAwait(client, arrival(2, ""), "[{depot short 2}]")
	})
}

func TestAwaitMissesAWorkerThatHasEndedBesideAnother(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
		c.startDispatcher(c.readerAs("ada", depot))
		second := c.startDispatcher(c.readerAs("ada", depot))
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		second.stop()
		c.submit(client, 1, 10)
		c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch", Timeout: time.Second}, "[{depot behind 1}]")
		c.wantAwait(client, arrival(2, ""), "[{depot short 2}]")

		c.must(depot.Close())
		depot = c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
		c.wantAwait(client, arrival(2, ""), "[{depot short 2}]")
		second = c.startDispatcher(c.readerAs("ada", depot))
		c.wantAwait(client, arrival(2, ""), "yes at 1")

		second.stop()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(3, ""), "[{depot short 3}]")
		c.retire("depot/dispatch")
		time.Sleep(2 * enrolment)
		c.wantAwait(client, arrival(3, ""), "yes at 1")
	})
}

func TestAwaitTakesARestartedWorkerForTheSameOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client := c.dial()
		inside, streamed, polled := c.startDepot("inside", ""), c.startDepot("streamed", ""), c.startDepot("polled", "")
		c.startDispatcher(c.readerAs("ada", streamed))
		time.Sleep(enrolment)
		for index := uint64(1); index <= 4; index++ {
			own, remote := c.startDispatcher(inside.Reader), c.startDispatcher(c.readerAs("ada", streamed))
			c.submit(client, 1, 10)
			c.readAs(index, polled, index+1)
			for range 3 { // The one before counts until it has been silent for 5 s.
				c.readAs(index, polled, index+1)
			}
			c.wantAwait(client, arrival(index, ""), "yes at 3")
			own.stop()
			remote.stop()
		}
	})
}
