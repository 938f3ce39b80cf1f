package paxos_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
)

func TestNoCoreLeavesUntilAMajorityOfTheRestIsLevel(t *testing.T) {
	for name, setBehind := range map[string]func(*member, bool){
		"it fetches a snapshot": func(m *member, behind bool) { m.SetDisk(paxos.Disk{Fetching: behind}) },
		"it reads a log":        func(m *member, behind bool) { m.policy.parent = map[bool]paxos.Set{true: paxos.Only(0)}[behind] },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			s.elect(0, 1, 2)
			leader := s.cores[0]
			leaving := leader.Cores().Seats[1]
			leaving.Leaving = true
			removal, err := leader.Amend(*leader.Cores(), 1, leaving)
			if err != nil {
				t.Fatal(err)
			}
			setBehind(s.cores[2], true)
			s.talk(s.all()...)
			if _, err := leader.Amend(*leader.Cores(), 1, leaving); err == nil || !strings.Contains(err.Error(), "when c has caught up") {
				t.Errorf("the request got %v", err)
			}

			// One that was granted a moment sooner waits.
			var proposer facts.Proposer
			if err := proposer.Propose(1, removal, nil); err != nil {
				t.Fatal(err)
			}
			leader.Submit(s.now, proposer.Take(facts.Docket{}))
			s.talk(s.all()...)
			if seat := leader.Cores().Seats[1]; !seat.Leaving || seat.Role != facts.Voter {
				t.Fatalf("the seat is %+v", seat)
			}
			setBehind(s.cores[2], false)
			s.talk(s.all()...)
			if seat := leader.Cores().Seats[1]; seat.Role != "" {
				t.Errorf("in the end the seat is %+v", seat)
			}
		})
	}
}

func TestACoreThatRunsIsNotMovedThoughItDoesNotVote(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, 1, 2)
	s.boot(2, record.State{})
	s.cores[2].hangs = true
	s.talk(s.all()...)
	s.expectSure(2, false)
	moved := s.cores[0].Cores().Seats[2]
	moved.Address = "elsewhere:7400"
	if _, err := s.cores[0].Amend(*s.cores[0].Cores(), 2, moved); err == nil {
		t.Error("a running core is moved")
	}
	s.talk(0, 1)
	if _, err := s.cores[0].Amend(*s.cores[0].Cores(), 2, moved); err != nil {
		t.Errorf("once it has stopped: %v", err)
	}
}
