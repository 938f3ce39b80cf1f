package sequencer_test

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

var tiny = sequencer.Limits{Clients: 8, Indexes: 24, Window: 4}

type fataler interface{ Fatal(args ...any) }

func replay(t fataler, state record.State, blocks []stream.Block) *sequencer.Sequencer {
	s, err := sequencer.Replay(tiny, state, func(n uint64) (stream.Block, error) { return blocks[n-1], nil })
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func batch(entries ...stream.Entry) (b record.Batch) {
	for _, e := range entries {
		b.Entries = stream.AppendEntry(b.Entries, e)
	}
	return b
}

func commands(client stream.ClientID, seqs ...uint64) (entries []stream.Entry) {
	for _, seq := range seqs {
		entries = append(entries, stream.Entry{Client: client, Seq: seq, Data: []byte{byte(seq)}})
	}
	return entries
}

func digests(seqs ...byte) (all []sequencer.Digest) {
	for _, seq := range seqs {
		all = append(all, sequencer.DigestOf([]byte{seq}))
	}
	return all
}

func TestVerdicts(t *testing.T) {
	s := replay(t, record.State{}, nil)
	type o = sequencer.Outcome
	for _, step := range []struct {
		name    string
		entries []stream.Entry
		want    []o
	}{
		{"register", commands(0, 77), []o{{Verdict: sequencer.Registered, Client: 1, Seq: 77, Count: 1}}},
		{"fresh", commands(1, 1, 2, 3), []o{{Client: 1, Seq: 1, Count: 3, Index: 1, Digests: digests(1, 2, 3)}}},
		{"repeats, then fresh", commands(1, 2, 3, 4, 5), []o{{Client: 1, Seq: 2, Count: 4, Index: 2, Digests: digests(2, 3, 4, 5)}}},
		{"ahead of turn", commands(1, 7, 8), []o{{Verdict: sequencer.Early, Client: 1, Seq: 7, Count: 2, Index: 6}}},
		{"past the window", commands(1, 1, 2), []o{{Verdict: sequencer.Expired, Client: 1, Seq: 1, Count: 1}, {Client: 1, Seq: 2, Count: 1, Index: 2, Digests: digests(2)}}},
		{"unknown client", commands(2, 1), []o{{Verdict: sequencer.Forgotten, Client: 2, Seq: 1, Count: 1}}},
	} {
		if got := s.Apply(batch(step.entries...), nil); !reflect.DeepEqual(got, step.want) {
			t.Errorf("%s: got %+v, want %+v", step.name, got, step.want)
		}
	}
	cut, _ := s.Seal(6)
	if want := batch(commands(1, 1, 2, 3, 4, 5)...).Entries; !bytes.Equal(cut.Block().Body, want) || cut.Header.Count != 5 {
		t.Errorf("the block is %+v, want each fresh command once", cut.Block())
	}
}

func TestForgottenClientCannotRepeat(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batch(append(commands(0, 1), commands(1, 1)...)...), nil)
	s.Seal(1)
	s.Apply(batch(commands(0, 1, 2, 3, 4, 5, 6, 7, 8)...), nil)
	s.Seal(2)
	if got := s.Apply(batch(commands(1, 1)...), nil); got[0].Verdict != sequencer.Forgotten || s.LastIndex() != 1 {
		t.Errorf("got %+v with last index %d, want the idle client forgotten", got, s.LastIndex())
	}
}

func TestRestoreForgetsAllClients(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batch(commands(0, 1)...), nil)
	s.Seal(1)
	if _, err := s.Install(stream.Block{Header: stream.Header{Number: 2, FirstIndex: 1, LastSlot: 1, LastClient: 1 + stream.RestoreClientGap}}, nil); err != nil {
		t.Fatal(err)
	}
	got := s.Apply(batch(append(commands(1, 1), commands(0, 9)...)...), nil)
	if got[0].Verdict != sequencer.Forgotten || got[1].Client != 2+stream.RestoreClientGap {
		t.Errorf("got %+v, want the old client forgotten and an id past the gap", got)
	}
}

// A core may reach a block's end by batches, by the block, by some of its
// batches and then the block, or from a checkpoint. The table must be the same.
func TestEveryWayLeadsToTheSameTable(t *testing.T) {
	entry := rapid.Custom(func(t *rapid.T) sequencer.Submitted {
		return sequencer.Submitted{From: sequencer.Holder(rapid.IntRange(0, 2).Draw(t, "holder")), Entry: stream.Entry{
			Client: stream.ClientID(rapid.IntRange(0, 12).Draw(t, "client")), Seq: rapid.Uint64Range(1, 8).Draw(t, "seq"),
			Data: rapid.SliceOfN(rapid.Byte(), 0, 1).Draw(t, "data"),
		}, Sender: sequencer.Sender{Process: rapid.Uint64Range(0, 3).Draw(t, "process"), RefusedAt: rapid.Uint64Range(0, 1).Draw(t, "refused at"),
			TimedOutFrom: rapid.Uint64Range(0, 2).Draw(t, "timed out from"), Retried: sequencer.Runs{}.With(rapid.Uint64Range(0, 3).Draw(t, "retried"))}}
	})
	rapid.Check(t, func(t *rapid.T) {
		byBatch, mixed := replay(t, record.State{}, nil), replay(t, record.State{}, nil)
		var blocks []stream.Block
		var restart record.State
		for slot := range uint64(rapid.IntRange(1, 30).Draw(t, "blocks")) {
			entries := rapid.SliceOfN(entry, 0, 40).Draw(t, "entries")
			motions := drawMotions(t, byBatch.Docket())
			byBatch.Apply(motions, nil)
			if rapid.Bool().Draw(t, "motions applied") {
				mixed.Apply(motions, nil)
			}
			applied := rapid.IntRange(0, len(entries)).Draw(t, "applied")
			byBatch.Apply(record.Batch{Entries: sequencer.EncodeBatch(entries[:applied])}, nil)
			byBatch.Apply(record.Batch{Entries: sequencer.EncodeBatch(entries[applied:])}, nil)
			cut, _ := byBatch.Seal(slot + 1)
			blocks = append(blocks, cut.Block())
			mixed.Apply(record.Batch{Entries: sequencer.EncodeBatch(entries[:applied])}, nil)
			if _, err := mixed.Install(cut.Block(), nil); err != nil {
				t.Fatal(err)
			}
			want, _ := byBatch.Checkpoint()
			restart.Last = cut.Header
			for _, other := range []*sequencer.Sequencer{mixed, replay(t, restart, blocks)} {
				if got, due := other.Checkpoint(); !due || !bytes.Equal(got.Table(), want.Table()) {
					t.Fatalf("the tables differ after block %d", cut.Header.Number)
				}
			}
			if slot%5 == 0 && slot > 0 {
				restart.Checkpoint, restart.Table = blocks[slot-1].Header, tableAt(t, blocks[:slot])
			}
		}
	})
}

// drawMotions draws from so few ids that some are repeats.
func drawMotions(t *rapid.T, d facts.Docket) (b record.Batch) {
	var p facts.Proposer
	for _, id := range rapid.SliceOfN(rapid.Uint64Range(1, 20), 0, 2).Draw(t, "motions") {
		if err := p.Propose(id, facts.Trim{Before: id}, nil); err != nil {
			t.Fatal(err)
		}
		b.Entries = append(b.Entries, p.Take(d)...)
	}
	return b
}

func tableAt(t fataler, blocks []stream.Block) []byte {
	checkpoint, _ := replay(t, record.State{Last: blocks[len(blocks)-1].Header}, blocks).Checkpoint()
	return checkpoint.Table()
}

// A checkpoint of format 1 has no digests. The blocks before it still have the bytes.
func TestDigestsOfFormat1AreRestored(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batch(append(commands(0, 7), commands(1, 1, 2)...)...), nil)
	cut, _ := s.Seal(1)
	state := record.State{Checkpoint: cut.Header, Last: cut.Header, Table: []byte{1, 2, 1, 2, 1, 1}}
	got := replay(t, state, []stream.Block{cut.Block()}).Recall(sequencer.HolderOf("anyone"), 1, 1)
	if want := []sequencer.Remembered{{Index: 1, Digest: digests(1)[0]}, {Index: 2, Digest: digests(2)[0]}}; got.First != 1 || !reflect.DeepEqual(got.Commands, want) {
		t.Errorf("recalled %v from %d, want %v", got.Commands, got.First, want)
	}
}

func FuzzTable(f *testing.F) {
	f.Add([]byte{1, 2, 1, 2, 5, 1}, []byte{1, 2, 0, 1, 3, 0})
	f.Fuzz(func(t *testing.T, table, entries []byte) {
		s := replay(t, record.State{}, nil)
		if s.Rebase(stream.Header{}, table) != nil {
			return
		}
		s.Apply(record.Batch{Entries: entries}, nil)
		if cut, _ := s.Seal(1); len(cut.Block().Body) > len(entries) {
			t.Fatal("the block holds more than its batch")
		}
	})
}
