package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

// removesFourth asks for the removal of the core that has all, and reports whether that comes about.
func (s *script) removesFourth() bool {
	removal, err := s.askToRemove(3)
	if err != nil {
		return false
	}
	s.decide(removal)
	s.talk(s.all()...)
	return s.cores[0].Cores().Seats[3].Role == ""
}

func TestALeftoverDoesNotLeaveWhileItsOtherCopyIsBeingFetched(t *testing.T) {
	for _, fetching := range []bool{false, true} {
		s := newScript(t, 5)
		s.keep(paxos.Disk{Oldest: 1})
		s.cores[2].lackFirstBlock(fetching)
		if s.removesFourth() == fetching {
			t.Errorf("fetching is %v, and the seat is %+v", fetching, s.cores[0].Cores().Seats[3])
		}
	}
}
