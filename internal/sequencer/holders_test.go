package sequencer_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/knownbug"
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

// expectVerdict returns an error for the verdict of a known bug, and fails the test on any other that is wrong.
func expectVerdict(t *testing.T, got []sequencer.Outcome, want, known sequencer.Verdict, failure string) error {
	t.Helper()
	if got[0].Verdict == known {
		return errors.New(failure)
	}
	if got[0].Verdict != want {
		t.Errorf("got %+v", got)
	}
	return nil
}

func TestOneHolderCannotHaveAnothersClientForgotten(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batchFrom("ada", append(commands(0, 1), commands(1, 1)...)), nil)
	s.Seal(1)
	s.Apply(batchFrom("bob", commands(0, 1, 2, 3, 4, 5, 6, 7, 8)), nil)
	s.Seal(2)
	got := s.Apply(batchFrom("ada", commands(1, 2)), nil)
	knownbug.Always(t, "A submitter can have others' idle clients forgotten", expectVerdict(t, got, sequencer.Committed, sequencer.Forgotten, "ada's only client is forgotten"))
}

func TestAnIDOfTheFirstFormatServesOneName(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batch(commands(0, 1)...), nil)
	s.Apply(batchFrom("ada", commands(1, 1)), nil)
	s.Seal(1)
	got := s.Apply(batchFrom("bob", commands(1, 2)), nil)
	knownbug.Always(t, "Client ids from v0.1.0 have no owner", expectVerdict(t, got, sequencer.Foreign, sequencer.Committed, "bob has committed under ada's id"))
}
