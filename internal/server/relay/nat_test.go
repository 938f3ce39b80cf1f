package relay_test

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/relay"
)

// privateAddress is one that no node can dial, and that several have.
const privateAddress = "127.0.0.1:1"

func TestDepotsWithOnePrivateAddressAreAllFed(t *testing.T) {
	virtual.Test(t, testDepotsWithOnePrivateAddressAreAllFed)
}

func testDepotsWithOnePrivateAddressAreAllFed(t *testing.T) {
	f := newFleet(t, 1, 8)
	var depots []*tidewater.Receiver
	for range 8 {
		depots = append(depots, f.receiverWith(tidewater.ReceiverConfig{Seeds: f.Addresses, Advertise: privateAddress}, nil))
	}
	f.commit(4, 1)
	for _, r := range depots {
		f.app(r, tidewater.From(1)).readTo(4, 1)
	}
	f.await("all to have a link at once", func() bool {
		return !slices.ContainsFunc(depots, func(r *tidewater.Receiver) bool { return len(r.Status().GetNeighbors()) == 0 })
	})
}

func TestALiarDoesNotHaveOthersWithItsAddressShunned(t *testing.T) {
	virtual.Test(t, testALiarDoesNotHaveOthersWithItsAddressShunned)
}

func testALiarDoesNotHaveOthersWithItsAddressShunned(t *testing.T) {
	f := newFleet(t, 1, 8)
	parent := f.receiver()
	conn, err := f.neighbor().Dial(f.ctx, parent.Addr(), node.Gossip)
	if err != nil {
		t.Fatal(err)
	}
	conn.Send(relay.MessageFrame(&gossip.Hello{Address: privateAddress}))
	conn.Send(relay.WarrantFrame([]byte("no warrant")))
	f.await("the shunning", func() bool {
		return slices.ContainsFunc(parent.Status().GetDecisions(), func(d *v1.Decision) bool { return strings.HasPrefix(d.GetText(), "shunned ") })
	})

	honest := f.neighbor()
	if conn, err = honest.Dial(f.ctx, parent.Addr(), node.Gossip); err != nil {
		t.Fatal(err)
	}
	conn.Send(relay.MessageFrame(&gossip.Hello{Address: privateAddress}))
	f.await("the honest one's link", func() bool {
		select {
		case <-conn.Done():
			t.Fatalf("it was turned away: %v", conn.Err())
		default:
		}
		return slices.ContainsFunc(parent.Status().GetNeighbors(), func(n *v1.Neighbor) bool { return n.GetName() == honest.Name() })
	})
}
