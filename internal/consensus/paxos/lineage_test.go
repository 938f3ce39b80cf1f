package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// logEndingWith returns a sure disk whose log has one command in each block.
func logEndingWith(number uint64, branch stream.Branch) record.State {
	last := stream.Header{Number: number, FirstIndex: number, Count: 1, LastSlot: number, Branch: branch}
	return record.State{Recovered: true, Voter: record.Voter{Whole: true, Branch: branch.Number}, Last: last, Checkpoint: last}
}

func branchFrom(before stream.Branch, number, block uint64) stream.Branch {
	return before.Next(number, stream.Header{Number: block, FirstIndex: block, Lease: stream.LeaseClock{Time: 1}})
}

// rolledBack returns three cores, of which two are at block 5 of a branch that began with block 4.
func rolledBack(t *testing.T, third record.State) (*script, stream.Branch) {
	s, branch := newScript(t, 3), branchFrom(stream.Branch{}, 30, 4)
	s.boot(0, logEndingWith(5, branch))
	s.boot(1, logEndingWith(5, branch))
	s.boot(2, third)
	s.talk(0, 1)
	return s, branch
}

func TestALogThatWasUndoneTeachesNothingAndStopsItsCore(t *testing.T) {
	for name, disk := range map[string]record.State{
		"it is ahead":  logEndingWith(9, stream.Branch{}),
		"it is behind": logEndingWith(4, stream.Branch{}),
		"it ends before the fork, in a branch that was left": logEndingWith(3, branchFrom(stream.Branch{}, 20, 2)),
	} {
		t.Run(name, func(t *testing.T) {
			disk.Voter.Promised.Round = 100
			s, _ := rolledBack(t, disk)
			s.now += stream.DeliveryDeadline
			s.step(2, 0, 1) // it hears nobody, so it does not stop
			list := *s.cores[0].Cores()
			list.Generation += 2
			s.deliver(2, 0, paxos.Seating{Bootstrap: record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: 1}}, Cores: list, Last: disk.Last})
			if v := s.cores[0].View(); v.Peers[2].Run != 0 || v.Me().Ballot.Round >= 100 || v.Me().Generation != 0 {
				t.Errorf("a core knows it as %+v, and is now %+v", v.Peers[2], v.Me())
			}
			s.deliver(0, 2, s.cores[0].said)
			if s.cores[2].Poll(s.now).Err == nil {
				t.Error("it goes on")
			}
		})
	}
}

func TestACoreFromBeforeTheForkTakesOnlyTheClustersBlocks(t *testing.T) {
	s, branch := rolledBack(t, logEndingWith(3, stream.Branch{}))
	s.talk(s.all()...)
	for _, b := range []stream.Branch{{}, branch} {
		s.deliver(0, 2, paxos.Block{Epoch: 1, Block: stream.Block{Header: stream.Header{Number: 4, FirstIndex: 4, LastSlot: 4, Branch: b}}})
		s.step(2)
	}
	if got := s.cores[2].blocks; len(got) != 1 || got[0].Branch != branch {
		t.Errorf("it took %+v", got)
	}
}

func TestACoreStopsAtABlockThatDoesNotGoOnFromItsLog(t *testing.T) {
	// The others' branch recalls too little to rule this log out.
	s, branch := newScript(t, 2), stream.Branch{Number: 50, Parent: 40, FirstIndex: 9, FirstBlock: 9}
	s.boot(0, logEndingWith(9, branch))
	s.boot(1, logEndingWith(5, stream.Branch{}))
	s.talk(s.all()...)
	s.deliver(0, 1, paxos.Block{Epoch: 1, Block: stream.Block{Header: stream.Header{Number: 6, FirstIndex: 6, LastSlot: 6, Branch: branchFrom(stream.Branch{}, 30, 4)}}})
	if effects := s.cores[1].Poll(s.now); effects.Err == nil || len(effects.Blocks) > 0 {
		t.Errorf("it took %+v, with the error %v", effects.Blocks, effects.Err)
	}
}
