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

func TestAnAliasIsJudgedAsItsEpochIs(t *testing.T) {
	const second = 1000 << stream.EpochRandomBits
	first := stream.Epoch{Number: 10 * second, FirstIndex: 1}
	restored := first.Restored(7)
	restored.Number = 50 * second
	forkAt := func(b stream.Branch, number, index uint64) stream.Branch {
		return b.Next(number, stream.Header{Number: index, FirstIndex: index, Lease: stream.LeaseClock{Time: 1}})
	}
	early := forkAt(stream.Branch{}, 20*second, 4)
	idle := stream.Header{Format: stream.Format6, FirstIndex: 9, Branch: forkAt(early, 30*second, 9)}
	verdict := func(at subscribe.Position, epoch stream.Epoch, branch stream.Branch) (admitted bool, undoFrom uint64) {
		admitted, err := at.Admits(epoch, branch)
		if undo, is := errors.AsType[*subscribe.EpochError](err); is {
			undoFrom = undo.FirstIndex
		}
		return admitted, undoFrom
	}
	for _, own := range []uint64{first.Number, early.Number} {
		alias := idle.SoleEpoch(own)
		for _, epoch := range []stream.Epoch{first, restored} {
			for _, branch := range []stream.Branch{{}, early, idle.Branch, forkAt(early, 40*second, 6), forkAt(early, early.Number+1, 6)} {
				for index := uint64(1); index < 12; index++ {
					admitted, undoFrom := verdict(subscribe.Position{Index: index, Epoch: alias}, epoch, branch)
					if want, wantFrom := verdict(subscribe.Position{Index: index, Epoch: own}, epoch, branch); admitted != want || undoFrom != wantFrom {
						t.Errorf("at %d in %+v and %+v, the alias of %d gets %v and %d, want %v and %d", index, epoch, branch, own, admitted, undoFrom, want, wantFrom)
					}
				}
			}
		}
	}
}
