package offer_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/rigs/offer"
)

func arrivals() offer.Arrivals {
	return offer.Arrivals{Random: rand.New(rand.NewPCG(1, 1)), To: 10 * time.Second, PerSecond: 100}
}

func TestAStallMovesNoArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := time.Now()
		var got []time.Duration
		var latest time.Duration
		for due := range (offer.Clock{Origin: origin}).Pace(t.Context(), arrivals()) {
			if time.Since(origin) < due {
				t.Fatalf("what was due at %v came at %v", due, time.Since(origin))
			}
			if got, latest = append(got, due), max(latest, time.Since(origin)-due); len(got) == 100 {
				time.Sleep(3 * time.Second)
			}
		}
		if !slices.Equal(got, slices.Collect(arrivals().All())) || len(got) < 900 || len(got) > 1100 || latest < 2900*time.Millisecond {
			t.Errorf("%d arrivals, up to %v late", len(got), latest)
		}
	})
}

func TestALoopEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if got := slices.Collect(offer.Clock{Origin: time.Now()}.Pace(ctx, arrivals())); got[len(got)-1] > 1100*time.Millisecond {
			t.Errorf("the last was due at %v", got[len(got)-1])
		}
	})
}
