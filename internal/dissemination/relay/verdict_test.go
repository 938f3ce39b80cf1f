package relay_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestANodeThatIsCutOffGivesNoVerdict(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(10, 5)
		f.Restore(5)
		r := f.receiver()
		undone := tidewater.Position{Index: 40, Epoch: 1}
		readers := []subscribable{r, f.subscriber(r.Addr()), f.subscriber(f.Addresses[0])}
		for _, live := range []bool{true, false, true} {
			f.SetLive(live)
			time.Sleep(2 * stream.Promise)
			for i, s := range readers {
				ctx, cancel := context.WithTimeout(f.ctx, 5*stream.Promise)
				for _, err := range s.Subscribe(ctx, undone) {
					if _, told := errors.AsType[*tidewater.EpochError](err); told != live {
						t.Errorf("in touch: %v, and reader %d gets %v", live, i, err)
					}
				}
				cancel()
			}
		}
	})
}

func TestANodeThatHearsTheCoresAgainTellsOfAnUndoAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(10, 5)
		f.Restore(5)
		r := f.receiver()
		time.Sleep(2 * stream.Promise)
		f.SetLive(false)
		time.Sleep(2 * stream.Promise)
		f.SetLive(true)
		for r.Status().GetWaitingFor() != "" {
			time.Sleep(10 * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(f.ctx, stream.Promise)
		defer cancel()
		for _, err := range r.Subscribe(ctx, tidewater.Position{Index: 40, Epoch: 1}) {
			if _, told := errors.AsType[*tidewater.EpochError](err); !told {
				t.Errorf("the reader gets %v", err)
			}
		}
	})
}
