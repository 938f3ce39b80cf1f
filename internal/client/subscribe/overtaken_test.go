package subscribe_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// restarted is a depot that has only its newest block, until the cores are back.
type restarted struct {
	rewritten
	coresBack bool
}

func (r *restarted) Open() (subscribe.Cursor, error) { return r, nil }

func (r *restarted) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if !r.coresBack && at.Index <= uint64(len(r.blocks)) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return r.rewritten.Block(ctx, at)
}

// restore keeps so many commands.
func (r *restarted) restore(commands uint64) {
	was := r.blocks[0].Epoch
	epoch := was.Restored(commands + 1)
	epoch.Number, r.blocks = was.Number+10, r.blocks[:commands]
	for _, block := range r.blocks {
		block.Epoch = epoch
	}
}

func TestARestoreDuringTheSearchForAProofIsToldExactly(t *testing.T) {
	// Each restore keeps so many of the reader's five commands.
	for _, c := range []struct{ before, during uint64 }{{0, 1}, {0, 4}, {3, 1}} {
		synctest.Test(t, func(t *testing.T) {
			depot := &restarted{rewritten: rewritten{checks: true, now: 4}}
			depot.set(past{0, []uint64{1, 2, 3, 4, 5}})
			s, _ := subscribe.Open(depot, subscribe.Position{Index: 6, Epoch: 20, Proof: history.Proof{Proof: depot.blocks[4].Proof()}.Text()})
			defer s.Close()
			if c.before > 0 {
				depot.restore(c.before)
			}
			ctx, cancel := context.WithTimeout(t.Context(), stream.DeliveryDeadline)
			defer cancel()
			if _, err := s.Next(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("%+v: the search ended at once: %v", c, err)
			}
			depot.restore(c.during)
			depot.coresBack, depot.now = true, 9
			_, err := next(t, s)
			if undo, told := errors.AsType[*subscribe.EpochError](err); !told || undo.FirstIndex != c.during+1 {
				t.Errorf("%+v: got %v", c, err)
			}
		})
	}
}
