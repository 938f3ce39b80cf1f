package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/agree"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

const ms = time.Millisecond

// Cores 0 to 2 are in the east, 3 and 4 in the middle, 5 and 6 in the west.
var place = [record.MaxCores]time.Duration{0, 0, 0, 30 * ms, 30 * ms, 70 * ms, 70 * ms}

// scene shows one tuner a cluster of seven that is healthy, but for the silent.
type scene struct {
	*agree.Tuner
	view   paxos.View
	scale  float64
	silent paxos.Set
	plan   paxos.Plan
}

func newScene(self, leader record.Core, scale float64) *scene {
	s := &scene{Tuner: agree.New(), view: paxos.View{Self: self, All: 1<<record.MaxCores - 1}, scale: scale}
	for c := range s.view.All.All() {
		s.view.Peers[c].Status = paxos.Status{
			Run: record.Run(c + 1), Recovered: true, Leading: c == leader,
			Ballot: record.Ballot{Round: 1, Core: leader, Run: record.Run(leader + 1)}, Opinion: paxos.Opinion{Fit: true, Successor: leader},
		}
	}
	return s
}

func (s *scene) trip(a, b record.Core) time.Duration {
	return time.Duration(s.scale * float64(max(place[a]-place[b], place[b]-place[a], 2*ms)))
}

// run lets time pass until stop is true of a plan, and returns how long that took.
func (s *scene) run(limit time.Duration, stop func(paxos.Plan) bool) time.Duration {
	v, began := &s.view, s.view.Now
	for v.Now-began < limit {
		v.Now += ms
		for c := range (v.Others() &^ s.silent).All() {
			if p := &v.Peers[c]; v.Now-p.DirectAt >= s.plan.Beat || p.Leading && v.Now-p.DirectAt >= s.plan.Beat/2 {
				s.Observe(v, paxos.Sample{Kind: paxos.Gap, Peer: c, Time: v.Now - p.DirectAt})
				s.Observe(v, paxos.Sample{Kind: paxos.RoundTrip, Peer: c, Time: s.trip(v.Self, c)})
				p.HeardAt, p.DirectAt = v.Now, v.Now
				for other := range v.All.All() {
					p.Opinion.RoundTrip[other] = s.trip(c, other)
				}
			}
		}
		v.Reachable = v.Others() &^ s.silent
		s.plan = s.Plan(v)
		if v.Me().Opinion = s.plan.Opinion; stop != nil && stop(s.plan) {
			break
		}
	}
	return v.Now - began
}

func complains(p paxos.Plan) bool { return p.Opinion.Complains }
func nominates(p paxos.Plan) bool { return p.Nominate }

func (s *scene) timeToSuspect(leader record.Core) time.Duration {
	s.silent = paxos.Only(leader)
	defer func() { s.silent = 0 }()
	return s.run(time.Minute, complains)
}

func TestPatienceFollowsTheLinksBothWays(t *testing.T) {
	s := newScene(0, 3, 0.01)
	s.run(20*time.Second, nil)
	near := s.timeToSuspect(3)
	s.scale = 10
	s.run(20*time.Second, nil)
	far := s.timeToSuspect(3)
	s.scale = 0.01
	s.run(20*time.Second, nil)
	if again := s.timeToSuspect(3); near > 60*ms || far < s.trip(0, 3)*1000 || again > 60*ms {
		t.Errorf("suspected after %v, then %v on links of 300 ms, then %v", near, far, again)
	}
}

func TestAnOutageIsNotLearned(t *testing.T) {
	s := newScene(0, 3, 1)
	s.run(10*time.Second, nil)
	before := s.Patience(3)
	s.silent = paxos.Only(3)
	s.run(time.Minute, nil)
	s.silent = 0
	if s.run(time.Second, nil); s.Patience(3) != before {
		t.Errorf("patience went from %v to %v", before, s.Patience(3))
	}
}

func TestASilentCoreStaysGoneThoughPatienceGrows(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	s.timeToSuspect(3)
	s.silent = paxos.Only(3)
	if s.run(time.Second, func(p paxos.Plan) bool { return !complains(p) }); !complains(s.plan) {
		t.Errorf("the complaint was taken back, at a patience of %v", s.Patience(3))
	}
}

func TestOnlyAMajorityEndsABallot(t *testing.T) {
	s := newScene(0, 3, 1)
	s.run(time.Second, nil)
	s.silent = paxos.Only(3)
	s.view.Peers[1].Opinion.Complains, s.view.Peers[2].Opinion.Complains = true, true
	if s.run(time.Second, nominates); s.plan.Nominate {
		t.Fatal("three of seven ended the ballot")
	}
	s.view.Peers[5].Opinion.Complains = true
	if s.run(ms, nil); !s.plan.Nominate || s.plan.Opinion.Successor != 4 {
		t.Errorf("got %+v, want the other core in the middle nominated", s.plan)
	}
}

func TestALeaderThatBeatsButDecidesNothingIsSuspected(t *testing.T) {
	s := newScene(0, 3, 1)
	s.run(time.Second, nil)
	s.view.BlockedFor = 300 * ms
	if s.run(ms, nil); !s.plan.Opinion.Complains {
		t.Error("no complaint")
	}
}

func TestLeadershipMovesOnlyToAClearlyBetterPlace(t *testing.T) {
	for _, c := range []struct {
		leader record.Core
		scale  float64
		moves  bool
	}{{0, 1, true}, {6, 1, true}, {4, 1, false}, {0, 0.01, false}} {
		s := newScene(c.leader, c.leader, c.scale)
		if s.run(10*time.Second, nominates); s.plan.Nominate != c.moves || c.moves && place[s.plan.Opinion.Successor] != 30*ms {
			t.Errorf("%+v: got %+v", c, s.plan)
		}
	}
}

func TestALeavingCoreHandsOverToAnUnfitOneOnlyOnce(t *testing.T) {
	s := newScene(3, 3, 1)
	s.run(time.Second, nil)
	for c := range s.view.All.All() {
		s.view.Peers[c].Opinion.Fit = false
	}
	s.view.Leaving = true
	if s.run(ms, nil); !s.plan.Nominate {
		t.Fatal("it does not hand over")
	}
	if s.run(time.Second, nominates); s.plan.Nominate {
		t.Error("it hands over again")
	}
}

func TestACoreThatLagsIsNotFit(t *testing.T) {
	s := newScene(3, 0, 1)
	s.run(time.Second, nil)
	fit := s.plan.Opinion.Fit
	s.view.Lag = time.Second
	if s.run(ms, nil); !fit || s.plan.Opinion.Fit {
		t.Errorf("fit was %v and is %v", fit, s.plan.Opinion.Fit)
	}
}

func TestAfterAnOutageTheSuccessorIsUpToDate(t *testing.T) {
	s := newScene(0, 3, 1)
	for c := range s.view.All.All() {
		s.view.Peers[c].Opinion.Fit = false
	}
	s.view.Peers[6].Applied = 1000
	if s.run(20*ms, nil); s.plan.Opinion.Successor != 6 {
		t.Errorf("the successor is %d", s.plan.Opinion.Successor)
	}
}

func BenchmarkPlan(b *testing.B) {
	s := newScene(0, 3, 1)
	for s.run(time.Second, nil); b.Loop(); {
		s.Plan(&s.view)
	}
}
