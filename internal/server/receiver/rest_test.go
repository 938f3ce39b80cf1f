package receiver_test

import (
	"math/rand/v2"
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
		client, delivered := c.Client(), make(chan error, 1)
		go func() {
			for _, err := range depot.Subscribe(t.Context(), tidewater.From(1)) {
				delivered <- err
				return
			}
		}()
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

		time.Sleep(rand.N(time.Second)) // to any moment between two ticks
		network.moves.Add(1)            // so that none of its links works
		_, err := client.Submit(t.Context(), []byte("close depot 7"))
		check(t, err)
		began := time.Now()
		check(t, <-delivered)
		if took := time.Since(began); took > stream.DeliveryDeadline {
			t.Errorf("the first command took %v", took)
		}
	})
}
