package paxos_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestAnEarlierHolderOfASeatIsNotHeard(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	for ticket, heard := range []bool{true, false} {
		status := *s.cores[2].said
		status.Ticket, status.Ballot.Round = uint64(ticket), status.Ballot.Round+uint64(ticket)+1
		s.deliver(1, 0, &status) // as passed on by a core that is behind
		if got := s.cores[0].View().Me().Ballot == status.Ballot; got != heard {
			t.Errorf("with ticket %d, heard is %v", ticket, got)
		}
	}
}

func TestACoreFarBehindTheListOfCoresDecidesNothing(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	list := *s.cores[0].Cores()
	for number, want := range [][]uint64{{1}, {1}} {
		list.Generation++
		for _, c := range s.all() {
			s.deliver((c+1)%3, c, paxos.Seating{Charter: record.Charter{Epoch: stream.Epoch{Number: 1}}, Cores: list})
		}
		s.submit(0, uint64(number+1))
		s.talk(s.all()...)
		s.expect(0, want...)
	}
}

func TestNoPolicyMakesCommitsHangOnOneWitness(t *testing.T) {
	s := newScript(t, 3)
	s.cores[0].policy.benched, s.cores[0].policy.covered = paxos.Only(0), paxos.Only(1)
	s.elect(0, 1, 2)
	s.submit(0, 7)
	s.talk(0, 1)
	if !slices.Contains(s.cores[0].decided, 7) {
		t.Errorf("two of three cores decide nothing, as %+v", s.cores[0].Cores().Seats[:3])
	}
}
