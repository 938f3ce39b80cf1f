package sequencer_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

func TestNeitherABlockNorACheckpointTakesSlotsBack(t *testing.T) {
	atSlot5 := func() *sequencer.Sequencer {
		s, err := sequencer.Replay(sequencer.DefaultLimits, record.State{}, nil)
		if err != nil {
			t.Fatal(err)
		}
		s.Seal(5)
		return s
	}
	for _, slot := range []uint64{4, 6} {
		peer := atSlot5()
		cut, _ := peer.Seal(slot)
		_, blockErr := atSlot5().Install(cut.Block(), nil)
		checkpointErr := atSlot5().Rebase(cut.Header, peer.Table())
		if (blockErr == nil) != (slot > 5) || (checkpointErr == nil) != (slot > 5) {
			t.Errorf("after slot 5, a block up to slot %d gives %v, and its checkpoint %v", slot, blockErr, checkpointErr)
		}
	}
}
