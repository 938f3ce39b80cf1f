package history_test

import (
	"testing"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

func TestASecondRestoreOfABackupUndoesNothingOfThatBackup(t *testing.T) {
	backup := stream.Epoch{Number: 20 << 20, FirstIndex: 1}
	first := backup.Restored(3)
	first.Number = 70 << 20
	second := backup.Restored(3).Recalling(stream.Branch{}, first, stream.Branch{})
	second.Number = 80 << 20
	if admitted, err := (history.Position{Index: 3, Epoch: first.Number}).Admits(second, stream.Branch{}); !admitted {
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
		if err := (history.Position{Index: 3, Epoch: first}).Prove(epoch, stream.Branch{}); err != nil {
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
	if (history.Position{Index: 3, Epoch: 20}).Prove(epoch, stream.Branch{}) == nil {
		t.Error("a reader of undone commands may read on")
	}
}
