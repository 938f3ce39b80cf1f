package sequencer_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

func rowOf(entries ...stream.Entry) (b record.Batch) {
	for _, e := range entries {
		b.Entries = stream.AppendEntry(b.Entries, e)
	}
	return b
}

// drawEarlierBatch returns a batch of a format from 1 to 4, with one run of entries, or a metadata change.
func drawEarlierBatch(random *rand.Rand, format int, lastID stream.ClientID) record.Batch {
	if format >= 3 && random.IntN(20) == 0 {
		metaChange := codec.AppendBytes(make([]byte, 8), metadata.Barrier{}.Kind())
		return rowOf(stream.Entry{Seq: 1 + random.Uint64N(9), Data: append(metaChange, "{}"...)})
	}
	client := lastID + 1 - min(lastID+1, stream.ClientID(random.IntN(8)))
	if random.IntN(12) == 0 {
		client = 0
	}
	holder, count := 1+2*(random.Uint64N(8)/7), 1+random.IntN(4)
	var entries []stream.Entry
	if format >= 2 {
		entries = append(entries, stream.Entry{Data: codec.AppendFixed(codec.AppendUint(nil, count), holder)})
	}
	if format >= 4 {
		note := codec.AppendFixed(codec.AppendUint([]byte{0}, client), holder)
		for range 7 {
			note = codec.AppendUint(note, random.IntN(4)*random.IntN(2))
		}
		entries = append(entries, stream.Entry{Data: note})
	}
	first := 1 + random.Uint64N(5)
	for i := range uint64(count) {
		entry := stream.Entry{Client: client, Seq: first + i}
		if client != 0 || format >= 2 {
			entry.Data = codec.AppendFixed(nil, holder)
		}
		if client == 0 && format >= 3 {
			entry.Data = codec.AppendUint(append(entry.Data, 0), lastID+stream.ClientID(random.IntN(2)))
		}
		entries = append(entries, entry)
	}
	return rowOf(entries...)
}

// The hash is what the sequencer of format 4 makes of these batches. Never write it anew.
func TestBatchesOfFormats1To4MakeTheBlocksThatTheyMade(t *testing.T) {
	const want = "2e29fe0427203c3ed2d252c34503e37af3bbba8e10fe501688425d07e660fb93"
	hash := sha256.New()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := replay(t, record.State{}, nil)
		var state record.State
		var blocks []stream.Block
		for slot := range uint64(80) {
			// The block comes from its batches, but its table goes on by any way.
			other := replay(t, state, blocks)
			for range random.IntN(8) {
				b := drawEarlierBatch(random, 1+int(max(slot/20, seed%4)), s.Last().LastClient)
				s.Apply(b, nil)
				if slot%3 == 0 {
					other.Apply(b, nil)
				}
			}
			cut, _ := s.Seal(slot + 1)
			blocks, state.Last = append(blocks, cut.Block()), cut.Header
			hash.Write(slices.Concat(cut.Header.Append(nil), cut.Block().Body))
			if _, err := other.Install(cut.Block(), nil); err != nil {
				t.Fatal(err)
			}
			if random.IntN(3) == 0 {
				s = other
			}
			if random.IntN(10) == 0 {
				state.Checkpoint, state.Table = cut.Header, s.Table()
			}
		}
	}
	if got := fmt.Sprintf("%x", hash.Sum(nil)); got != want {
		t.Errorf("the blocks have the hash %s", got)
	}
}

func TestTheFirstBatchOfFormat5EndsAnEarlierBlock(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(rowOf(stream.Entry{Seq: 9}, stream.Entry{Client: 1, Seq: 1}), nil)
	slot := []record.Batch{rowOf(stream.Entry{Client: 1, Seq: 2, Data: []byte("late")}), batchFrom("ada", commands(1, 2))}
	if s.EndsBefore(slot[:1]) || !s.EndsBefore(slot) {
		t.Fatal("the block must end before the batch of format 5, and only then")
	}
	before, _ := s.Seal(1)
	if s.EndsBefore(slot) {
		t.Fatal("an empty block must end too")
	}
	outcomes := s.Apply(slot[1], s.Apply(slot[0], nil))
	after, _ := s.Seal(2)
	if before.Header.Format != 0 || after.Header.Format != stream.Format5 || len(outcomes) != 1 || outcomes[0].Index != 2 {
		t.Errorf("got %+v, and the blocks %+v and %+v", outcomes, before.Header, after.Header)
	}
	checkpoint, _ := s.Checkpoint()
	if byBlocks := tableAt(t, []stream.Block{before.Block(), after.Block()}); !slices.Equal(byBlocks, checkpoint.Table()) {
		t.Errorf("the blocks lead to %v, and the batches to %v", byBlocks, checkpoint.Table())
	}
	expectVerdict(t, s.Apply(batchFrom("bob", commands(1, 3)), nil), sequencer.Foreign)
}

// A checkpoint of format 1 has no digests. The blocks before it still have the bytes.
func TestACommandOfFormat1IsFoundInTheLog(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(rowOf(stream.Entry{Seq: 7}, stream.Entry{Client: 1, Seq: 1, Data: []byte{1}}, stream.Entry{Client: 1, Seq: 2, Data: []byte{2}}), nil)
	cut, _ := s.Seal(1)
	s = replay(t, record.State{Checkpoint: cut.Header, Last: cut.Header, Table: []byte{1, 2, 1, 2, 1, 1}}, nil)
	miss := s.Recall(sequencer.Origin{Client: 1, From: sequencer.HolderOf("anyone")}, 1, 9)[0]
	got := sequencer.Search(miss, func(uint64) (stream.Block, error) { return cut.Block(), nil })
	if len(got) != 1 || got[0].Index != 1 || !slices.Equal(got[0].Digests, digests(1, 2)) {
		t.Errorf("found %+v", got)
	}
}
