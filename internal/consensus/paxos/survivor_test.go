package paxos_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// restart starts a core of three again, from its last block.
func (s *script) restart(c record.Core) {
	m := s.cores[c]
	last, voter := m.blocks[len(m.blocks)-1], record.Voter{Whole: true, Promised: m.View().Me().Ballot}
	s.bootListening(c, paxos.Config{
		Cores: metadata.Founders("scripted", "a", "b", "c"), Bootstrap: foundedAs(1, 1),
		State: record.State{Recovered: true, Voter: voter, Checkpoint: last, Last: last},
	})
}

func TestLeaseTimeCountsAnOutageThatOneCoreRanThrough(t *testing.T) {
	for name, proposesOn := range map[string]bool{"a follower": false, "a leader that proposes on": true} {
		s := newScript(t, 3)
		s.elect(1, s.all()...)
		if proposesOn {
			s.elect(0, s.all()...)
		}
		before := s.leaseTime(1)
		s.now += time.Minute
		s.talk(0)
		s.cores[0].policy.gone, s.cores[0].hangs = paxos.Only(1)|paxos.Only(2), true // so that it elects nobody
		s.restart(1)
		s.restart(2)
		s.elect(2, 1)
		s.elect(2, 0, 1)
		if counted := s.leaseTime(2).Sub(before); counted < time.Minute || counted > time.Minute+6*time.Second {
			t.Errorf("beside %s, a minute and at most 6 s were counted as %v", name, counted)
		}
	}
}

func TestCoresThatStartListenOnlyOnceForOneThatIsAway(t *testing.T) {
	s := newScript(t, 3)
	s.elect(1, s.all()...)
	s.restart(1)
	s.restart(2)
	s.talk(1, 2)
	s.talk(1, 2)
	if s.elect(2, 1); !s.cores[2].View().Me().Leading {
		t.Fatal("two of three elect nobody, although they have listened")
	}
	s.restart(1)
	s.cores[2].policy.gone = paxos.Only(0)
	for range 10 {
		s.now += 5 * time.Millisecond
		s.cores[1].policy.nominate = !s.cores[1].View().Me().Leading && s.cores[1].View().Me().Ballot.Core != 1
		s.step(2, 1)
		s.step(1, 2)
	}
	if !s.cores[1].View().Me().Leading {
		t.Error("a core that starts beside an older one waits for one that this has given up")
	}
}

func TestLeaseTimeCountsAPowerCutThatTheNextLeaderRanThrough(t *testing.T) {
	s := newScript(t, 3)
	s.elect(0, s.all()...)
	before := s.leaseTime(0)
	s.submit(0, 1)
	s.step(0) // It stays undecided, and moves to the new branch.
	s.now += time.Minute
	for _, c := range []record.Core{1, 2} {
		last := s.cores[c].blocks[len(s.cores[c].blocks)-1]
		voter := record.Voter{Whole: true, Promised: s.cores[c].View().Me().Ballot, Incarnations: record.Incarnations{1, 1, 1}}
		s.boot(c, record.State{Voter: voter, Checkpoint: last, Last: last})
	}
	for range 400 { // It outbids the others before they can win.
		s.now += 5 * time.Millisecond
		for _, c := range s.all() {
			s.step(c, s.all()...)
			s.cores[0].policy.nominate = s.cores[0].View().Me().Ballot.Core != 0
			s.step(0, s.all()...)
		}
	}
	if counted := s.leaseTime(0).Sub(before); counted < time.Minute || counted > time.Minute+6*time.Second {
		t.Errorf("a minute and at most 6 s were counted as %v", counted)
	}
}
