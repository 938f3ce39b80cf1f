package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// expectRead has the first of some cores read, while they talk.
func (s *script) expectRead(want bool, cores ...record.Core) {
	s.t.Helper()
	reader := s.cores[cores[0]]
	round := reader.Read()
	s.talk(cores...)
	if ended := reader.read >= round; ended != want {
		s.t.Fatalf("a read among %v has ended: %v, want %v", cores, ended, want)
	}
}

func TestAReadTakesAQuorumOfRecoveredCores(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.submit(0, 11)
	s.talk(0, 1)
	s.expectRead(false, 0)
	s.boot(1, oldDisk)
	s.expectRead(false, 2, 1)
	s.expectRead(true, 2, 0)
	s.expect(2, 11)
}

func TestAReadWaitsForNoProposalThatANewLeaderHasDropped(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	for number := range uint64(50) {
		s.submit(0, number+1)
		s.step(0)
	}
	s.elect(1, 2)
	s.expectRead(true, 1, 0)
}

func TestAReadWaitsForWhatANewLeaderProposesAgain(t *testing.T) {
	s := newScript(t, 5)
	s.elect(0, s.all()...)
	s.submit(0, 11)
	s.step(0, 1, 2)
	for _, voter := range []record.Core{1, 1, 2, 2} {
		s.step(voter, 0)
	}
	s.step(0)
	s.expect(0, 11)
	s.loses = func(_ record.Core, m paxos.Message) bool {
		if status, is := m.(*paxos.Status); is {
			status.Proposals = nil
		}
		_, fetched := m.(paxos.Slots)
		return fetched
	}
	s.elect(4, 2, 3)
	s.talk(1, 2, 3, 4)
	s.expect(3)
	s.expectRead(false, 3, 1, 2, 4)
	s.loses = nil
	s.expectRead(true, 3, 1, 2, 4)
	s.expect(3, 11)
}

func TestAReadCountsNoFormerMachine(t *testing.T) {
	s := newScript(t, 5)
	s.elect(0, s.all()...)
	former := s.bootSpare(4, emptyDisk)
	s.talk(0, 1, 2, 4)
	s.talk(0, 1, 2)
	s.cores[4], former = former, s.cores[4]
	s.loses = func(to record.Core, m paxos.Message) bool {
		if status, is := m.(*paxos.Status); is && to >= 3 {
			status.Spares, status.Incarnations = record.Spares{}, record.Incarnations{} // Only an answer tells of the spare.
		}
		return false
	}
	s.talk(s.all()...)
	s.cores[4], former = former, s.cores[4]
	s.submit(0, 11)
	s.talk(0, 1, 4)
	s.expect(0, 11)
	s.cores[4] = former
	s.expectRead(false, 3, 2, 4)
}

// A blackout would give that block, and so the read index, another epoch.
func TestAReadIndexNamesNoCommandOfAnOpenBlock(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	s.submit(0, 11)
	s.talk(s.all()...)
	s.cores[0].policy.lingers = true
	s.cores[0].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 1}))
	reader := s.cores[1]
	for reader.LastIndex() == 0 {
		s.now += time.Millisecond
		for _, c := range s.all() {
			s.step(c, s.all()...)
		}
	}
	round := reader.Read()
	for until := s.now + 2*stream.DeliveryDeadline; reader.read < round && s.now < until; s.now += time.Millisecond {
		for _, c := range s.all() {
			s.step(c, s.all()...)
		}
	}
	if sealed := reader.blocks[len(reader.blocks)-1].NextIndex() - 1; reader.readIndex != 1 || sealed != 1 {
		t.Errorf("the read index is %d, and the blocks end at %d", reader.readIndex, sealed)
	}
}
