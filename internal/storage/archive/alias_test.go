package archive_test

import (
	"testing"

	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

func TestAHistoryIsFoundByTheEpochThatAnIdleReaderHasStored(t *testing.T) {
	b := newFullBed(t)
	b.write()
	idle := stream.Header{Format: stream.Format6, FirstIndex: b.log.Last().NextIndex()}
	idle.Branch = idle.Branch.Next(1<<40, idle)
	got, err := b.read(b.log, idle.SoleEpoch(b.log.Charter().Epoch.Number), archive.Query{})
	if err != nil || got.Next != idle.FirstIndex {
		t.Errorf("got the commands %+v, and %v", got, err)
	}
}
