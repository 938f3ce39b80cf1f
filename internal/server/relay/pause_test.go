package relay_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/rigs/knownbug"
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
			time.Sleep(stream.DeliveryDeadline / 7)
			wantStale(false)
		}
		f.First().MissDeadline(subscribe.OfferLapses)
		wantStale(true)
		time.Sleep(stream.DeliveryDeadline)
		wantStale(false)
	})
}

func TestTheTicksOfACoreWithAnOldCatalogOutrankNoOthers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(1, 5)
		time.Sleep(stream.DeliveryDeadline)
		f.First().SetCatalogVersion(1)
		before := f.First().LastTick()
		time.Sleep(5 * stream.DeliveryDeadline)
		others := uint64(time.Now().Add(-stream.DeliveryDeadline).UnixNano())
		if tick := f.First().LastTick(); !tick.CatalogPending || tick.Stamp <= before.Stamp || tick.Stamp >= others {
			t.Errorf("its tick is %+v, after one stamped %d", tick, before.Stamp)
		}
	})
}

func TestACoreWithAnOldCatalogPassesAnothersLastTickAndNotItsNext(t *testing.T) {
	for _, lead := range []time.Duration{stream.DeliveryDeadline / 4, time.Hour} {
		virtual.Run(t, fmt.Sprint("which is ahead by ", lead), func(t *testing.T) {
			f := newFleet(t, 1, 8)
			f.commit(1, 5)
			time.Sleep(2*stream.DeliveryDeadline + stream.DeliveryDeadline/8)
			f.First().SetCatalogVersion(1)
			last := f.First().LastTick()
			last.Stamp += uint64(lead)
			if lead > stream.DeliveryDeadline { // no receiver reminds a core of less
				f.First().Remind(last)
				time.Sleep(stream.DeliveryDeadline / 2)
			} else {
				time.Sleep(stream.DeliveryDeadline)
			}
			if stamp := f.First().LastTick().Stamp; stamp <= last.Stamp || stamp >= last.Stamp+uint64(stream.DeliveryDeadline/2) {
				t.Errorf("its stamp is %v after the other's", time.Duration(stamp-last.Stamp))
			}
		})
	}
}

func TestAReceiverGetsABlockAgainThatItsOnlyCoreCannotWrite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(1, 1)
		r := f.receiver()
		first := f.app(r, tidewater.From(1))
		first.readTo(1, 1)
		for index := uint64(2); index <= 30; index++ { // None of these reaches the log.
			f.First().Publish(stream.Block{
				Header: stream.Header{Number: index, FirstIndex: index, Count: 1, LastClient: 1},
				Body:   stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: index, Data: f.data(index, 1)}),
			})
			first.readTo(index, 1)
			time.Sleep(stream.DeliveryDeadline)
		}
		f.app(f.subscriber(f.Addresses[0]), tidewater.From(2)).readTo(2, 1)
		ctx, cancel := context.WithTimeout(f.ctx, 5*stream.DeliveryDeadline)
		defer cancel()
		for _, err := range r.Subscribe(ctx, tidewater.From(2)) {
			knownbug.Always(t, "A receiver that reaches only a core with a hung disk cannot fetch recent commands again",
				"context deadline exceeded", err)
			break
		}
	})
}
