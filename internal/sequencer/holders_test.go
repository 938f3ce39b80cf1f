package sequencer_test

import (
	"testing"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

func batchFrom(name string, entries []stream.Entry) record.Batch {
	var all []sequencer.Submitted
	for _, e := range entries {
		all = append(all, sequencer.Submitted{Entry: e, From: sequencer.HolderOf(name)})
	}
	return record.Batch{Entries: sequencer.EncodeBatch(all)}
}

func expectVerdict(t *testing.T, got []sequencer.Outcome, want sequencer.Verdict) {
	t.Helper()
	if got[0].Verdict != want {
		t.Errorf("got %+v, want the verdict %d", got, want)
	}
}

func TestOneHolderCannotHaveAnothersClientForgotten(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batchFrom("ada", append(commands(0, 1), commands(1, 1)...)), nil)
	s.Seal(1)
	s.Apply(batchFrom("bob", commands(0, 1, 2, 3, 4, 5, 6, 7, 8)), nil)
	s.Seal(2)
	got := s.Apply(batchFrom("ada", commands(1, 2)), nil)
	expectVerdict(t, got, sequencer.Committed)
}

func TestAnIDOfTheFirstFormatServesOneName(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batch(commands(0, 1)...), nil)
	s.Apply(batchFrom("ada", commands(1, 1)), nil)
	s.Seal(1)
	got := s.Apply(batchFrom("bob", commands(1, 2)), nil)
	expectVerdict(t, got, sequencer.Foreign)
}

func TestOneHoldersCommandsDoNotHaveAnothersClientForgotten(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batchFrom("ada", append(commands(0, 1), commands(1, 1, 2)...)), nil)
	s.Seal(1)
	s.Apply(batchFrom("bob", commands(0, 1, 2, 3, 4, 5, 6)), nil)
	for id := range stream.ClientID(6) {
		s.Apply(batchFrom("bob", commands(id+2, 1, 2, 3, 4)), nil)
	}
	s.Seal(2)
	expectVerdict(t, s.Apply(batchFrom("ada", commands(1, 3)), nil), sequencer.Committed)
	expectVerdict(t, s.Apply(batchFrom("bob", commands(2, 5)), nil), sequencer.Forgotten)
}

// withoutNotes returns a batch as formats 2 and 3 had it.
func withoutNotes(b record.Batch) record.Batch {
	var kept []stream.Entry
	for r := codec.NewReader(b.Entries); r.Len() > 0; {
		if e := stream.ReadEntry(r); len(kept) == 0 || e.Seq != 0 {
			kept = append(kept, e)
		}
	}
	return batch(kept...)
}

func TestALogWithoutNotesReplaysAsItWasWritten(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batch(commands(0, 1)...), nil)
	s.Seal(1)
	s.Apply(withoutNotes(batchFrom("ada", append(commands(0, 1), commands(1, 1)...))), nil)
	expectVerdict(t, s.Apply(withoutNotes(batchFrom("bob", commands(1, 2))), nil), sequencer.Committed)
	s.Seal(2)
	s.Apply(withoutNotes(batchFrom("bob", commands(0, 1, 2, 3, 4, 5, 6, 7, 8))), nil)
	s.Seal(3)
	expectVerdict(t, s.Apply(withoutNotes(batchFrom("ada", commands(2, 1))), nil), sequencer.Forgotten)
	if checkpoint, _ := s.Checkpoint(); checkpoint.Table()[1] != 3 {
		t.Errorf("the table is %v, want one of version 3", checkpoint.Table())
	}
}

// The log writes a block a second time if it lies in many pieces.
func TestNotesLeaveABatchsCommandsInOnePiece(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batchFrom("ada", commands(0, 1, 2)), nil)
	s.Seal(1)
	s.Apply(batchFrom("ada", append(commands(1, 1), commands(2, 1)...)), nil)
	if _, stored := s.Seal(2); len(stored.Extents) != 1 {
		t.Errorf("the block lies in %v", stored.Extents)
	}
}
