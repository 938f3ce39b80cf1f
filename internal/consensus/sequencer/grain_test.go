package sequencer_test

import (
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestABlockHasTheFinestGrainOfItsOwnSlots(t *testing.T) {
	s, slot := replay(t, record.State{}, nil), uint64(0)
	for _, c := range []struct {
		slots []stream.Grain
		want  stream.Grain
	}{{[]stream.Grain{1, 3, 0}, 3}, {[]stream.Grain{0}, 0}, {[]stream.Grain{2}, 2}} {
		for _, grain := range c.slots {
			s.Advance(record.ReadValue(codec.NewReader(record.Value{Grain: grain}.Append(nil))))
			slot++
		}
		cut, _ := s.Seal(slot)
		if stored := stream.ReadHeader(codec.NewReader(cut.Header.Append(nil))); stored != cut.Header || stored.Grain != c.want {
			t.Errorf("slots of grains %v make %+v, which is stored as %+v", c.slots, cut.Header, stored)
		}
	}
}
