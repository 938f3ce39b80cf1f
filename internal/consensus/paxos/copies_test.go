package paxos_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

func (s *script) expectLost(c record.Core, block uint64, want bool) {
	s.t.Helper()
	if _, lost := s.cores[c].Lost(block); lost != want || s.cores[c].Filling() == want {
		s.t.Fatalf("core %d calls block %d lost: %v, and awaits it: %v", c, block, lost, s.cores[c].Filling())
	}
}

func TestNoBlockIsLostThatALateCoreHasParked(t *testing.T) {
	s := withGap(t)
	held, level := s.loses, s.cores[0]
	s.loses = func(to record.Core, m paxos.Message) bool {
		_, slots := m.(paxos.Slots)
		return slots && to == 1 || held(to, m)
	}
	block := level.said.LastBlock
	level.holes = record.Holes{{First: block, Next: block + 1}}
	s.talk(s.all()...)
	if s.cores[1].said.LastBlock >= block || !s.cores[2].said.Gapped() {
		t.Fatal("the other cores are not late")
	}
	s.expectLost(0, block, false)
}

func TestNoBlockIsLostBeforeEveryLogHasPassedIt(t *testing.T) {
	s := withBlocks(t, 3)
	for _, m := range s.cores[1:] {
		m.holes = record.Holes{{First: 2, Next: 4}}
	}
	s.cores[0].holes = record.Holes{{First: 2, Next: 3}}
	for _, c := range []struct{ lastBlock, keptTo uint64 }{{1, 3}, {1, 2}, {1, 0}, {2, 0}} {
		s.loses = func(_ record.Core, m paxos.Message) bool {
			if status, ok := m.(*paxos.Status); ok && status.From == 0 {
				status.LastBlock, status.Disk.KeptTo = c.lastBlock, c.keptTo
			}
			return false
		}
		s.talk(s.all()...)
		s.expectLost(2, 3, false)
	}
	s.loses, s.cores[0].holes = nil, s.cores[1].holes
	s.talk(s.all()...)
	s.expectLost(2, 3, true)
}

func TestNoCoreLeapsOverWhatItHasParkedUntilThatProvesUnreadable(t *testing.T) {
	s := withGap(t)
	late := s.cores[2]
	late.readsHang = true
	parked := late.stored[slices.IndexFunc(late.stored, is[record.Park])].(record.Park).Parked
	leaps := false
	s.loses = func(to record.Core, m paxos.Message) bool {
		switch m := m.(type) {
		case *paxos.Status:
			if m.From != 2 && to == 2 {
				m.Dropped = max(m.Dropped, min(m.Applied, parked.After.Slot+1))
			}
		case paxos.Slots:
			return to == 2
		case paxos.FetchBlocks:
			leaps = leaps || m.Leap
		}
		return false
	}
	for _, block := range s.cores[0].cuts {
		if block.LastSlot <= parked.After.Slot {
			s.deliver(0, 2, paxos.Block{Block: block, Epoch: 1, FlightBytes: 1})
		}
	}
	s.talk(s.all()...)
	next := late.said.LastBlock + 1
	s.cores[0].holes = record.Holes{{First: next, Next: next + 1}}
	s.cores[1].holes, late.policy.parent = s.cores[0].holes, paxos.Only(0)
	if s.talk(s.all()...); leaps {
		t.Fatal("it would leap over the last copy")
	}
	late.Unparked(s.now, record.Parked{})
	if s.talk(s.all()...); !leaps {
		t.Error("it waits for a file that it cannot read")
	}
}
