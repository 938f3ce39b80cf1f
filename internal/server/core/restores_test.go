package core_test

// Readers that have lost nothing, and must not be told to undo anything.

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestABarePositionOutlastsSeveralRestores(t *testing.T) {
	virtual.Test(t, testABarePositionOutlastsSeveralRestores)
}

func testABarePositionOutlastsSeveralRestores(t *testing.T) {
	c := newCluster(t, 1)
	var stored []tidewater.Position
	var past tidewater.Position // what the first restore undoes
	for n := range 4 {
		if n == 2 {
			c.blackout()
		}
		next := c.advance()
		stored = append(stored, tidewater.Position{Index: next.Index, Epoch: next.Epoch})
		backup := c.backUp()
		if n == 0 {
			past = c.advance()
			delete(c.committed, past.Index-1)
		}
		c.stop(0)
		c.restore(backup, 0)
	}
	c.advance()
	reader := c.subscriber(c.addresses[0]).Reader
	for _, at := range stored {
		if got, err := c.first(reader, at); err != nil || got.Index != at.Index {
			t.Errorf("from %+v came index %d and the error %v", at, got.Index, err)
		}
	}
	_, err := c.first(reader, past)
	if undo, is := errors.AsType[*tidewater.EpochError](err); !is || undo.FirstIndex != past.Index-1 {
		t.Errorf("from %+v came the error %v", past, err)
	}
}

func TestACoreThatIsNotLevelDoesNotVouchForItsLogAsItLeaves(t *testing.T) {
	virtual.Test(t, testACoreThatIsNotLevelDoesNotVouchForItsLogAsItLeaves)
}

func testACoreThatIsNotLevelDoesNotVouchForItsLogAsItLeaves(t *testing.T) {
	c := newCluster(t, 3)
	next := c.advance()
	c.stop(1, 2)
	client := transport.HTTPClient(c.authority.Credentials(identity.Client, "reader"), c.net, identity.Core)
	defer client.CloseIdleConnections()
	service := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+c.addresses[0])
	stale := func() bool {
		page, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: next.Index}))
		c.must(err)
		return page.Msg.GetStale()
	}
	for !stale() {
		time.Sleep(time.Millisecond)
	}
	c.cores[0].BeginLeaving()
	c.awaitWaiting(0, "shutting down")
	for until := time.Now().Add(stream.DeliveryDeadline / 4); time.Now().Before(until); {
		if !stale() {
			t.Fatal("it tells its readers that it is current")
		}
	}
}
