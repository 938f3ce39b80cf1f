package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// offerLeaps has core 1 answer each request for a leap with a checkpoint at its last block.
func (s *script) offerLeaps() {
	cuts := s.cores[1].cuts
	last := cuts[len(cuts)-1].Header
	read := func(number uint64) (stream.Block, error) { return cuts[number-1], nil }
	seq, err := sequencer.Replay(sequencer.DefaultLimits, record.State{Last: last}, read)
	if err != nil {
		s.t.Fatal(err)
	}
	table := seq.Table()
	base := paxos.Base{Header: last, Oldest: cuts[0].Header, Total: len(table), Piece: table}
	s.loses = func(to record.Core, m paxos.Message) bool {
		if request, ok := m.(paxos.FetchBlocks); ok && to == 1 && request.Leap {
			s.deliver(1, 2, base)
		}
		return false
	}
}

func TestNoCoreLeapsOverABlockThatASilentCoreHasCutSinceItsLastStatus(t *testing.T) {
	s := newScript(t, 3)
	s.boot(2, record.State{})
	s.cores[2].hangs = true // so it stays unsure, and counts for no majority that has yet to cut the block
	s.talk(0, 2)
	s.elect(0, 1)
	s.submit(0, 7)
	s.talk(0, 1)
	s.cores[1].holes = record.Holes{{First: 1, Next: 2}}
	s.offerLeaps()
	serve := s.loses
	s.loses = func(to record.Core, m paxos.Message) bool {
		if status, ok := m.(*paxos.Status); ok {
			status.Dropped = status.Applied
		}
		return serve(to, m)
	}
	m := s.cores[2]
	m.policy.parent = paxos.Only(1)
	s.talk(1, 2)
	if m.said.LastBlock != 0 {
		t.Fatalf("it has leapt to block %d, and core 0 has every block", m.said.LastBlock)
	}
	s.cores[0].holes = s.cores[1].holes
	s.talk(s.all()...)
	if m.said.LastBlock == 0 {
		t.Error("all cores say that they lack the block, and it has not leapt")
	}
}

func TestAHoleIsNotLostByAStatusFromBeforeItWasFound(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 2)
	s.submit(0, 7)
	s.talk(0, 2)
	s.loses = func(to record.Core, _ paxos.Message) bool { return to == 2 }
	s.talk(s.all()...) // Core 1 gets the block, and core 2 does not hear of that.
	s.loses = nil
	m := s.cores[2]
	s.cores[0].lackFirstBlock(true)
	m.lackFirstBlock(true)
	s.talk(0, 2)
	if _, lost := m.Lost(1); lost || !m.Filling() || len(s.cores[1].blocks) == 0 {
		t.Errorf("core 1 has %d blocks; lost is %v, and filling %v", len(s.cores[1].blocks), lost, m.Filling())
	}
}

func TestAHoleThatMayPassShowsNoLoss(t *testing.T) {
	for doubter := range record.Core(3) {
		s := withBlocks(t, 1)
		m := s.cores[2]
		m.lackFirstBlock(true)
		s.talk(s.all()...) // The others answer its call before they meet their own holes.
		s.cores[0].lackFirstBlock(true)
		s.cores[1].lackFirstBlock(true)
		for _, doubts := range []bool{true, false} {
			s.cores[doubter].doubts = doubts
			s.talk(s.all()...)
			if _, lost := m.Lost(1); lost == doubts || m.Filling() != doubts {
				t.Errorf("core %d doubts: %v; lost is %v, and filling %v", doubter, doubts, lost, m.Filling())
			}
		}
	}
}

// A trail begins with the first step, so it says nothing of the values of formats 1 and 2 before that.
func TestATrailProvesNoVoteFromBeforeItsFirstStep(t *testing.T) {
	ballot := func(round uint64) record.Ballot { return record.Ballot{Round: round, Run: 99} }
	stepped := record.Accept{Slot: 2, Ballot: ballot(1), Value: record.Value{Seal: true, Step: record.Step{After: 1}}}
	votedFor := func(number, round uint64) record.State {
		batch := record.Batch{ID: record.BatchID{Run: 99, Seq: number}, Entries: stream.AppendEntry(nil, stream.Entry{Seq: number})}
		first := record.Accept{Slot: 1, Ballot: ballot(round), Value: record.Value{Batches: []record.BatchID{batch.ID}}}
		return record.State{
			Recovered: true, Voter: record.Voter{Whole: true, Promised: ballot(round)},
			Batches: []record.Batch{batch}, Accepts: []record.Accept{first, stepped},
		}
	}
	s := newScript(t, 3)
	s.boot(0, votedFor(8, 2))
	s.boot(1, votedFor(8, 2))
	s.boot(2, votedFor(7, 1))
	s.elect(0, 1)
	s.expect(1, 8)
	s.cores[0].lackFirstBlock(true)
	s.cores[1].lackFirstBlock(true)
	s.cores[1].cuts = s.cores[1].cuts[:1]
	s.offerLeaps()
	serve := s.loses
	s.loses = func(to record.Core, m paxos.Message) bool {
		if status, ok := m.(*paxos.Status); ok {
			status.Dropped = status.Applied
		}
		return serve(to, m)
	}
	m := s.cores[2]
	m.policy.parent = paxos.Only(1)
	s.talk(s.all()...)
	if s.expect(2); m.said.LastBlock == 0 {
		t.Error("it has not leapt")
	}
}

// Core 0 alone has cut a block, and its disk has spoiled that. The others return from a blackout with only their votes.
func TestVotesBringBackABlockWhoseOnlyCopyIsDamaged(t *testing.T) {
	votedFor := func(number uint64, recovered bool) record.State {
		ballot := record.Ballot{Round: 1, Run: 99}
		batch := record.Batch{ID: record.BatchID{Run: 99, Seq: number}, Entries: stream.AppendEntry(nil, stream.Entry{Seq: number})}
		value := record.Value{Batches: []record.BatchID{batch.ID}, Seal: true, Step: record.Step{After: 1}}
		return record.State{
			Recovered: recovered, Voter: record.Voter{Whole: true, Promised: ballot},
			Batches: []record.Batch{batch}, Accepts: []record.Accept{{Slot: 1, Ballot: ballot, Value: value}},
		}
	}
	for name, c := range map[string]struct {
		vote uint64
		// tell changes what core 0 says of its log.
		tell func(*paxos.Status)
		want []uint64
	}{
		"the decided value":          {8, func(s *paxos.Status) { s.Dropped = s.Applied }, []uint64{8}},
		"another value":              {7, func(s *paxos.Status) { s.Dropped = s.Applied }, nil},
		"a slot that is in no block": {8, func(*paxos.Status) {}, nil},
		"a block of a later branch": {8, func(s *paxos.Status) {
			s.Dropped, s.InBranch = s.Applied, stream.Branch{Number: 5, FirstIndex: 1, FirstBlock: 1}
		}, nil},
		"a block that is not damaged": {8, func(s *paxos.Status) { s.Dropped, s.Holes = s.Applied, nil }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			s.boot(0, votedFor(8, true))
			s.boot(1, votedFor(8, true))
			s.elect(0, 1)
			s.expect(0, 8)
			s.cores[0].lackFirstBlock(true)
			s.boot(1, votedFor(c.vote, false))
			s.boot(2, votedFor(c.vote, false))
			s.loses = func(_ record.Core, m paxos.Message) bool {
				if status, ok := m.(*paxos.Status); ok && status.From == 0 {
					status.Chosen, status.Vote, status.Leading = paxos.Prefix{}, paxos.Prefix{}, false
					status.Applied, status.LastBlock = 1, 1 // Only empty blocks have followed.
					if status.Promise != nil {
						status.Promise.Trail = s.cores[0].cuts[0].Lease.Trail
					}
					c.tell(status)
				}
				_, slots := m.(paxos.Slots)
				return slots
			}
			s.talk(s.all()...)
			s.expect(2, c.want...)
		})
	}
}
