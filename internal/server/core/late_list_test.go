package core_test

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
)

func TestAQuickRestartIsNotListedAsLateWhileTheDepotsCoreHangs(t *testing.T) {
	if spells := spellsOfARestartInAHang(t, 0); len(spells) > 0 {
		t.Errorf("a depot that was never down or late has the spells %v", spells)
	}
}

func TestADepotThatStaysDownIsListedAsLateAlthoughItsCoreHangs(t *testing.T) {
	spells := spellsOfARestartInAHang(t, 20*time.Second)
	if len(spells) != 1 || spells[0].GetWorstLagSeconds() < 12 || spells[0].GetWorstLagSeconds() > 22 {
		t.Errorf("a depot that was down for 20 s has the spells %v", spells)
	}
}

// spellsOfARestartInAHang stops a depot for a while, 6 s after its core was cut off.
func spellsOfARestartInAHang(t *testing.T, down time.Duration) (spells []*v1.Spell) {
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
		time.Sleep(down)
		c.startDepotWith("depot", tidewater.ReceiverConfig{}, outside)
		time.Sleep(2 * enrolment)
		cut.Open()
		time.Sleep(2 * enrolment)

		caller := transport.HTTPClientUntil(c.ctx, c.operator().Credentials, c.net, identity.Core)
		view, err := tidewaterv1connect.NewFleetServiceClient(caller, "https://"+c.addresses[1]).
			Fleet(c.ctx, connect.NewRequest(&v1.FleetRequest{}))
		c.must(err)
		spells = view.Msg.GetHour().GetSpells()
	})
	return spells
}
