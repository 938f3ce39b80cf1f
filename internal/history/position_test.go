package history_test

import (
	"errors"
	"math"
	"testing"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

func TestAPositionIsProvedOrUndoneAfterAnyNumberOfBlackouts(t *testing.T) {
	// Epoch 100 ends at index 9. Branch 100+n has the ten indexes from 10n on.
	epoch, branch := stream.Epoch{Number: 100, FirstIndex: 1}, stream.Branch{}
	judge := func(index, number uint64) uint64 {
		return undoneFrom(history.Position{Index: index, Epoch: number}.Prove(epoch, branch))
	}
	for last := uint64(1); last <= 2*stream.MaxForks; last++ {
		branch = branch.Next(100+last, stream.Header{Number: last, FirstIndex: 10 * last, Lease: stream.LeaseClock{Time: 1}})
		for n := range last {
			end := 10 * (n + 1)
			want := [2]uint64{0, end}
			if last-n > stream.MaxForks {
				want = [2]uint64{unknown, unknown}
			}
			if got := [2]uint64{judge(end, 100+n), judge(end+1, 100+n)}; got != want {
				t.Errorf("after %d blackouts, readers at and past the end of branch %d undo from %v, want %v", last, n, got, want)
			}
			if admitted, err := (history.Position{Index: end, Epoch: 100 + n}).Admits(epoch, branch); !admitted {
				t.Errorf("after %d blackouts, a reader of branch %d may not ask for its block: %v", last, n, err)
			}
		}
	}
}

func TestAdmitsAcrossBlackouts(t *testing.T) {
	// Epoch 20 had blackouts before index 10 and before index 30, and is restored as 70 from a backup that ends at 39.
	founded, restored := stream.Epoch{Number: 20, FirstIndex: 1}, stream.Epoch{Number: 70, Parent: 20, FirstIndex: 40}
	first := stream.Branch{Number: 30, FirstIndex: 10, FirstBlock: 5}
	second := stream.Branch{Number: 50, Parent: 30, FirstIndex: 30, FirstBlock: 9}
	for _, c := range []struct {
		why          string
		index, epoch uint64
		restores     stream.Epoch
		branch       stream.Branch
		admit        bool
		parts        uint64 // the error's FirstIndex
	}{
		{"up to a blackout", 10, 20, founded, first, true, 0},
		{"past a copy that was put back", 11, 20, founded, first, false, 10},
		{"after a blackout", 11, 30, founded, first, true, 0},
		{"ahead of the node", 31, 50, founded, first, false, 0},
		{"two blackouts ago, for the block to tell", 11, 20, founded, second, true, 0},
		{"in another copy's branch, before the second", 11, 40, founded, second, false, unknown},
		{"up to the second", 30, 30, founded, second, true, 0},
		{"past the second", 31, 30, founded, second, false, 30},
		{"in another copy's branch", 31, 40, founded, second, false, unknown},
		{"in a branch that began earlier elsewhere", 30, 50, founded, second, false, unknown},
		{"in another history", 5, 19, founded, second, false, 1},
		{"in the first release's epoch", 11, 1, stream.Epoch{Number: 1, FirstIndex: 1}, first, false, 10},
		{"in a backup's first stretch", 5, 20, restored, stream.Branch{}, true, 0},
		{"in a backup's first branch", 11, 30, restored, first, true, 0},
		{"undone before the backup", 11, 20, restored, first, false, 10},
		{"at a backup's end", 40, 50, restored, second, true, 0},
		{"past a backup's end", 41, 50, restored, second, false, 40},
		{"after a restore", 35, 70, restored, second, true, 0},
	} {
		admit, err := history.Position{Index: c.index, Epoch: c.epoch}.Admits(c.restores, c.branch)
		if admit != c.admit || undoneFrom(err) != c.parts {
			t.Errorf("%s: got %v, %v", c.why, admit, err)
		}
	}
}

func TestAdmits(t *testing.T) {
	restored := stream.Epoch{Number: 3, Parent: 2, FirstIndex: 10}
	for _, c := range []struct {
		at    history.Position
		admit bool
		parts uint64 // the error's FirstIndex
	}{
		{history.Position{Index: 99}, true, 0},
		{history.Position{Index: 99, Epoch: 3}, true, 0},
		{history.Position{Index: 99, Epoch: 4}, false, 0},
		{history.Position{Index: 10, Epoch: 2}, true, 0},
		{history.Position{Index: 11, Epoch: 2}, false, 10},
		{history.Position{Index: 2, Epoch: 1}, false, unknown},
		{history.Position{Index: 1, Epoch: 1}, true, 0},
	} {
		admit, err := c.at.Admits(restored, stream.Branch{})
		if admit != c.admit || undoneFrom(err) != c.parts {
			t.Errorf("%+v: got %v, %v", c.at, admit, err)
		}
	}
}

// unknown stands for an *UnknownHistoryError, in place of the index from which to undo.
const unknown = math.MaxUint64

// undoneFrom returns 0 for an error that refuses no position.
func undoneFrom(err error) uint64 {
	if _, is := errors.AsType[*history.UnknownHistoryError](err); is {
		return unknown
	}
	proven, _ := history.ProvenBefore(err)
	return proven
}
