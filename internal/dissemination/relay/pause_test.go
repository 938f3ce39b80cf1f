package relay_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestANodeThatResumesDoubtsItsSnapshots(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(1, 5)
		wantStale := func(want bool) {
			t.Helper()
			if _, stale, err := f.First().Line(f.ctx, ""); err != nil || stale != want {
				t.Fatalf("stale: %v, want %v: %v", stale, want, err)
			}
		}
		for range 100 {
			time.Sleep(stream.Promise / 7)
			wantStale(false)
		}
		f.First().MissDeadline(subscribe.OfferLapses)
		wantStale(true)
		time.Sleep(stream.Promise)
		wantStale(false)
	})
}

func TestTheTicksOfACoreWithAnOldCatalogOutrankNoOthers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(1, 5)
		time.Sleep(stream.Promise)
		f.First().SetCatalogVersion(1)
		before := f.First().LastTick()
		time.Sleep(5 * stream.Promise)
		others := uint64(time.Now().Add(-stream.Promise).UnixNano())
		if tick := f.First().LastTick(); !tick.CatalogPending || tick.Stamp <= before.Stamp || tick.Stamp >= others {
			t.Errorf("its tick is %+v, after one stamped %d", tick, before.Stamp)
		}
	})
}
