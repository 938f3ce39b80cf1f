package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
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
func awaitingBranch(t *testing.T, branch uint64, holders record.Core) *script {
	s := newScript(t, 5)
	for _, c := range s.all() {
		disk := diskWithRequest(c < holders)
		disk.Recovered, disk.Voter.Branch = true, branch
		s.boot(c, disk)
	}
	return s
}

func TestOnlyAllCoresCanMoveAProposalToANewBranch(t *testing.T) {
	for _, branch := range []uint64{2, 3} { // Format 4 has odd numbers for branches that needed only a majority.
		s := awaitingBranch(t, branch, 1)
		for _, m := range s.cores[:4] {
			m.policy.gone = paxos.Only(4)
		}
		s.elect(0, 1, 2, 3) // core 4 may have applied it
		s.expect(0)
		s.talk(s.all()...)
		s.expect(4, 11)
		if got := s.cores[4].blocks[0].Branch; got.Number != branch || got.FirstBlock != 1 {
			t.Errorf("the proposal is in the branch %+v", got)
		}
	}
}

func TestOneClockFarAheadKeepsTheEpochWithinADouble(t *testing.T) {
	s := newScript(t, 3)
	s.draws[2] = stream.DrawEpoch(time.Date(2099, time.January, 1, 0, 0, 0, 0, time.UTC), 0)
	for _, c := range s.all() {
		s.boot(c, diskWithRequest(true))
	}
	s.talk(s.all()...)
	if branch := s.cores[0].said.Branch; branch == 0 || branch >= 1<<53 {
		t.Errorf("the branch is %d", branch)
	}
}
