package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// afterBlackout returns five cores that have rebooted. The first few have accepted a block of its
// own for request 11, and the last has promised a ballot of some round.
func afterBlackout(t *testing.T, holders record.Core, lastRound uint64) *script {
	s := newScript(t, 5)
	for _, c := range s.all() {
		disk := diskWithRequest(c < holders)
		if c == 4 {
			disk.Voter.Promised.Round = lastRound
		}
		s.boot(c, disk)
	}
	return s
}

func diskWithRequest(accepted bool) record.State {
	ballot := record.Ballot{Round: 1, Run: 1}
	disk := record.State{Voter: record.Voter{Promised: ballot, Incarnations: record.Incarnations{1, 1, 1, 1, 1}, Whole: true}}
	if accepted {
		batch := record.Batch{ID: record.BatchID{Run: 1, Seq: 1}, Entries: stream.AppendEntry(nil, stream.Entry{Seq: 11})}
		disk.Batches = []record.Batch{batch}
		disk.Accepts = []record.Accept{{Slot: 1, Ballot: ballot, Value: record.Value{Batches: []record.BatchID{batch.ID}, Seal: true}}}
	}
	return disk
}

func TestABranchBeginsAtTheFirstSlotThatTheDisksDoNotProve(t *testing.T) {
	for name, c := range map[string]struct {
		holders    record.Core
		lastRound  uint64
		firstBlock uint64
	}{
		"a majority has it":               {3, 1, 2},
		"a minority has it":               {2, 1, 1},
		"a later leader may have left it": {3, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := afterBlackout(t, c.holders, c.lastRound)
			s.talk(s.all()...)
			for _, core := range s.all() {
				s.expect(core, 11)
				blocks := s.cores[core].blocks
				if got := blocks[len(blocks)-1].Branch; got.FirstBlock != c.firstBlock {
					t.Errorf("core %d is in the branch %+v", core, got)
				}
			}
		})
	}
}

// awaitingBranch returns five cores that are sure of their disks. The first few hold a proposal from before the branch.
func awaitingBranch(t *testing.T, cause stream.Cause, holders record.Core) *script {
	s := newScript(t, 5)
	for _, c := range s.all() {
		disk := diskWithRequest(c < holders)
		disk.Sure, disk.Voter.Branch = true, stream.DrawBranch(1, 1, cause)
		s.boot(c, disk)
	}
	return s
}

func TestOnlyAllCoresCanMoveAProposalToANewBranch(t *testing.T) {
	s := awaitingBranch(t, stream.Blackout, 1)
	for _, m := range s.cores[:4] {
		m.policy.gone = paxos.Only(4)
	}
	s.elect(0, 1, 2, 3) // core 4 may have applied it
	s.expect(0)
	s.talk(s.all()...)
	s.expect(4, 11)
}

func TestAfterAVouchProposalsMoveWithoutTheCoresThatAreGone(t *testing.T) {
	s := awaitingBranch(t, stream.Vouch, 3)
	s.talk(0, 1, 2, 3)
	s.expect(0) // not under the old ballot
	s.elect(0, 1, 2, 3)
	s.expect(0) // core 4 may yet answer
	for _, m := range s.cores[:3] {
		m.policy.gone = paxos.Only(4)
	}
	s.talk(0, 1, 2, 3)
	s.expect(0) // core 3 still hears it
	s.cores[3].policy.gone = paxos.Only(4)
	s.talk(0, 1, 2, 3)
	s.expect(0, 11)
	if got := s.cores[0].blocks[0].Branch; got.FirstBlock != 1 {
		t.Errorf("the proposal is in the branch %+v", got)
	}
}

func TestAfterAVouchNobodyFollowsACoreThatComesTooLate(t *testing.T) {
	s := awaitingBranch(t, stream.Vouch, 3)
	for _, m := range s.cores[:4] {
		m.policy.gone = paxos.Only(4)
	}
	s.talk(0, 1, 2, 3)
	disk := diskWithRequest(false)
	disk.Last = stream.Header{Number: 1, FirstIndex: 1, LastSlot: 1, LastClient: 1}
	disk.Checkpoint = disk.Last
	s.boot(4, disk)
	s.talk(s.all()...)
	s.expectSure(4, false)
	for c, m := range s.cores[:4] {
		if seen := m.View().Peers[4].Applied; seen != 0 {
			t.Errorf("core %d would fetch up to slot %d from it", c, seen)
		}
	}
	s.elect(0, 1, 2, 3)
	s.expect(0, 11)
	s.deliver(0, 4, s.cores[0].said)
	if s.cores[4].Poll(s.now).Err == nil {
		t.Error("it goes on from a block that the others have replaced")
	}
}
