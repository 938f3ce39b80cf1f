package paxos_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestThePromiseOfAReplacedMachineProvesNoVote(t *testing.T) {
	outlivePromise(t, 3, func(s *script, _ record.Voter) {
		s.spares[0].Address = "spare"
		s.bootSpare(0, emptyDisk)
	})
}

// The new run hears no promise, so it takes no incarnation that would tell it from the earlier one.
func TestThePromiseOfAnEarlierRunProvesNoVote(t *testing.T) {
	outlivePromise(t, 5, func(s *script, voter record.Voter) { s.boot(0, record.State{Voter: voter}) })
}

// outlivePromise has core 2 hold a promise of core 0, whose only block is damaged. That then loses its disk, and the slot moves to a new branch.
// Of more than three cores, the others recover without it.
func outlivePromise(t *testing.T, size int, loseDisk func(*script, record.Voter)) {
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
	s := newScript(t, size)
	voters, needed := append([]record.Core{1}, s.all()[3:]...), size == 3
	s.boot(0, voted(true))
	for _, c := range voters {
		s.boot(c, voted(true))
	}
	s.elect(0, voters...)
	s.expect(0, 8)
	s.cores[0].lackFirstBlock(true)
	for _, c := range voters {
		s.boot(c, voted(false))
	}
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

	loseDisk(s, voter)
	var late *paxos.Status
	cut := false
	s.loses = func(to record.Core, m paxos.Message) bool {
		status, ok := m.(*paxos.Status)
		if !ok || to != 2 && (to != 0 || needed) {
			return to == 2
		}
		if cut = cut || status.Leading; cut && to == 2 {
			return true
		}
		if status.Promise != nil && status.From == 1 && to == 2 {
			late = status
		}
		if status.Promise != nil { // Only the statuses between those with a promise arrive.
			plain := *status
			plain.Promise = nil
			s.deliver(status.From, to, &plain)
		}
		return status.Promise != nil
	}
	for range 3 {
		s.talk(s.all()...)
	}
	s.expectRecovered(1, true)
	s.expectRecovered(0, needed)
	s.elect(1, slices.Delete(s.all(), 1, 2)...)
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
