package core_test

import (
	"slices"
	"strings"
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

// A revoked receiver is cut off before it hears why, so it cannot tell its readers.
func TestTheReaderOfOneReceiverLearnsOfItsRevocationFromACore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		depot := c.receiver()
		c.submit(c.dial(), 1, 10)
		var revokedAt time.Time
		for _, err := range c.subscriber(depot.Addr()).Subscribe(c.ctx, tidewater.From(1)) {
			if err != nil {
				took := time.Since(revokedAt)
				if !strings.Contains(err.Error(), "depot is revoked") || took > 6*stream.DeliveryDeadline {
					t.Errorf("got %v after %v", err, took)
				}
				return
			}
			time.Sleep(stream.DeliveryDeadline)
			revokedAt = time.Now()
			revocation, err := c.authority.Revoke("depot", revokedAt)
			c.must(err)
			c.must(c.operator().Revoke(c.ctx, c.addresses[:1], revocation)[0].Err)
		}
		t.Error("the subscription ended without an error")
	})
}

func TestACoreNamesTheOthersAsItsReferences(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		http := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "app"), c.net, identity.Core)
		call, err := tidewaterv1connect.NewSubscribeServiceClient(http, "https://"+c.addresses[0]).
			Subscribe(c.ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: 1, SignedBlocks: true}))
		c.must(err)
		defer func() { _ = call.Close() }()
		if !call.Receive() {
			t.Fatal(call.Err())
		}
		if named := call.Msg().GetReferences(); !slices.Equal(named, c.addresses[1:]) {
			t.Errorf("it names %v of %v", named, c.addresses)
		}
	})
}
