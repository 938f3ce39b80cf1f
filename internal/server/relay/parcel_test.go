package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/relay"
)

type unshared struct{}

func (unshared) Release() {}

func TestBadBytesEndALinkButGetTheSenderShunnedOnlyIfTLSVouchesForThem(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		child, bad := f.receiver(), relay.WarrantFrame(make([]byte, 10_000))
		for _, inParcel := range []bool{true, false} {
			conn, err := f.neighbor().Dial(f.ctx, child.Addr(), node.Gossip)
			if err != nil {
				t.Fatal(err)
			}
			conn.Send(relay.MessageFrame(&gossip.Hello{Address: privateAddress}))
			if inParcel {
				conn.SendParcel(nil, unshared{}, new(transport.Parcel), nil, bad)
			} else {
				conn.Send(bad)
			}
			for err == nil {
				_, err = conn.Receive(nil)
			}
			shunned := slices.ContainsFunc(child.Status().GetDecisions(), func(d *v1.Decision) bool {
				return strings.HasPrefix(d.GetText(), "shunned ")
			})
			if shunned == inParcel {
				t.Errorf("in a parcel: %v; shunned: %v", inParcel, shunned)
			}
		}
	})
}

func TestAForgerOfParcelsCannotCallAgainForAWhile(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		child, forger := f.receiver(), f.neighbor()
		// call returns how long the child keeps the link.
		call := func(forge bool) time.Duration {
			conn, err := forger.Dial(f.ctx, child.Addr(), node.Gossip)
			if err != nil {
				t.Fatal(err)
			}
			began := time.Now()
			if conn.Send(relay.MessageFrame(&gossip.Hello{Address: privateAddress})); forge {
				conn.SendParcel(nil, unshared{}, new(transport.Parcel), nil, relay.WarrantFrame(make([]byte, 10_000)))
			}
			for err == nil {
				_, err = conn.Receive(nil)
			}
			return time.Since(began)
		}
		call(true)
		if kept := call(false); kept >= time.Second/2 {
			t.Errorf("its next link lasted %v", kept)
		}
		time.Sleep(time.Minute)
		if kept := call(false); kept < time.Second/2 {
			t.Errorf("a minute later, its link lasted only %v", kept)
		}
	})
}
