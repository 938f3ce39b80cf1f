package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

var recoveredDisk = record.State{Recovered: true, Voter: record.Voter{Whole: true}}

func TestADeposedLeadersLastProposalsOrderNothingAgain(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	var numbers []uint64
	for number := range uint64(100) { // each in a slot of its own, which nobody hears of
		numbers = append(numbers, number+1)
		s.submit(0, number+1)
		s.now += time.Millisecond
		s.step(0)
	}
	s.elect(1, 2)
	s.talk(s.all()...)
	s.expect(2, numbers...)
	s.elect(0, 2)
	s.submit(0, 101)
	s.talk(0, 2)
	s.expect(2, append(numbers, 101)...)
}

func TestWhatADeposedLeaderProposedInVainIsOrderedLater(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	var numbers []uint64
	for number := range uint64(100) {
		numbers = append(numbers, number+1)
		s.submit(0, number+1)
		s.now += time.Millisecond
		s.step(0)
	}
	s.elect(1, 2)
	s.elect(0, 2)
	s.expect(2, numbers...)
}

func TestALeaderThatCaughtUpByBlocksOrdersNoBatchOfThemAgain(t *testing.T) {
	s := newScript(t, 5)
	s.elect(0, s.all()...)
	s.submit(1, 11)
	s.step(1, s.all()...)
	s.talk(0, 1, 3, 4)
	for _, block := range s.cores[0].cuts {
		s.deliver(0, 2, paxos.Block{Block: block, Epoch: 1})
	}
	s.step(2)
	s.elect(2, 0, 3)
	s.submit(2, 22)
	s.talk(0, 2, 3)
	s.expect(0, 11, 22)
}

func TestALeaderThatHearsOfACoreLateOrdersNoBatchOfItAgain(t *testing.T) {
	s := newScript(t, 5)
	s.elect(0, s.all()...)
	s.boot(1, recoveredDisk)
	s.talk(0, 1)
	first := s.cores[1].said
	s.submit(1, 11)
	s.talk(0, 1)
	s.talk(0, 2, 3)
	s.expect(2, 11)
	s.deliver(1, 2, first)
	s.elect(2, 0, 3)
	s.expect(0, 11)
}
