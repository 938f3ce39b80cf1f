package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
)

// withHeir shows a core a leader in the middle, which has named the core beside it.
func withHeir(self record.Core, scale float64) *scene {
	s := newScene(self, 3, scale)
	s.view.Peers[3].Opinion.Heir = 4
	s.run(5*time.Second, nil)
	return s
}

func TestPatienceFollowsTheLeadersPauses(t *testing.T) {
	s := withHeir(4, 0.01)
	after := func(pause, calm time.Duration) time.Duration {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Pause, Peer: 3, Time: pause})
		s.run(calm, nil)
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Pause, Peer: 3, Time: ms})
		s.run(ms, nil)
		return s.plan.Expires - s.view.Peers[3].HeardAt
	}
	calm := after(ms, time.Second)
	if got := after(800*ms, time.Second); got != calm {
		t.Errorf("a failure took patience from %v to %v", calm, got)
	}
	if got := after(20*ms, time.Second); got != 40*ms || calm != 10*ms {
		t.Errorf("patience went from %v to %v after a pause of 20 ms", calm, got)
	}
	if got := after(150*ms, time.Second); got > 50*ms || s.Patience(3) >= 100*ms {
		t.Errorf("a long pause bought %v from the heir, and %v from all", got, s.Patience(3))
	}
	if after(ms, 61*time.Second); after(ms, 61*time.Second) != calm {
		t.Error("the pause is never forgotten")
	}
}

func TestOthersComplainEarlyOnlyWithTheHeir(t *testing.T) {
	first := withHeir(4, 1).timeToSuspect(3)
	s := withHeir(0, 1)
	if alone := s.timeToSuspect(3); first > 25*ms || alone < first+10*ms {
		t.Errorf("the heir complains after %v, and another core by itself after %v", first, alone)
	}
	s.view.Peers[4].Opinion.Complains = true
	s.run(20*ms, nil)
	if s.run(time.Second, complains); s.plan.Opinion.Complains {
		t.Error("a core that hears the leader joins the heir")
	}
	if joined := s.timeToSuspect(3); joined > 25*ms {
		t.Errorf("joins the heir after %v", joined)
	}
}

func TestASilenceDoesNotLengthenThePatience(t *testing.T) {
	s := withHeir(4, 1)
	heirs, others := s.plan.Expires-s.view.Peers[3].HeardAt, s.Patience(3)
	s.silent = paxos.Only(3)
	for c := range record.Core(3) {
		s.view.Peers[c].Opinion.Deaf = s.silent
	}
	s.run(20*ms, nil)
	if got := s.plan.Expires - s.view.Peers[3].HeardAt; got != heirs || s.Patience(3) != others {
		t.Errorf("patience went from %v and %v to %v and %v", heirs, others, got, s.Patience(3))
	}
}
