package core_test

// Await, where a stray begins with a snapshot.

import (
	"context"
	"io"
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

// withSnapshot starts a standby that has a worker of its own, and a snapshot at the index 2.
func withSnapshot(t *testing.T) (*cluster, *tidewater.Client, *tidewater.Receiver) {
	c, client, standby := withCommands(t, 2)
	c.startDispatcher(standby.Reader)
	c.publish(client, 2, []byte("state"))
	time.Sleep(enrolment)
	return c, client, standby
}

func TestAwaitMissesAStrayThatHasOnlyGotAPageOfASnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, client, standby := withSnapshot(t)
		caller := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
		page, err := tidewaterv1connect.NewSubscribeServiceClient(caller, "https://"+standby.Addr()).Read(c.ctx, connect.NewRequest(&v1.ReadRequest{
			Subscriber: &v1.Subscriber{Name: "dispatch", Instance: 7, Guest: true, Stray: true}, Snapshot: v1.SnapshotUse_SNAPSHOT_USE_NEWEST,
		}))
		if c.must(err); page.Msg.GetSnapshotChunk() == nil {
			t.Fatalf("it gets %v", page.Msg)
		}
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(2, ""), "[{depot unattended 0}]")
	})
}

func TestAwaitMissesAStrayThatLoadsASnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, client, standby := withSnapshot(t)
		own := c.startDepotWith("own", tidewater.ReceiverConfig{}, c.net)
		c.must(own.Close())
		stuck, goOn := context.WithCancel(c.ctx)
		defer goOn()
		c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).FromSnapshot(func(_ tidewater.Snapshot, state io.Reader) error {
			<-stuck.Done()
			_, err := io.Copy(io.Discard, state)
			return err
		}))
		time.Sleep(2 * enrolment)
		c.wantAwait(client, arrival(2, ""), "[{depot behind 0}]")
		goOn()
		c.startDepotWith("own", tidewater.ReceiverConfig{}, c.net)
		time.Sleep(2 * enrolment)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(3, ""), "yes at 2")
	})
}
