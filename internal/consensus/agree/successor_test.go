package agree_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// withSuccessor shows a core a leader in the middle, which has named the core beside it.
func withSuccessor(self record.Core, scale float64) *scene {
	s := newScene(self, 3, scale)
	s.view.Peers[3].Opinion.Successor = 4
	s.run(5*time.Second, nil)
	return s
}

// stall has some cores pause, and returns the successor's patience afterwards.
func (s *scene) stall(pause time.Duration, cores ...record.Core) time.Duration {
	for _, c := range cores {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Gap, Peer: c, Time: pause})
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Pause, Peer: c, Time: pause})
	}
	s.run(time.Second, nil)
	return s.plan.Expires - s.view.Peers[3].HeardAt
}

func often(c record.Core) []record.Core { return slices.Repeat([]record.Core{c}, 10) }

// A takeover takes 30 ms here, and the least patience is 22.5.
func TestStallsAreSatOutWhereThatIsQuicker(t *testing.T) {
	for name, c := range map[string]struct {
		pause  time.Duration
		cores  []record.Core
		satOut bool
	}{
		"frequent ones of the leader":     {45 * ms, often(3), true},
		"or of two followers":             {45 * ms, slices.Concat(often(0), often(5)), true},
		"a single one that is short":      {26 * ms, []record.Core{3}, true},
		"but not a single one that isn't": {45 * ms, []record.Core{3}, false},
		"nor those of one follower":       {45 * ms, often(0), false},
		"nor any that outlast a takeover": {70 * ms, often(3), false},
		"nor failures":                    {800 * ms, often(3), false},
	} {
		got := withSuccessor(4, 1).stall(c.pause, c.cores...)
		least, most := 22*ms, 23*ms
		if c.satOut {
			least, most = c.pause-5*ms, c.pause*5/4 // a follower's pause has a beat that is 5 ms longer
		}
		if got < least || got > most {
			t.Errorf("%s: the successor waits for %v, want %v to %v", name, got, least, most)
		}
	}
}

func TestStallsAreForgotten(t *testing.T) {
	s := withSuccessor(4, 0.01)
	calm := s.stall(ms)
	if s.stall(20*ms, often(3)...) == calm {
		t.Fatal("the stalls taught nothing")
	}
	for range 2 {
		s.view.Now += 6 * time.Minute
		s.run(time.Second, nil)
		s.stall(ms, 3)
	}
	if got := s.stall(ms); got != calm {
		t.Errorf("patience went from %v to %v", calm, got)
	}
}

func TestOnlyANearLeadersNetworkIsSeenToStall(t *testing.T) {
	for self, learns := range map[record.Core]bool{4: true, 0: false} {
		s := withSuccessor(self, 1)
		for range 10 {
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Gap, Peer: 3, Time: 40 * ms})
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Pause, Peer: 3, Time: 5 * ms})
		}
		if got := s.stall(0); (got >= 40*ms) != learns {
			t.Errorf("core %d waits for %v", self, got)
		}
	}
}

func TestNoCoreComplainsOfAStallThatIsToBeExpected(t *testing.T) {
	s := withSuccessor(0, 3)
	s.stall(130*ms, often(3)...)
	s.timeToSuspect(3)
	if after := s.view.Now - s.view.Peers[3].HeardAt; after < 130*ms || s.Patience(3) >= 120*ms {
		t.Errorf("complains after %v, and routes round the leader after %v", after, s.Patience(3))
	}
}

func TestTheLeadIsNotHandedToACoreThatStalls(t *testing.T) {
	s := newScene(0, 0, 1)
	s.run(900*ms, nil)
	if s.stall(150*ms, 3, 3); s.plan.Opinion.Successor != 4 {
		t.Errorf("the successor is %d", s.plan.Opinion.Successor)
	}
}

func TestOthersComplainEarlyOnlyWithTheSuccessor(t *testing.T) {
	first := withSuccessor(4, 1).timeToSuspect(3)
	s := withSuccessor(0, 1)
	if alone := s.timeToSuspect(3); first > 25*ms || alone < first+10*ms {
		t.Errorf("the successor complains after %v, and another core by itself after %v", first, alone)
	}
	s.view.Peers[4].Opinion.Complains = true
	s.run(20*ms, nil)
	if s.run(time.Second, complains); s.plan.Opinion.Complains {
		t.Error("a core that hears the leader joins the successor")
	}
	if joined := s.timeToSuspect(3); joined > 25*ms {
		t.Errorf("joins the successor after %v", joined)
	}
}

func TestASilenceDoesNotLengthenThePatience(t *testing.T) {
	s := withSuccessor(4, 1)
	successors, others := s.plan.Expires-s.view.Peers[3].HeardAt, s.Patience(3)
	s.silent = paxos.Only(3)
	for c := range record.Core(3) {
		s.view.Peers[c].Opinion.Deaf = s.silent
	}
	s.run(20*ms, nil)
	if got := s.plan.Expires - s.view.Peers[3].HeardAt; got != successors || s.Patience(3) != others {
		t.Errorf("patience went from %v and %v to %v and %v", successors, others, got, s.Patience(3))
	}
}

func TestComplaintsThatTheSuccessorDoesNotShareMustLast(t *testing.T) {
	for _, self := range []record.Core{0, 4} {
		s := withSuccessor(self, 1)
		for _, c := range []record.Core{1, 2, 5, 6} {
			s.view.Peers[c].Opinion.Complains = true
		}
		if after := s.run(time.Second, nominates); after < 90*ms || after > 150*ms {
			t.Errorf("core %d ends the ballot after %v", self, after)
		}
	}
}

func TestTheStallsThatATakeoverCausesTeachNothing(t *testing.T) {
	for ballotAge, learns := range map[time.Duration]bool{20 * ms: true, 100 * ms: false} {
		s := withSuccessor(4, 1)
		s.view.BallotAt = s.view.Now - ballotAge
		got := s.stall(45*ms, often(3)...)
		if (got > 23*ms) != learns {
			t.Errorf("after stalls that ended %v into a ballot, the successor waits for %v", ballotAge, got)
		}
	}
}
