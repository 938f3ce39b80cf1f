package paxos_test

import (
	"reflect"
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

var (
	emptyDisk = record.State{}
	oldDisk   = record.State{Voter: record.Voter{Whole: true}}
)

func TestThreeOfSevenDecideNothing(t *testing.T) {
	s := newScript(t, 7)
	s.elect(0, s.all()...)
	s.submit(1, 11)
	s.talk(0, 1, 2)
	s.expect(0)
	s.talk(0, 1, 2, 3)
	s.expect(0, 11)
	s.expect(3, 11)
}

func TestOnlySyncedVotesCount(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.cores[0].hangs, s.cores[1].hangs = true, true
	s.submit(0, 11)
	s.talk(s.all()...)
	s.expect(0)
	s.cores[1].hangs = false // the leader's own disk need not be among them
	s.talk(s.all()...)
	s.expect(0, 11)
}

func TestNewLeaderKeepsWhatMayBeDecided(t *testing.T) {
	s := newScript(t, 5)
	s.elect(0, s.all()...)
	s.submit(0, 11)
	s.step(0, 1, 2)
	s.step(1)
	s.step(2)
	s.step(1, 0)
	s.step(2, 0)
	s.step(0)
	s.expect(0, 11)
	s.expect(2)
	s.submit(4, 22)
	s.elect(4, 2, 3)
	s.expect(4, 11, 22)
}

func TestDeposedLeaderDecidesNothing(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.submit(1, 22)
	s.elect(1, 2)
	s.submit(0, 11)
	s.step(0, 2)
	s.talk(s.all()...)
	for c := range record.Core(3) {
		s.expect(c, 22, 11)
	}
}

func TestChainOfCoresIsAMajority(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.submit(2, 11)
	s.talk(1, 2)
	s.talk(0, 1)
	s.expect(0, 11)
}

func TestOldDiskAndMinorityDecideNothing(t *testing.T) {
	s := newScript(t, 7)
	s.elect(3, s.all()...)
	s.submit(3, 11)
	s.talk(3, 4, 5, 6)
	s.expect(3, 11)
	s.boot(3, oldDisk)
	s.submit(0, 22)
	s.elect(0, 1, 2, 3)
	s.expectRecovered(3, false)
	s.expect(0)
	s.talk(0, 1, 2, 3, 4)
	s.expectRecovered(3, true)
	s.expect(0, 11, 22)
}

func TestVoteOfAnEarlierRunCompletesNoQuorum(t *testing.T) {
	s := newScript(t, 5)
	s.elect(0, s.all()...)
	// Core 1 votes, and loses its disk while that vote is on its way.
	s.submit(0, 11)
	s.step(0, 1)
	s.step(1)
	s.step(1)
	stale := s.cores[1].said
	if stale.Vote.To == 0 {
		t.Fatal("core 1 has not voted")
	}
	s.boot(1, emptyDisk)
	s.talk(1, 2, 3, 4)
	s.expectRecovered(1, true)
	// Were it counted, 0, 2 and that vote would decide what 1, 3 and 4 never saw.
	s.deliver(1, 0, stale)
	s.talk(0, 2)
	s.expect(0)
}

func TestBlackoutNeedsAllCoresAndAMajorityOfDisks(t *testing.T) {
	s := newScript(t, 5)
	for c, disk := range []record.State{oldDisk, oldDisk, oldDisk, emptyDisk, emptyDisk} {
		s.boot(record.Core(c), disk)
	}
	s.talk(0, 1, 2, 3)
	s.expectRecovered(0, false)
	s.talk(s.all()...)
	for c := range record.Core(5) {
		s.expectRecovered(c, true)
		s.boot(c, []record.State{oldDisk, emptyDisk}[min(c/2, 1)])
	}
	s.talk(s.all()...)
	s.expectRecovered(0, false)
}

func TestCoreThatWasAwayAsksItsParentForBlocksButCanDoWithout(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	var numbers []uint64
	for number := range uint64(256) {
		numbers = append(numbers, number+1)
		s.submit(0, number+1)
		s.step(0, 1)
		s.step(1, 0)
	}
	s.talk(0, 1)
	s.cores[2].policy.parent = paxos.Only(1)
	if s.talk(s.all()...); s.cores[0].serves != 0 || s.cores[1].serves == 0 {
		t.Errorf("core 2 asked the others for blocks %d and %d times", s.cores[0].serves, s.cores[1].serves)
	}
	s.cores[2].policy.parent = 0
	s.talk(s.all()...)
	s.expect(2, numbers...)
}

func FuzzDecode(f *testing.F) {
	accepts := []record.Accept{{Slot: 3, Ballot: record.Ballot{Round: 2, Run: 9}, Value: record.Value{Batches: []record.BatchID{{Run: 9, Seq: 1}}}}}
	for _, m := range []paxos.Message{
		&paxos.Status{From: 1, Run: 9, Recovered: true, Proposals: accepts, Promise: &paxos.Promise{Accepts: accepts}},
		paxos.Batch{Tree: paxos.Tree{3}}, paxos.FetchBatches{IDs: accepts[0].Value.Batches}, paxos.FetchSlots{From: 3},
		paxos.Slots{Values: accepts}, paxos.FetchBlocks{From: 1, WindowBytes: 9}, paxos.Block{FlightBytes: 1}, paxos.Base{Total: 1},
		paxos.BlockPiece{Whole: paxos.Whole{Bytes: 1, Sum: 2}},
		paxos.Detour{From: 1, To: 2, Passed: 3, Request: paxos.FetchSlots{From: 3}},
	} {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := paxos.Decode(b)
		if err != nil {
			return
		}
		payload, _ := paxos.Payload(m)
		if again, err := paxos.Decode(append(m.Append(nil), payload...)); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%#v came back as %#v, %v", m, again, err)
		}
	})
}
