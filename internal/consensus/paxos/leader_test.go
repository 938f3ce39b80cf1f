package paxos_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

func TestABlockEndsWithItsRoundOfProposals(t *testing.T) {
	// No two such commands fit in one slot.
	data := make([]byte, sequencer.MaxSlotBytes*3/4)
	for slots, want := range map[uint64][]uint64{1: {1}, 2: {2}, 3: {2, 1}, 4: {2, 2}} {
		s := newScript(t, 3)
		s.elect(0, s.all()...)
		s.submit(0, 11) // registers client 1
		s.talk(s.all()...)
		for seq := range slots {
			s.cores[0].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: seq + 1, Data: data}))
		}
		s.talk(s.all()...)
		var got []uint64
		for _, block := range s.cores[1].blocks {
			if block.Count > 0 {
				got = append(got, block.Count)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("a round of %d slots made blocks of %v, want %v", slots, got, want)
		}
	}
}

func TestANewLeaderTellsItsLastDecisionsUnasked(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.submit(1, 11)
	s.step(1, 0, 2)
	s.talk(0, 1)
	s.cores[1].policy.nominate = true
	for range 20 {
		s.now += 5 * time.Millisecond
		s.step(0, 1)
		s.step(1, 0, 2)
		s.step(2)
	}
	s.expect(2, 11)
}

func TestATakeoversBacklogGoesInGrowingRounds(t *testing.T) {
	const slots = 16
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.submit(1, 11) // registers client 1
	s.talk(s.all()...)
	data := make([]byte, sequencer.MaxSlotBytes*3/4)
	for seq := range uint64(slots) {
		s.cores[1].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: seq + 1, Data: data}))
	}
	s.cores[1].policy.nominate = true
	var rounds []int
	for range 40 {
		s.now += 5 * time.Millisecond
		s.step(1, 2)
		s.step(2, 1)
		if proposals := s.cores[1].said.Proposals; len(proposals) > 0 {
			rounds = append(rounds, len(proposals))
		}
	}
	if len(rounds) < 3 || rounds[0] != 2 || rounds[1] != 4 || rounds[2] <= 4 {
		t.Errorf("the rounds had %v slots, of which two make a block", rounds)
	}
}
