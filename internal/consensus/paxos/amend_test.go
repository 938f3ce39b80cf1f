package paxos_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestNoCoreLeavesUntilAMajorityOfTheRestIsLevel(t *testing.T) {
	for name, setBehind := range map[string]func(*member, bool){
		"it fetches a snapshot": func(m *member, behind bool) {
			m.CountSnapshots(func(metadata.Snapshot) bool { return behind })
		},
		"it fills a hole": (*member).lackFirstBlock,
		"it pulls slots":  func(m *member, behind bool) { m.policy.late = behind },
		"it reads a log":  func(m *member, behind bool) { m.policy.parent = map[bool]paxos.Set{true: paxos.Only(0)}[behind] },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			s.elect(0, 1, 2)
			s.submit(0, 11)
			s.cores[0].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 1}))
			s.talk(s.all()...)
			s.decide(metadata.Inherit{Snapshot: metadata.Snapshot{Snapshot: stream.Snapshot{Index: 1, Size: 1}}})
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
			var proposer metadata.Proposer
			if err := proposer.Propose(1, removal, nil); err != nil {
				t.Fatal(err)
			}
			leader.Submit(s.now, proposer.Take(metadata.Table{}))
			s.talk(s.all()...)
			if seat := leader.Cores().Seats[1]; !seat.Leaving || seat.Role != metadata.Voter {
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
func (s *script) askToRemove(c record.Core) (metadata.Reseat, error) {
	seat := s.cores[0].Cores().Seats[c]
	seat.Leaving = true
	return s.cores[0].Amend(*s.cores[0].Cores(), c, seat)
}

// keep commits four commands on five cores. Three then have only the last, and the fourth has all.
func (s *script) keep(third paxos.Disk) {
	s.elect(0, 1, 2, 3, 4)
	s.submit(0, 11)
	for seq := range uint64(4) {
		s.cores[0].Submit(s.now, stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: seq + 1}))
		s.talk(s.all()...)
	}
	for i, disk := range []paxos.Disk{{Oldest: 4}, {Oldest: 4}, third, {Oldest: 1}, {Oldest: 4}} {
		s.cores[i].SetDisk(disk)
	}
	s.talk(s.all()...)
}

// decide has the first core propose a metadata change.
func (s *script) decide(m metadata.Change) {
	s.t.Helper()
	var proposer metadata.Proposer
	if err := proposer.Propose(uint64(s.now), m, nil); err != nil {
		s.t.Fatal(err)
	}
	s.cores[0].Submit(s.now, proposer.Take(metadata.Table{}))
	s.talk(s.all()...)
}

func TestNoCoreLeavesWithCommandsThatOnlyItKeeps(t *testing.T) {
	for name, c := range map[string]struct {
		other   paxos.Disk
		trim    uint64
		dead    bool
		refusal string
	}{
		"no other has them":      {other: paxos.Disk{Oldest: 4}, refusal: "d has the commands 1 to 3"},
		"another has some":       {other: paxos.Disk{Oldest: 3}, refusal: "d has the commands 1 to 3"},
		"it is dead":             {other: paxos.Disk{Oldest: 4}, dead: true, refusal: "d has the commands 1 to 3"},
		"some are trimmed":       {other: paxos.Disk{Oldest: 4}, trim: 3, refusal: "d has the commands 3 to 3"},
		"another keeps them":     {other: paxos.Disk{Oldest: 1}},
		"another set them aside": {other: paxos.Disk{Oldest: 4, Aside: stream.Indexes{First: 1, Next: 4}}},
		"they are trimmed":       {other: paxos.Disk{Oldest: 4}, trim: 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 5)
			s.keep(c.other)
			s.decide(metadata.Trim{Before: c.trim})
			for view, end := s.cores[0].View(), s.cores[0].View().Now+11*time.Second; c.dead && view.Now < end; {
				s.talk(0, 1, 2, 4)
			}
			_, err := s.askToRemove(3)
			if (err != nil) != (c.refusal != "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) {
				t.Errorf("the request got %v", err)
			}
		})
	}
}

func TestALeftoverIsKnownWhileItsCoreIsAway(t *testing.T) {
	s := newScript(t, 5)
	s.keep(paxos.Disk{Oldest: 4})
	s.decide(metadata.Retain{Keeps: s.cores[0].Keeps()})
	s.cores[0].View().Peers[3] = paxos.Peer{} // as after a restart
	if _, err := s.askToRemove(3); err == nil || !strings.Contains(err.Error(), "d has the commands 1 to 3") {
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
		var proposer metadata.Proposer
		if err := errors.Join(err, proposer.Propose(1, removal, nil)); err != nil {
			t.Fatal(err)
		}
		leader := s.cores[0]
		leader.AwaitRereads(nil) // so that only the other's word is awaited
		leader.Submit(s.now, proposer.Take(metadata.Table{}))
		s.talk(s.all()...)
		round, due := s.cores[1].RereadDue()
		if seat := leader.Cores().Seats[2]; !due || !seat.Leaving || seat.Role != metadata.Voter {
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
	s := newScript(t, 5)
	s.keep(paxos.Disk{Oldest: 1})
	removal, err := s.askToRemove(3)
	var proposer metadata.Proposer
	if err := errors.Join(err, proposer.Propose(1, removal, nil)); err != nil {
		t.Fatal(err)
	}
	var reread uint64
	s.cores[2].AwaitRereads(func() uint64 { return reread })
	s.cores[0].Submit(s.now, proposer.Take(metadata.Table{}))
	s.talk(s.all()...)
	if seat := s.cores[0].Cores().Seats[3]; !seat.Leaving || seat.Role != metadata.Voter {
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
	s.expectRecovered(2, false)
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

// impairments keep a core that runs from helping with commits, or end that.
var impairments = map[string]func(*member, bool){
	"its disk hangs":   func(m *member, is bool) { m.hangs = is },
	"its disk is full": func(m *member, is bool) { m.SetDisk(paxos.Disk{Low: is}) },
}

func TestNoRemovalLeavesTheCommitsToAnImpairedCore(t *testing.T) {
	for name, impair := range impairments {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			s.elect(0, 1, 2)
			removal, err := s.askToRemove(2)
			if err != nil {
				t.Fatal(err)
			}
			impair(s.cores[1], true)
			s.decide(removal) // It was granted a moment sooner.
			for range 10 {
				s.talk(s.all()...)
			}
			if seat := s.cores[0].Cores().Seats[2]; seat.Role != metadata.Voter {
				t.Fatalf("the seat is %+v", seat)
			}
			if _, err := s.askToRemove(2); err == nil || !strings.Contains(err.Error(), "disk of b") {
				t.Errorf("the request got %v", err)
			}
			impair(s.cores[1], false)
			s.talk(s.all()...)
			if seat := s.cores[0].Cores().Seats[2]; seat.Role != "" {
				t.Errorf("in the end the seat is %+v", seat)
			}
		})
	}
}

func TestALearnerWithoutRoomVotesOnlyIfThatStopsNoCommit(t *testing.T) {
	for low, want := range map[paxos.Set]metadata.Role{0b1000: metadata.Voter, 0b1100: metadata.Learner, 0b0111: metadata.Voter} {
		s := newScript(t, 4)
		s.elect(0, 1, 2, 3)
		for c := range low.All() {
			s.cores[c].SetDisk(paxos.Disk{Low: true})
		}
		s.talk(s.all()...)
		list := *s.cores[0].Cores()
		list.Generation, list.Seats[3].Role = 1, metadata.Learner
		s.decide(metadata.Reseat{Cores: list})
		if got := s.cores[0].Cores().Seats[3].Role; got != want {
			t.Errorf("with the disks %04b low, it is a %s", low, got)
		}
	}
}

// A late core would have to catch up before it could vote for the promotion, or for anything after it.
func TestNoLearnerIsPromotedWhileTheQuorumNeedsALateCore(t *testing.T) {
	s := newScript(t, 4)
	s.cores[0].policy.benched = paxos.Only(3)
	s.elect(0, 1, 2, 3)
	list := *s.cores[0].Cores()
	list.Generation, list.Seats[3].Role = 1, metadata.Learner
	s.decide(metadata.Reseat{Cores: list})
	s.cores[1].policy.late, s.cores[2].policy.late = true, true
	s.talk(s.all()...)
	s.cores[0].policy.benched = 0
	for _, want := range []metadata.Role{metadata.Learner, metadata.Voter} {
		s.talk(s.all()...)
		if got := s.cores[0].Cores().Seats[3].Role; got != want {
			t.Fatalf("it is a %s, want a %s", got, want)
		}
		s.cores[1].policy.late = false
	}
}
