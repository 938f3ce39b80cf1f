package sequencer_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

func batchFrom(name string, entries []sequencer.Submitted) record.Batch {
	for _, e := range entries {
		if e.Opening != nil {
			e.Opening.Owner = sequencer.HolderOf(name)
		} else {
			e.Origin.Name, e.Origin.From = name, sequencer.HolderOf(name)
		}
	}
	return batch(entries...)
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

func TestCommandsHaveNoClientForgotten(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batchFrom("bob", commands(0, 1, 2, 3, 4, 5, 6, 7, 8)), nil)
	for id := range stream.ClientID(8) {
		s.Apply(batchFrom("bob", commands(id+1, 1, 2, 3, 4)), nil)
	}
	s.Seal(1)
	for id := range stream.ClientID(8) {
		expectVerdict(t, s.Apply(batchFrom("bob", commands(id+1, 5)), nil), sequencer.Committed)
	}
}

// The log writes a block a second time if it lies in many pieces.
func TestSendersLeaveABatchsCommandsInOnePiece(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batchFrom("ada", commands(0, 1, 2)), nil)
	s.Seal(1)
	s.Apply(batchFrom("ada", append(commands(1, 1), commands(2, 1)...)), nil)
	if _, stored := s.Seal(2); len(stored.Extents) != 1 {
		t.Errorf("the block lies in %v", stored.Extents)
	}
}
