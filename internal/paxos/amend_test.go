package paxos_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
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

// askToRemove returns the refusal of the first core, if any.
func (s *script) askToRemove(c record.Core) (facts.Reseat, error) {
	seat := s.cores[0].Cores().Seats[c]
	seat.Leaving = true
	return s.cores[0].Amend(*s.cores[0].Cores(), c, seat)
}

// keep commits four commands on four cores. The first two then have only the last, and the fourth has all.
func (s *script) keep(third paxos.Disk) {
	s.elect(0, 1, 2, 3)
	s.submit(0, 11)
	for seq := range uint64(4) {
		s.cores[0].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: seq + 1}))
		s.talk(s.all()...)
	}
	for i, disk := range []paxos.Disk{{Oldest: 4}, {Oldest: 4}, third, {Oldest: 1}} {
		s.cores[i].SetDisk(disk)
	}
	s.talk(s.all()...)
}

func TestNoRunningCoreLeavesWithCommandsThatOnlyItKeeps(t *testing.T) {
	for name, c := range map[string]struct {
		retention paxos.Retention
		other     paxos.Disk
		dead      bool
		refused   bool
	}{
		"it keeps all":              {other: paxos.Disk{Oldest: 3, Bytes: 100}, refused: true},
		"it keeps more":             {retention: paxos.Retention{Bytes: 101}, other: paxos.Disk{Oldest: 3, Bytes: 100}, refused: true},
		"the other has yet to fill": {other: paxos.Disk{Oldest: 1, Fetching: true}, refused: true},
		"it is set to keep no more": {retention: paxos.Retention{Bytes: 100}, other: paxos.Disk{Oldest: 3, Bytes: 100}},
		"another keeps them":        {other: paxos.Disk{Oldest: 1}},
		"they are trimmed":          {other: paxos.Disk{Oldest: 3, TrimmedBefore: 3}},
		"it is dead":                {other: paxos.Disk{Oldest: 3}, dead: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 4)
			s.retentions[3] = c.retention
			s.boot(3, record.State{Sure: true, Voter: record.Voter{Whole: true}})
			s.talk(s.all()...)
			s.keep(c.other)
			for view, end := s.cores[0].View(), s.cores[0].View().Now+11*time.Second; c.dead && view.Now < end; {
				s.talk(0, 1, 2)
			}
			if _, err := s.askToRemove(3); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "d keeps commands before") {
				t.Errorf("the request got %v", err)
			}
		})
	}
}

func TestACoreThatHasYetToSayWhatItKeepsDoesNotLeave(t *testing.T) {
	s := newScript(t, 4)
	s.keep(paxos.Disk{Oldest: 3})
	s.cores[3].SetDisk(paxos.Disk{}) // as just after its start
	s.talk(s.all()...)
	if _, err := s.askToRemove(3); err == nil || !strings.Contains(err.Error(), "d keeps commands before 3") {
		t.Errorf("the request got %v", err)
	}
}

func TestARemovalWaitsForRereadsUnlessTheCoreIsDead(t *testing.T) {
	for _, dead := range []bool{false, true} {
		s := newScript(t, 3)
		s.elect(0, 1, 2)
		var reread [3]uint64
		for c, m := range s.cores {
			m.AwaitRereads(func() uint64 { return reread[c] })
		}
		removal, err := s.askToRemove(2)
		var proposer facts.Proposer
		if err := errors.Join(err, proposer.Propose(1, removal, nil)); err != nil {
			t.Fatal(err)
		}
		leader := s.cores[0]
		leader.AwaitRereads(nil) // so that only the other's word is awaited
		leader.Submit(s.now, proposer.Take(facts.Docket{}))
		s.talk(s.all()...)
		round, due := s.cores[1].RereadDue()
		if seat := leader.Cores().Seats[2]; !due || !seat.Leaving || seat.Role != facts.Voter {
			t.Fatalf("a reread is due: %v; the seat is %+v", due, seat)
		}
		if !dead {
			reread[1] = round
			s.talk(s.all()...)
		}
		for view, end := s.cores[0].View(), s.cores[0].View().Now+11*time.Second; dead && view.Now < end; {
			s.talk(0, 1)
		}
		if seat := leader.Cores().Seats[2]; seat.Role != "" {
			t.Errorf("dead: %v; in the end the seat is %+v", dead, seat)
		}
	}
}

func TestARemovalWaitsForTheOnlyOtherCoreThatKeepsAsMuch(t *testing.T) {
	s := newScript(t, 4)
	s.keep(paxos.Disk{Oldest: 1})
	removal, err := s.askToRemove(3)
	var proposer facts.Proposer
	if err := errors.Join(err, proposer.Propose(1, removal, nil)); err != nil {
		t.Fatal(err)
	}
	var reread uint64
	s.cores[2].AwaitRereads(func() uint64 { return reread })
	s.cores[0].Submit(s.now, proposer.Take(facts.Docket{}))
	s.talk(s.all()...)
	if seat := s.cores[0].Cores().Seats[3]; !seat.Leaving || seat.Role != facts.Voter {
		t.Fatalf("the seat is %+v", seat)
	}
	reread, _ = s.cores[2].RereadDue()
	s.talk(s.all()...)
	if seat := s.cores[0].Cores().Seats[3]; seat.Role != "" {
		t.Errorf("in the end the seat is %+v", seat)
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
