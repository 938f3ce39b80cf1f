package relay_test

import (
	"slices"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/dissemination/gossip"
	"tidewater.example/tidewater/internal/dissemination/relay"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/node"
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
