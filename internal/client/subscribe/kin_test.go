package subscribe_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// moment is a cluster's history at some time. No two commands are equal.
type moment struct {
	epoch    stream.Epoch
	branch   stream.Branch
	commands []uint64
}

// randomMoments goes through restores of any earlier moment, and through blackouts that put old copies back.
func randomMoments(random *rand.Rand, adjacent bool) []moment {
	number := uint64(1 << 20)
	all := []moment{{epoch: stream.Epoch{Number: number, FirstIndex: 1}, commands: []uint64{1, 2, 3, 4, 5}}}
	var restores []moment
	for range 12 {
		m := all[random.IntN(len(all))]
		// A branch also takes the number below its own. That is another history's only by chance, but stream.DrawAbove can make it the parent's.
		if !adjacent || number != max(m.epoch.Number, m.branch.Number) {
			number++
		}
		number++
		m.commands = slices.Clone(m.commands[:max(len(m.commands)-random.IntN(4), 1)])
		next := uint64(len(m.commands)) + 1
		if random.IntN(3) == 0 && next >= m.epoch.FirstIndex {
			m.branch = m.branch.Next(number, stream.Header{Number: next, FirstIndex: next, Lease: stream.LeaseClock{Time: 1}})
		} else {
			m.epoch = m.epoch.Restored(next)
			for _, past := range slices.Backward(restores) {
				m.epoch = m.epoch.Recalling(m.branch, past.epoch, past.branch)
			}
			m.epoch.Number = number
			restores = append(restores, m)
		}
		for range random.IntN(4) {
			m.commands = append(m.commands, random.Uint64())
		}
		all = append(all, m)
	}
	return all
}

func TestNoRecalledEpochLetsAReaderKeepAnUndoneCommand(t *testing.T) {
	for seed := range uint64(1000) {
		all := randomMoments(rand.New(rand.NewPCG(seed%500, 0)), seed >= 500)
		for i, now := range all {
			for _, then := range all[:i] {
				for count := range uint64(len(then.commands)) + 1 {
					at, kept := subscribe.Position{Index: count + 1, Epoch: then.epoch.NumberBefore(then.branch, count+1)}, count
					if undo, is := errors.AsType[*subscribe.EpochError](at.Prove(now.epoch, now.branch)); is {
						kept = undo.FirstIndex - 1
					}
					if kept > uint64(len(now.commands)) || !slices.Equal(then.commands[:kept], now.commands[:kept]) {
						t.Fatalf("seed %d: a reader of %+v at %+v keeps %d commands in %+v", seed, then, at, kept, now)
					}
				}
			}
		}
	}
}

func TestASecondRestoreOfABackupUndoesNothingOfThatBackup(t *testing.T) {
	backup := stream.Epoch{Number: 20 << 20, FirstIndex: 1}
	first := backup.Restored(3)
	first.Number = 70 << 20
	second := backup.Restored(3).Recalling(stream.Branch{}, first, stream.Branch{})
	second.Number = 80 << 20
	if admitted, err := (subscribe.Position{Index: 3, Epoch: first.Number}).Admits(second, stream.Branch{}); !admitted {
		t.Errorf("a reader at the backup's end may not read on: %v", err)
	}
}

func TestNoAncestorGivesWayToAnUndoneEpoch(t *testing.T) {
	const first = 1 << 20
	epoch, number := stream.Epoch{Number: first, FirstIndex: 1}, uint64(first)
	for generation := range uint64(stream.MaxForks) {
		undone := epoch.Restored(3 + generation)
		undone.Number = number + 1
		epoch = epoch.Restored(3+generation).Recalling(stream.Branch{}, undone, stream.Branch{})
		epoch.Number, number = number+2, number+2
		if err := (subscribe.Position{Index: 3, Epoch: first}).Prove(epoch, stream.Branch{}); err != nil {
			t.Fatalf("with %d ancestors: %v", generation+1, err)
		}
	}
}

func TestARestoreRevivesNoEpochThatAnEarlierOneHasWhollyUndone(t *testing.T) {
	epoch := stream.Epoch{Number: 20, FirstIndex: 1}
	for _, firstIndex := range []uint64{3, 1, 4} {
		epoch = epoch.Restored(firstIndex)
		epoch.Number = epoch.Parent + 10
	}
	if (subscribe.Position{Index: 3, Epoch: 20}).Prove(epoch, stream.Branch{}) == nil {
		t.Error("a reader of undone commands may read on")
	}
}
