package paxos_test

import (
	"testing"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
)

// listOf returns a list of the first founder and of added cores with some tickets.
func listOf(tickets ...uint64) facts.Cores {
	list := facts.Founders("scripted", "a")
	list.Generation = 1
	for i, ticket := range tickets {
		list.Seats[1+i] = facts.Seat{Name: "added", Ticket: ticket, Role: facts.Voter}
	}
	return list
}

func wordOf(epoch uint64, list facts.Cores, from record.Core) paxos.Seating {
	return paxos.Seating{Charter: wordOfAdded(epoch, true).Charter, Cores: list, Ticket: list.Seats[from].Ticket, Quorate: true}
}

// leftovers runs two added cores of the first epoch, and their founder with an empty log.
func leftovers(t *testing.T) *script {
	s, list := &script{t: t, cores: make([]*member, 3)}, listOf(1, 2)
	s.bootListening(0, paxos.Config{Cores: list})
	for _, c := range []record.Core{1, 2} {
		state := record.State{Sure: true, Voter: record.Voter{Whole: true}}
		s.bootListening(c, paxos.Config{Ticket: uint64(c), Cores: list, Charter: wordOfAdded(1, false).Charter, State: state})
	}
	s.talk(1, 2)
	return s
}

func TestAnEmptyCoreEndsAnOustingOnlyIfItWasAllOfTheLaterHistory(t *testing.T) {
	for _, c := range []struct {
		later facts.Cores
		ends  bool
	}{{listOf(), true}, {listOf(3, 4), false}} {
		s := leftovers(t)
		s.deliver(0, 1, wordOf(2, c.later, 0))
		s.deliver(0, 2, wordOf(2, c.later, 0))
		for range 4 {
			s.talk(s.all()...)
		}
		if joined := s.cores[0].Founding().Stage == record.Founded; joined != c.ends || s.cores[1].Ousted() == c.ends {
			t.Errorf("after %v, the empty core is at %+v, and the rivals are %v", c.later.Seats, s.cores[0].Founding(), s.cores[1].Rivals())
		}
	}
}

func TestAnEmptyCoreListensBeforeItFollowsAddedCores(t *testing.T) {
	for _, later := range []bool{false, true} {
		s := leftovers(t)
		if s.talk(s.all()...); s.cores[0].Founding().Stage != record.Blank {
			t.Fatal("it has joined at once")
		}
		if later {
			list := listOf(1, 2, 3) // so that it still hears the others
			s.deliver(3, 0, wordOf(2, list, 3))
		}
		for range 3 {
			s.talk(s.all()...)
		}
		if f := s.cores[0].Founding(); (f.Stage == record.Blank) != later {
			t.Errorf("a later epoch is %v, and the empty core is at %+v", later, f)
		}
	}
}

func TestLeftoversThatAreAMajorityDrawNoEmptyCoreIn(t *testing.T) {
	s, list := &script{t: t, cores: make([]*member, 7)}, facts.Founders("scripted", "a", "b", "c")
	founders, state := list, record.State{Sure: true, Voter: record.Voter{Whole: true}}
	list.Generation = 8
	for c := 3; c < 7; c++ {
		list.Seats[c] = facts.Seat{Name: "added", Ticket: uint64(c), Role: facts.Voter}
	}
	s.bootListening(0, paxos.Config{Cores: founders})
	for c := record.Core(1); c < 7; c++ {
		if c < 3 {
			s.bootListening(c, paxos.Config{Cores: founders, Charter: wordOfAdded(2, false).Charter, State: state})
		} else {
			s.bootListening(c, paxos.Config{Ticket: uint64(c), Cores: list, Charter: wordOfAdded(1, false).Charter, State: state})
		}
	}
	s.deliver(3, 0, wordOf(1, list, 3))
	s.talk(0, 3, 4, 5, 6)
	for range 3 {
		s.talk(0, 1, 3, 4, 5, 6)
	}
	if f := s.cores[0].Founding(); f.Stage != record.Blank || f.Doubted.Len() != 4 {
		t.Fatalf("beside one core of the later history, the empty one is at %+v", f)
	}
	if s.talk(s.all()...); s.cores[0].View().Me().Epoch.Number != 2 {
		t.Errorf("beside both, it is at %+v", s.cores[0].Founding())
	}
}

func TestAnEmptyCoreIsToldTheFoundersListIfAnUndoneOneLacksThem(t *testing.T) {
	s := emptyBesideLeftovers(t, wordOf(1, listOf(1, 2, 3), 3))
	s.cores[1].policy.gone = paxos.Only(0)
	for range 3 {
		s.talk(s.all()...)
	}
	if m := s.cores[0]; m.View().Me().Epoch.Number != 2 {
		t.Errorf("the empty core is at %+v, with a list of generation %d", m.Founding(), m.Cores().Generation)
	}
}

func TestOneCoreOfALaterHistoryOustsThoseThatItsFoundingPassedBy(t *testing.T) {
	s, word := leftovers(t), wordOf(2, facts.Founders("scripted", "a", "b", "c"), 0)
	word.Quorate = false
	s.talk(1, 2)
	s.elect(1, 2)
	s.submit(1, 1)
	s.talk(1, 2)
	s.deliver(0, 1, word)
	s.deliver(0, 2, word)
	s.submit(1, 2)
	s.talk(1, 2)
	s.expect(1, 1)
}

func TestAnEmptyCoreIsToldTheFoundersListByCoresThatWaitForIt(t *testing.T) {
	s := emptyBesideLeftovers(t, wordOf(1, listOf(1, 2, 3), 3))
	for _, c := range []record.Core{1, 2} { // after a blackout
		s.bootListening(c, paxos.Config{Cores: facts.Founders("scripted", "a", "b", "c"), Charter: wordOfAdded(2, false).Charter, State: oldDisk})
		s.cores[c].policy.gone = paxos.Only(0)
	}
	for range 4 {
		s.talk(s.all()...)
	}
	if m := s.cores[0]; m.View().Me().Epoch.Number != 2 {
		t.Errorf("the empty core is at %+v, with a list of generation %d", m.Founding(), m.Cores().Generation)
	}
}
