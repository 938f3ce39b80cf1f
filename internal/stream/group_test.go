package stream_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// groupedBlock has from index 11 on: a plain command, two groups, a group of one, and a plain command. Two groups have lost.
func groupedBlock() stream.Block {
	b := stream.Block{Header: stream.Header{Format: stream.Format7, Number: 1, FirstIndex: 11, Grain: stream.FinestGrain}}
	commands := func(seq uint64, keys ...string) {
		for i, key := range keys {
			b.Body, b.Count = stream.AppendCommand(b.Body, seq+uint64(i), []byte(key), make([]byte, 20_000)), b.Count+1
		}
	}
	mark := func(seq, count uint64) {
		b.Body = stream.AppendMark(b.Body, stream.Mark{Seq: seq, Count: count}, []byte("digests"))
	}
	b.Body = stream.AppendSender(b.Body, 1, "app", nil)
	mark(1, 2)
	commands(3, "west")
	mark(4, 3)
	commands(4, "east", "west", "east")
	mark(7, 2)
	commands(7, "west", "east")
	mark(9, 1)
	commands(9, "west")
	mark(10, 5)
	b.Body = stream.AppendSender(b.Body, 2, "other", nil)
	commands(10, "west")
	return b
}

func groupEnds(b stream.Block, key string) (ends []uint64) {
	for _, c := range b.Commands {
		if key == "" || string(c.Key) == key {
			ends = append(ends, c.GroupEnd)
		}
	}
	return ends
}

func TestEachCommandKnowsItsGroupsEnd(t *testing.T) {
	block := groupedBlock()
	if got := groupEnds(block, ""); !slices.Equal(got, []uint64{0, 14, 14, 14, 16, 16, 0, 0}) || !block.WellFormed() {
		t.Errorf("the groups end at %v", got)
	}
	if block.Count = 3; block.WellFormed() {
		t.Error("a block may end within a group")
	}
}

func TestAnExcerptKnowsTheEndOfAGroupWhoseLastCommandItHides(t *testing.T) {
	signer, key := keys(1)
	whole, west := stream.Sign(signer, stream.Epoch{}, groupedBlock()), stream.Prefixes{"west"}.Selection()
	r := codec.NewReader(whole.AppendExcerpt(nil, west))
	excerpt := stream.ReadOutline(r, west)
	if r.Close() != nil || !excerpt.Verify(key) || len(excerpt.Body) >= len(whole.Body) {
		t.Fatal("the excerpt does not pass, or hides nothing")
	}
	if got := groupEnds(excerpt.Block, "west"); !slices.Equal(got, []uint64{0, 14, 16, 0, 0}) {
		t.Errorf("the groups end at %v", got)
	}
}
