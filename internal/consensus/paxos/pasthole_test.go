package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// Core 2 holds a promise of core 0, whose only block is damaged. A spare replaces that, and the slot moves to a new branch.
func TestThePromiseOfAReplacedMachineProvesNoVote(t *testing.T) {
	ballot := record.Ballot{Round: 1, Run: 99}
	voter := record.Voter{Whole: true, Promised: ballot, Incarnations: record.Incarnations{1, 1, 1}}
	voted := func(recovered bool) record.State {
		batch := record.Batch{ID: record.BatchID{Run: 99, Seq: 8}, Entries: stream.AppendEntry(nil, stream.Entry{Seq: 8})}
		value := record.Value{Batches: []record.BatchID{batch.ID}, Seal: true, Step: record.Step{After: 1}}
		return record.State{
			Recovered: recovered, Voter: voter,
			Batches: []record.Batch{batch}, Accepts: []record.Accept{{Slot: 1, Ballot: ballot, Value: value}},
		}
	}
	s := newScript(t, 3)
	s.boot(0, voted(true))
	s.boot(1, voted(true))
	s.elect(0, 1)
	s.expect(0, 8)
	s.cores[0].lackFirstBlock(true)
	s.boot(1, voted(false))
	s.boot(2, record.State{Voter: voter})
	s.loses = func(_ record.Core, m paxos.Message) bool {
		if status, ok := m.(*paxos.Status); ok && status.From == 0 {
			status.Chosen, status.Vote, status.Leading = paxos.Prefix{}, paxos.Prefix{}, false
			status.Applied, status.Dropped, status.LastBlock = 1, 1, 1
			if status.Promise != nil {
				status.Promise.Trail = s.cores[0].cuts[0].Lease.Trail
			}
		}
		_, slots := m.(paxos.Slots)
		return slots
	}
	s.talk(0, 2)
	s.expect(2)

	s.spares[0].Address = "spare"
	s.bootSpare(0, emptyDisk)
	var late *paxos.Status
	cut := false
	s.loses = func(to record.Core, m paxos.Message) bool {
		status, ok := m.(*paxos.Status)
		if to != 2 || !ok {
			return to == 2
		}
		if cut = cut || status.Leading; cut {
			return true
		}
		if status.Promise != nil && status.From == 1 {
			late = status
		}
		if status.Promise != nil { // Only the statuses between those with a promise arrive.
			plain := *status
			plain.Promise = nil
			s.deliver(status.From, 2, &plain)
		}
		return status.Promise != nil
	}
	for range 3 {
		s.talk(s.all()...)
	}
	s.expectRecovered(1, true)
	s.expectRecovered(0, true)
	s.elect(1, 0, 2)
	s.expect(1, 8)
	s.expect(2)

	s.loses = nil
	s.deliver(1, 2, late)
	s.step(2)
	s.talk(s.all()...)
	s.expect(2, 8)
	if got, want := s.cores[2].blocks, s.cores[1].blocks; got[0] != want[0] {
		t.Errorf("core 2 has cut block 1 in branch %d, and the others in branch %d", got[0].Branch.Number, want[0].Branch.Number)
	}
}
