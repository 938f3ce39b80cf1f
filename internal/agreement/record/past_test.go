package record_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

func draft(format stream.Format, logs ...uint64) record.Charter {
	c := record.Charter{
		Stage: record.Drafted, Epoch: stream.Epoch{Number: 1 << 20}.Restored(3),
		Opener: stream.Header{Format: format, Number: 5, FirstIndex: 3, Restores: 1},
	}
	copy(c.Founders[:], logs)
	return c
}

func TestARestoreCountsOnceHoweverOftenItIsSigned(t *testing.T) {
	var past record.Past
	sign := func(want uint64, logs ...uint64) record.Charter {
		t.Helper()
		past = record.ReadPast(codec.NewReader(past.Append(nil)))
		amended := past.Amend(draft(stream.Format6, logs...))
		if amended.Opener.Restores != want {
			t.Errorf("the logs %v get the count %d, want %d", logs, amended.Opener.Restores, want)
		}
		return amended
	}
	sign(1, 11)
	sign(1, 0, 12)
	sign(1, 11, 12, 13)
	founded := sign(2, 21) // Nobody has told the authority what came of the first.
	founded.Stage, founded.Epoch.Number = record.Founded, 2<<20
	past.Note(founded)
	sign(3, 21) // A copy of that draft.
	past.Note(founded)
	sign(3, 21, 32)
}

func TestASecondRestoreOfABackupOfFormat5IsCounted(t *testing.T) {
	var past record.Past
	var failure error
	past.Amend(draft(stream.Format5, 11))
	if count := past.Amend(draft(stream.Format5, 21)).Opener.Restores; count != 2 {
		failure = fmt.Errorf("after two restores the count is %d", count)
	}
	knownbug.Always(t, "`Restores` can leave out a restore that a later one has undone", failure)
}

func TestRestoresOnChangingMajoritiesAreCountedWithoutFound(t *testing.T) {
	var past record.Past
	var count uint64
	for _, logs := range [][]uint64{{11}, {0, 12}, {0, 0, 23}, {21}, {0, 32}, {0, 0, 33}} {
		count = past.Amend(draft(stream.Format6, logs...)).Opener.Restores
	}
	var failure error
	if count != 3 {
		failure = fmt.Errorf("after three restores the count is %d", count)
	}
	knownbug.Always(t, "`Restores` can leave out a restore that a later one has undone", failure)
}
