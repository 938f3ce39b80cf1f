package core_test

// Where await still says yes, although an application has not applied the command.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// falseYes returns an error for a yes. Any other answer must name the one straggler.
func (c *cluster) falseYes(client *tidewater.Client, index uint64, straggler string) error {
	c.t.Helper()
	_, err := client.Await(c.ctx, arrival(index, ""))
	if err == nil {
		return fmt.Errorf("await said yes, although %s has not applied %d", straggler, index)
	}
	late, ok := errors.AsType[*tidewater.StragglersError](err)
	if !ok || len(late.Stragglers) != 1 || late.Stragglers[0].Depot != straggler {
		c.t.Errorf("await gave %v, want the straggler %s", err, straggler)
	}
	return nil
}

func TestAwaitMissesTheSlowerOfTwoWorkersWithoutAnInstance(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 3, 10)
		time.Sleep(enrolment)
		epoch := c.cores[0].Status().GetEpoch()
		for _, next := range []uint64{2, 3} {
			worker := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
			service := tidewaterv1connect.NewSubscribeServiceClient(worker, "https://"+depot.Addr(), connect.WithProtoJSON())
			request := &v1.ReadRequest{Subscriber: &v1.Subscriber{Name: "dispatch"}, FromIndex: next, Epoch: epoch}
			_, err := service.Read(c.ctx, connect.NewRequest(request))
			c.must(err)
		}
		failure = c.falseYes(client, 2, "depot")
	})
	knownbug.Always(t, "`await` takes workers without an `instance` for one", failure)
}

func TestAwaitMissesAWorkerThatHasEndedBesideAnother(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.startDispatcher(c.readerAs("ada", depot))
		second := c.startDispatcher(c.readerAs("ada", depot))
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		second.stop()
		c.submit(client, 1, 10)
		c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch", Timeout: time.Second}, "[{depot behind 1}]")
		failure = c.falseYes(client, 2, "depot")
	})
	knownbug.Always(t, "`await` forgets a dead worker while another of its name runs", failure)
}

func TestAwaitMissesASubscriptionThatNeitherTheBackupNorItsReceiverRecalls(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.startDispatcher(c.startDepot("steady", "").Reader)
		diskless := c.startDepot("diskless", "")
		time.Sleep(enrolment)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()

		c.startDispatcher(diskless.Reader)
		time.Sleep(enrolment)
		c.must(diskless.Close())
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(2, ""), "[{diskless silent 0}]")
		c.startDepot("diskless", "")
		failure = c.falseYes(client, 2, "diskless")
	})
	knownbug.Always(t, "After a restore, `await` can miss a receiver that has no data folder", failure)
}
