package sequencer_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

var tiny = sequencer.Limits{Clients: 8, Sessions: 32, Indexes: 24, Window: 4}

type fataler interface{ Fatal(args ...any) }

func replay(t fataler, state record.State, blocks []stream.Block) *sequencer.Sequencer {
	s, err := sequencer.Replay(tiny, state, func(n uint64) (stream.Block, error) { return blocks[n-1], nil })
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func batch(entries ...sequencer.Submitted) record.Batch {
	return record.Batch{Entries: sequencer.EncodeBatch(entries, 0)}
}

// commands returns a client's commands, or for client 0 requests to register.
func commands(client stream.ClientID, seqs ...uint64) []sequencer.Submitted {
	return commandsFrom(sequencer.Origin{Client: client}, seqs...)
}

func commandsFrom(origin sequencer.Origin, seqs ...uint64) (entries []sequencer.Submitted) {
	for _, seq := range seqs {
		entry := sequencer.Submitted{Origin: &origin, Seq: seq, Data: []byte{byte(seq)}}
		if origin.Client == 0 {
			entry = sequencer.Submitted{Opening: &sequencer.Opening{Request: seq, Owner: origin.From}}
		}
		entries = append(entries, entry)
	}
	return entries
}

func digests(seqs ...byte) (all []sequencer.Digest) {
	for _, seq := range seqs {
		all = append(all, sequencer.DigestOf(nil, []byte{seq}))
	}
	return all
}

func TestVerdicts(t *testing.T) {
	s := replay(t, record.State{}, nil)
	type o = sequencer.Outcome
	for _, step := range []struct {
		name    string
		entries []sequencer.Submitted
		want    []o
	}{
		{"register", commands(0, 77), []o{{Verdict: sequencer.Registered, Opening: true, Client: 1, Seq: 77, Count: 1}}},
		{"fresh", commands(1, 1, 2, 3), []o{{Client: 1, Seq: 1, Count: 3, Index: 1, Digests: digests(1, 2, 3)}}},
		{"repeats, then fresh", commands(1, 2, 3, 4, 5), []o{{Client: 1, Seq: 2, Count: 4, Index: 2, Digests: digests(2, 3, 4, 5)}}},
		{"ahead of turn", commands(1, 7, 8), []o{{Verdict: sequencer.Early, Client: 1, Seq: 7, Count: 2, Index: 6}}},
		{"past the window", commands(1, 1, 2), []o{{Verdict: sequencer.Expired, Client: 1, Seq: 1, Count: 1}, {Client: 1, Seq: 2, Count: 1, Index: 2, Digests: digests(2)}}},
		{"after a lost commit", commandsFrom(sequencer.Origin{Client: 1, Call: 9, Acknowledged: 6}, 7), []o{{Verdict: sequencer.Forgotten, Client: 1, Call: 9, Seq: 7, Count: 1}}},
		{"unknown client", commands(2, 1), []o{{Verdict: sequencer.Forgotten, Client: 2, Seq: 1, Count: 1}}},
	} {
		if got := s.Apply(batch(step.entries...), nil); !reflect.DeepEqual(got, step.want) {
			t.Errorf("%s: got %+v, want %+v", step.name, got, step.want)
		}
	}
	cut, _ := s.Seal(6)
	var got []byte
	for _, command := range cut.Block().Commands {
		got = append(got, command.Data...)
	}
	if !bytes.Equal(got, []byte{1, 2, 3, 4, 5}) {
		t.Errorf("the block is %+v, want each fresh command once", cut.Block())
	}
}

func TestABlockHasEachCommandsSenderAndKey(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batch(commands(0, 1, 2)...), nil)
	ada, bob := &sequencer.Origin{Client: 1, Name: "ada"}, &sequencer.Origin{Client: 2, Name: "bob"}
	s.Apply(batch(
		sequencer.Submitted{Origin: bob, Seq: 2}, // early
		sequencer.Submitted{Origin: ada, Seq: 1, Key: []byte("north")},
		sequencer.Submitted{Origin: bob, Seq: 3}, // early
		sequencer.Submitted{Origin: bob, Seq: 1, Data: []byte("lock")},
	), nil)
	cut, _ := s.Seal(1)
	var got []string
	for _, c := range cut.Block().Commands {
		got = append(got, fmt.Sprintf("%s %s=%s", c.Sender, c.Key, c.Data))
	}
	if want := []string{"ada north=", "bob =lock"}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	repeat := s.Apply(batch(sequencer.Submitted{Origin: ada, Seq: 1}), nil)[0]
	if repeat.Digests[0] == sequencer.DigestOf(nil, nil) {
		t.Error("a repeat without the key passes for the command")
	}
}

func TestAnUnknownKindStopsTheSequencer(t *testing.T) {
	entry := stream.AppendKind(nil, 99, nil)
	s := replay(t, record.State{}, nil)
	s.Apply(record.Batch{Entries: append(batch().Entries, entry...)}, nil)
	header := stream.Header{Format: stream.Format5, Number: 1, FirstIndex: 1}
	_, err := replay(t, record.State{}, nil).Install(stream.Block{Header: header, Body: entry}, nil)
	if !errors.Is(s.Err(), metadata.ErrLaterVersion) || !errors.Is(err, metadata.ErrLaterVersion) {
		t.Errorf("from a batch: %v; from a block: %v", s.Err(), err)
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
		holder, client := sequencer.Holder(rapid.IntRange(0, 2).Draw(t, "holder")), stream.ClientID(rapid.IntRange(0, 12).Draw(t, "client"))
		turn := rapid.Uint64Range(0, 2).Draw(t, "turn")
		if rapid.IntRange(0, 3).Draw(t, "kind") == 0 {
			return sequencer.Submitted{Opening: &sequencer.Opening{
				Owner: holder, Client: client, Replaces: turn, End: rapid.IntRange(0, 5).Draw(t, "end") == 5,
				Name: rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "name"),
			}}
		}
		return sequencer.Submitted{
			Origin: &sequencer.Origin{Client: client, From: holder, Turn: turn, Acknowledged: rapid.Uint64Range(0, 1).Draw(t, "acknowledged")},
			Seq:    rapid.Uint64Range(1, 8).Draw(t, "seq"), Data: rapid.SliceOfN(rapid.Byte(), 0, 1).Draw(t, "data"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		byBatch, mixed := replay(t, record.State{}, nil), replay(t, record.State{}, nil)
		var blocks []stream.Block
		var restart record.State
		for slot := range uint64(rapid.IntRange(1, 30).Draw(t, "blocks")) {
			entries := rapid.SliceOfN(entry, 0, 40).Draw(t, "entries")
			metaChanges := drawMetaChanges(t, byBatch.MetaTable())
			applied := rapid.IntRange(0, len(entries)).Draw(t, "applied")
			batches := append(append([]record.Batch{batch(entries[:applied]...)}, metaChanges...), batch(entries[applied:]...))
			for _, b := range batches {
				byBatch.Apply(b, nil)
			}
			cut, _ := byBatch.Seal(slot + 1)
			blocks = append(blocks, cut.Block())
			for _, b := range batches[:rapid.IntRange(0, len(batches)).Draw(t, "batches applied")] {
				mixed.Apply(b, nil)
			}
			if _, err := mixed.Install(cut.Block(), nil); err != nil {
				t.Fatal(err)
			}
			want := tableOf(byBatch)
			restart.Last = cut.Header
			for _, other := range []*sequencer.Sequencer{mixed, replay(t, restart, blocks)} {
				if !bytes.Equal(tableOf(other), want) {
					t.Fatalf("the tables differ after block %d", cut.Header.Number)
				}
			}
			if slot%5 == 0 && slot > 0 {
				restart.Checkpoint, restart.Table = blocks[slot-1].Header, tableAt(t, blocks[:slot])
			}
		}
	})
}

// drawMetaChanges draws from so few ids that some are repeats.
func drawMetaChanges(t *rapid.T, d metadata.Table) (batches []record.Batch) {
	var p metadata.Proposer
	for _, id := range rapid.SliceOfN(rapid.Uint64Range(1, 20), 0, 2).Draw(t, "motions") {
		if err := p.Propose(id, metadata.Trim{Before: id}, nil); err != nil {
			t.Fatal(err)
		}
		batches = append(batches, record.Batch{Entries: p.Take(d)})
	}
	return batches
}

func tableAt(t fataler, blocks []stream.Block) []byte {
	return tableOf(replay(t, record.State{Last: blocks[len(blocks)-1].Header}, blocks))
}

func tableOf(s *sequencer.Sequencer) []byte { return s.Table() }

func FuzzTable(f *testing.F) {
	f.Add([]byte{1, 2, 1, 2, 5, 1}, []byte{1, 2, 0, 1, 3, 0})
	f.Add([]byte{}, batch(append(commands(0, 1), commands(1, 1)...)...).Entries)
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
