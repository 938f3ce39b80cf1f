package sequencer_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

func TestCoresThatStartApartMakeTheSameCheckpointsAfterAnUpgradeOrARestore(t *testing.T) {
	limits := tiny
	limits.CheckpointBytes = 7 * 4 << 10
	for _, era := range [][2]stream.Header{
		{{}, {Format: stream.Format5}},
		{{Format: stream.Format5}, {Format: stream.Format5, Restores: 1}},
	} {
		header := func(n uint64) stream.Header {
			h := era[min(n/10, 1)]
			h.Number, h.FirstIndex = n, 1
			return h
		}
		for from := uint64(1); from < 10; from++ {
			s, err := sequencer.Replay(limits, record.State{Checkpoint: header(from), Last: header(from)}, nil)
			var made []uint64
			for n := from + 1; n < 30 && err == nil; n++ {
				_, err = s.Install(stream.Block{Header: header(n)}, nil)
				if _, due := s.Checkpoint(); due && n >= 10 {
					made = append(made, n)
				}
			}
			if err != nil || !slices.Equal(made, []uint64{10, 17, 24}) {
				t.Errorf("from block %d on, the checkpoints are at %v: %v", from, made, err)
			}
		}
	}
}
