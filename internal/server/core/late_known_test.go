package core_test

import (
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

func TestAQuickRestartIsNotListedAsLateWhileTheDepotsCoreHangs(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		var cut virtual.Gate
		c := newClusterOn(t, 3, func(i int) transport.Network { return cutNetwork{virtual.Network(t), i == 0, &cut} })
		outside := cutNetwork{c.net, false, &cut}
		var depot *tidewater.Receiver
		for {
			depot = c.startDepotWith("depot", tidewater.ReceiverConfig{}, outside)
			time.Sleep(100 * time.Millisecond)
			if c.cores[0].Status().GetFleet().GetReporting() == 1 {
				break
			}
			c.must(depot.Close())
		}
		time.Sleep(2 * enrolment)
		cut.Shut()
		time.Sleep(6 * time.Second)
		c.must(depot.Close())
		c.startDepotWith("depot", tidewater.ReceiverConfig{}, outside)
		time.Sleep(2 * enrolment)
		cut.Open()
		time.Sleep(2 * enrolment)

		caller := transport.HTTPClientUntil(c.ctx, c.operator().Credentials, c.net, identity.Core)
		view, err := tidewaterv1connect.NewFleetServiceClient(caller, "https://"+c.addresses[1]).
			Fleet(c.ctx, connect.NewRequest(&v1.FleetRequest{}))
		c.must(err)
		if spells := view.Msg.GetHour().GetSpells(); len(spells) > 0 {
			failure = fmt.Errorf("a depot that was never down or late has the spells %v", spells)
		}
	})
	knownbug.Always(t, "A depot that restarts while its core hangs is listed as late", failure)
}
