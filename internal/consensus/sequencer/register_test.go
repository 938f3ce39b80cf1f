package sequencer_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

func TestIDsPassTheirFloorsByBatchAndByBlock(t *testing.T) {
	const high = 3 * stream.RestoreClientGap
	var batches []record.Batch
	for _, floor := range []stream.ClientID{0, 100, 50, high} {
		entries := append(commands(0, 9), commands(floor+1, 1)...)
		batches = append(batches, record.Batch{Entries: sequencer.EncodeBatch(entries, floor)})
	}
	byBatch := replay(t, record.State{}, nil)
	var ids []stream.ClientID
	for _, b := range batches {
		ids = append(ids, byBatch.Apply(b, nil)[0].Client)
	}
	cut, _ := byBatch.Seal(1)
	if want := []stream.ClientID{1, 101, 102, high + 1}; !slices.Equal(ids, want) || cut.Header.Count != 3 {
		t.Fatalf("the ids are %v, want %v; the block is %+v", ids, want, cut.Header)
	}
	want := tableOf(byBatch)
	for applied := range len(batches) + 1 {
		mixed := replay(t, record.State{}, nil)
		for _, b := range batches[:applied] {
			mixed.Apply(b, nil)
		}
		if _, err := mixed.Install(cut.Block(), nil); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(tableOf(mixed), want) {
			t.Errorf("after %d batches, the block leads to another table", applied)
		}
	}
}
