package subscribe_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

func TestAPositionIsProvedOrUndoneAfterAnyNumberOfBlackouts(t *testing.T) {
	// Epoch 100 ends at index 9. Branch 100+n has the ten indexes from 10n on.
	epoch, branch := stream.Epoch{Number: 100, FirstIndex: 1}, stream.Branch{}
	undoneFrom := func(index, number uint64) uint64 {
		if e, ok := errors.AsType[*subscribe.EpochError](subscribe.Position{Index: index, Epoch: number}.Prove(epoch, branch)); ok {
			return e.FirstIndex
		}
		return 0
	}
	for last := uint64(1); last <= 2*stream.MaxForks; last++ {
		branch = branch.Next(100+last, stream.Header{Number: last, FirstIndex: 10 * last, Lease: stream.LeaseClock{Time: 1}})
		for n := range last {
			end := 10 * (n + 1)
			want := [2]uint64{0, end}
			if last-n > stream.MaxForks {
				want = [2]uint64{1, 1}
			}
			if got := [2]uint64{undoneFrom(end, 100+n), undoneFrom(end+1, 100+n)}; got != want {
				t.Errorf("after %d blackouts, readers at and past the end of branch %d undo from %v, want %v", last, n, got, want)
			}
			if admitted, err := (subscribe.Position{Index: end, Epoch: 100 + n}).Admits(epoch, branch); !admitted {
				t.Errorf("after %d blackouts, a reader of branch %d may not ask for its block: %v", last, n, err)
			}
		}
	}
}
