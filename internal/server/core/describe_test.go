package core_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestStatusMissesACoreOnlyAfterMoreThanAMoment(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cut := new(virtual.Gate)
		c := newClusterOn(t, 3, func(core int) transport.Network {
			return cutNetwork{Network: virtual.Network(t), first: core == 0, cut: cut}
		})
		connected := func() bool { return c.cores[1].Status().GetAgreement().GetCores()[0].GetConnected() }
		time.Sleep(5 * time.Second)
		cut.Shut()
		defer cut.Open()
		time.Sleep(stream.DeliveryDeadline * 2 / 5)
		if !connected() {
			t.Error("a core is missed after a moment's silence")
		}
		time.Sleep(stream.DeliveryDeadline)
		if connected() {
			t.Error("a core that is cut off is not missed")
		}
	})
}
