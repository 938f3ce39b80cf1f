package sequencer_test

import (
	"bytes"
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func finalizing(t testing.TB, id uint64, format stream.Format) record.Batch {
	var proposer metadata.Proposer
	if err := proposer.Propose(id, metadata.Finalize{Format: format}, nil); err != nil {
		t.Fatal(err)
	}
	return record.Batch{Entries: proposer.Take(metadata.Table{})}
}

func TestALaterFormatStopsTheSequencer(t *testing.T) {
	const later = stream.Latest + 1
	s := replay(t, record.State{}, nil)
	s.Apply(finalizing(t, 1, later), nil)
	cut, _ := s.Seal(1)
	if outcomes := s.Apply(batch(commands(0, 1)...), nil); len(outcomes) > 0 {
		t.Errorf("it went on by the old rules: %+v", outcomes)
	}
	header := stream.Header{Format: later, Number: 1, FirstIndex: 1}
	_, fromTheMetaChange := replay(t, record.State{}, nil).Install(cut.Block(), nil)
	_, fromABlock := replay(t, record.State{}, nil).Install(stream.Block{Header: header}, nil)
	fromACheckpoint := replay(t, record.State{}, nil).Rebase(header, []byte("\x00\x7fanything"))
	for i, err := range []error{s.Err(), fromTheMetaChange, fromABlock, fromACheckpoint} {
		if !errors.Is(err, stream.ErrLaterFormat) {
			t.Errorf("way %d: %v", i, err)
		}
	}
}

func TestAFormatTakesEffectAtTheEndOfItsBlock(t *testing.T) {
	s := replay(t, record.State{}, nil)
	recoded := func(seq uint64) record.Batch {
		b := batch(commands(1, seq)...)
		s.Format().Recode(b.Entries)
		return b
	}
	s.Apply(batch(commands(0, 1)...), nil)
	s.Apply(finalizing(t, 1, stream.Latest), nil)
	s.Apply(recoded(1), nil)
	before, _ := s.Seal(1)
	s.Apply(batch(commands(1, 2)...), nil) // It was under way.
	s.Apply(recoded(3), nil)
	s.Apply(finalizing(t, 2, stream.Format5), nil)
	after, _ := s.Seal(2)
	if before.Header.Format != stream.Format5 || after.Header.Format != stream.Latest || s.Format() != stream.Latest {
		t.Fatalf("the formats are %d, %d and then %d", before.Header.Format, after.Header.Format, s.Format())
	}
	blocks := []stream.Block{before.Block(), after.Block()}
	replayed := replay(t, record.State{Last: after.Header}, blocks)
	if replayed.LastIndex() != 3 || !bytes.Equal(replayed.Table(), s.Table()) {
		t.Errorf("a replay ends at index %d, or with another table", replayed.LastIndex())
	}

	atTheChange := record.State{Last: before.Header}
	stale := after.Block()
	stale.Format = stream.Format5
	if _, err := replay(t, atTheChange, blocks).Install(stale, nil); err == nil {
		t.Error("it took a block of the format before")
	}
	opener := stream.Header{
		Format: stream.Format5, Number: 2, FirstIndex: 2, LastSlot: 2,
		LastClient: 1 + stream.RestoreClientGap, Restores: 1,
	}
	restored := replay(t, atTheChange, blocks)
	if _, err := restored.Install(stream.Block{Header: opener}, nil); err != nil || restored.Format() != stream.Latest {
		t.Errorf("after a restore to the change the format is %d: %v", restored.Format(), err)
	}
}
