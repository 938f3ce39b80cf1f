package sim_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/sim"
)

func TestEventsRunByTimeThenByArrival(t *testing.T) {
	type event struct {
		at time.Duration
		id int
	}
	var kernel sim.Kernel
	var want, got []event
	random := rand.New(rand.NewPCG(1, 2))
	for id := range 2000 {
		e := event{time.Duration(random.IntN(100)), id}
		want = append(want, e)
		kernel.At(e.at, func() { got = append(got, event{kernel.Now(), id}) })
	}
	slices.SortStableFunc(want, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	kernel.RunUntil(50)
	if last := got[len(got)-1].at; last != 50 {
		t.Fatalf("running until 50 stopped at %d", last)
	}
	kernel.RunUntil(200)
	if !slices.Equal(got, want) || kernel.Now() != 200 || kernel.Len() != 0 {
		t.Fatalf("wrong order, or %d events left at %d", kernel.Len(), kernel.Now())
	}
}
