package receiver_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/stream"
)

func TestAnIdleDepotMovesFewBytesAndStaysReady(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		seeds := []string{startHub(t, c, "hub-1").Addr(), startHub(t, c, "hub-2").Addr()}
		network := wallAround(c.Network, seeds...)
		depot := startDepot(t, c, "depot", network, seeds...)
		time.Sleep(3 * time.Minute)

		const watched = 5 * time.Minute
		before := network.bytes.Load()
		for range watched / time.Second {
			time.Sleep(time.Second)
			if waits := depot.Status().GetWaitingFor(); waits != "" {
				t.Fatal(waits)
			}
		}
		if daily := (network.bytes.Load() - before) * int64(24*time.Hour/watched) / 1e6; daily >= 100 {
			t.Errorf("it moves %d MB a day", daily)
		}

		network.moves.Add(1) // so that none of its links works
		last, began := submit(t, c, 1), time.Now()
		for _, err := range depot.Subscribe(t.Context(), tidewater.From(last)) {
			check(t, err)
			break
		}
		if took := time.Since(began); took > stream.DeliveryDeadline {
			t.Errorf("the first command took %v", took)
		}
	})
}
