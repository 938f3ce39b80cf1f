package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// lackFirstBlock gives the log a hole, or takes that away.
func (m *member) lackFirstBlock(lacks bool) {
	m.holes = nil
	if lacks {
		m.holes = record.Holes{{First: 1, Next: 2}}
	}
}

// withBlocks returns three cores that have at least so many blocks.
func withBlocks(t *testing.T, blocks int) *script {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	for len(s.cores[2].blocks) < blocks {
		s.decide(metadata.Barrier{})
	}
	return s
}

func TestAHoleIsAskedOfEachCoreThatMayHaveItAndOfNoOther(t *testing.T) {
	for name, lack := range map[string]func(*member){
		"trimmed": func(m *member) { m.SetDisk(paxos.Disk{Base: 1}) },
		"damaged": func(m *member) { m.lackFirstBlock(true) },
		"silent":  func(*member) {},
	} {
		s := withBlocks(t, 1)
		lack(s.cores[0])
		s.talk(s.all()...)
		var asked paxos.Set
		s.loses = func(to record.Core, m paxos.Message) bool {
			if _, ok := m.(paxos.FetchBlocks); ok {
				asked |= paxos.Only(to)
			}
			return false
		}
		s.cores[2].lackFirstBlock(true)
		s.talk(s.all()...)
		if asked.Has(0) != (name == "silent") || !asked.Has(1) {
			t.Errorf("with the first core's block %s, the cores %03b are asked", name, asked)
		}
	}
}

func TestABlockThatNoCoreHasKeepsNoOtherFromItsRepair(t *testing.T) {
	s := withBlocks(t, 3)
	s.cores[0].lackFirstBlock(true)
	s.cores[1].lackFirstBlock(true)
	m := s.cores[2]
	m.holes = record.Holes{{First: 1, Next: 4}}
	s.loses = func(to record.Core, message paxos.Message) bool {
		if request, ok := message.(paxos.FetchBlocks); ok && request.From == 2 {
			for n := request.Until - 1; n >= request.From; n-- { // out of order
				s.deliver(to, 2, paxos.Block{Block: m.cuts[n-1], Epoch: 1})
			}
		}
		return false
	}
	s.talk(s.all()...)
	if _, lost := m.Lost(1); lost || !m.said.Disk.Fetching || len(m.filled) != 2 || m.filled[0].Number != 2 {
		t.Fatalf("it has fetched %+v, and says %+v; lost is %v", m.filled, m.said.Disk, lost)
	}
	m.lackFirstBlock(true)
	m.Filled()
	s.talk(s.all()...)
	if _, lost := m.Lost(1); !lost || m.said.Disk.Fetching {
		t.Errorf("with only the lost block left it says %+v; lost is %v", m.said.Disk, lost)
	}
	m.policy.gone = paxos.Only(1)
	s.talk(0, 2)
	if _, lost := m.Lost(1); lost {
		t.Error("it calls the block lost while a core is away")
	}
}

func TestACheckpointWaitsUntilThisCoreAndAQuorumHaveStoredItsBlock(t *testing.T) {
	s := withBlocks(t, 1)
	s.loses = func(to record.Core, m paxos.Message) bool {
		if status, ok := m.(*paxos.Status); ok {
			status.UnsyncedBlocks = status.LastBlock
		}
		return false
	}
	s.decide(metadata.Checkpoint{})
	if got := s.cores[0].checkpoints; got != nil {
		t.Fatalf("no other core has stored a block, and it stores the checkpoints %v", got)
	}
	s.loses = nil
	s.talk(s.all()...)
	for c, m := range s.cores {
		if len(m.checkpoints) == 0 || m.checkpoints[0] != s.cores[0].checkpoints[0] {
			t.Errorf("core %d has the checkpoints %v, and the first %v", c, m.checkpoints, s.cores[0].checkpoints)
		}
	}
}

func TestMoreHolesThanAStatusTellsAreKnownToBeLostOrFilled(t *testing.T) {
	const count = 300
	s := withBlocks(t, 1)
	s.loses = func(_ record.Core, m paxos.Message) bool {
		if status, ok := m.(*paxos.Status); ok {
			status.LastBlock = 2 * count
		}
		return false
	}
	var holes record.Holes
	for n := uint64(1); n < 2*count; n += 2 {
		holes = append(holes, record.Hole{First: n, Next: n + 1})
	}
	for _, m := range s.cores {
		m.holes = holes
	}
	m := s.cores[2]
	check := func(filled uint64) {
		t.Helper()
		for range 3 {
			s.talk(s.all()...)
		}
		for _, hole := range holes {
			if _, lost := m.Lost(hole.First); lost != (hole.First != filled) {
				t.Fatalf("with block %d filled elsewhere, block %d is lost: %v", filled, hole.First, lost)
			}
		}
		if m.Filling() != (filled > 0) || len(m.said.Holes) >= count/2 {
			t.Fatalf("with block %d filled elsewhere, it fills: %v, and tells %d holes", filled, m.Filling(), len(m.said.Holes))
		}
	}
	check(0)
	for _, i := range []int{0, 127, 128, count - 1} {
		s.cores[0].holes = holes.Without(holes[i])
		check(holes[i].First)
	}
}

func TestAHoleWaitsForRoomOnTheDisk(t *testing.T) {
	s := withBlocks(t, 1)
	asked := false
	s.loses = func(_ record.Core, m paxos.Message) bool {
		_, fetches := m.(paxos.FetchBlocks)
		asked = asked || fetches
		return false
	}
	s.cores[2].lackFirstBlock(true)
	for _, free := range []int64{8 << 20, 64 << 20} {
		s.cores[2].SetFree(free)
		s.talk(s.all()...)
		if asked != (free > 8<<20) {
			t.Fatalf("with %d bytes free, it has asked for the block: %v", free, asked)
		}
	}
}
