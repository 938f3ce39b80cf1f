package paxos

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// evenLog is so many blocks of 10 KiB.
type evenLog uint64

func (evenLog) Epoch() stream.Epoch   { return stream.Epoch{} }
func (evenLog) Base() record.Rebase   { return record.Rebase{} }
func (l evenLog) Last() stream.Header { return stream.Header{Number: uint64(l)} }

func (evenLog) ReadBlock(number uint64) (stream.Block, error) {
	return stream.Block{Header: stream.Header{Number: number}, Body: make([]byte, 10<<10)}, nil
}

func TestAnAnswerEndsWithItsBlocksItsBytesOrTheLog(t *testing.T) {
	for name, c := range map[string]struct {
		request FetchBlocks
		want    []uint64
	}{
		"its blocks":                  {fetchRange(2, 4, transferBytes), []uint64{2, 3, 4}},
		"its bytes":                   {fetchRange(2, 4, 16<<10), []uint64{2, 3}},
		"the log":                     {fetchRange(5, 4+maxStripeBlocks, transferBytes), []uint64{5, 6}},
		"the first release's request": {FetchBlocks{From: 3, Bytes: transferBytes}, []uint64{3, 4, 5, 6}},
		"a repair":                    {FetchBlocks{From: 3, Bytes: 1}, []uint64{3}},
	} {
		decoded, err := Decode(c.request.Append(nil))
		if err != nil || decoded != c.request {
			t.Fatalf("%s: came back as %v, %v", name, decoded, err)
		}
		var got []uint64
		for m, err := range Answer(evenLog(6), c.request) {
			if err != nil {
				t.Fatal(err)
			}
			b := m.(Block)
			if got = append(got, b.Number); b.Last != (len(got) == len(c.want)) {
				t.Errorf("%s: block %d has Last %v", name, b.Number, b.Last)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAnAnswerThatSlotsOvertookIsNoFailure(t *testing.T) {
	seq, err := sequencer.Replay(sequencer.DefaultLimits, record.State{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	n := New(0, Config{Cores: 3, Run: 1, Sequencer: seq, Policy: deafPolicy{}})
	// Core 1 was asked from block 7 on, and has only that one, which this core has since made itself.
	n.transfer.stripes[1], n.transfer.open, n.transfer.wanted = stripe{from: 7, first: 7, last: 20}, Only(1), 8
	n.closeStripes()
	n.receiveBlock(1, Block{Block: stream.Block{Header: stream.Header{Number: 7}}, Last: true})
	n.now += 2 * transferPatience
	if n.closeStripes(); n.transfer.open != 0 || n.transfer.failed != 0 {
		t.Errorf("open are %b, and failed %b", n.transfer.open, n.transfer.failed)
	}
}

type deafPolicy struct{ Policy }

func (deafPolicy) Observe(*View, Sample) {}
