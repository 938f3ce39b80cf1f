package agree_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

// timeToReplace has five cores go through some ballots that end at once, and then a calm.
// The leader, which is alone in its region, dies while a core catches up.
// It returns how long this core takes to ask for another.
func timeToReplace(failedBallots int, calm time.Duration) time.Duration {
	const self, leader, late = 0, 3, 6
	s := newScene(self, leader, 1)
	s.view.All &^= paxos.Only(2) | paxos.Only(4)
	s.run(time.Second, nil)
	for range failedBallots {
		for c := range s.view.All.All() {
			s.view.Peers[c].Ballot.Round++
		}
		s.view.BallotAt = s.view.Now
		s.run(10*ms, nil)
	}
	s.run(calm, nil)

	s.view.Peers[late].Opinion.Parent = paxos.Only(self)
	s.run(100*ms, nil)
	s.silent = paxos.Only(leader)
	suspected := s.run(time.Minute, complains)
	for c := range (s.view.Others() &^ s.silent).All() {
		s.view.Peers[c].Opinion.Complains = true
	}
	return suspected + s.run(time.Minute, nominates)
}

func TestADeadLeaderIsReplacedInTimeAMinuteAfterManyFailedBallots(t *testing.T) {
	for _, failed := range []int{0, 30, 200} {
		if took := timeToReplace(failed, time.Minute); took > stream.DeliveryDeadline/4 {
			t.Errorf("after %d failed ballots, it took %v", failed, took)
		}
	}
}

func TestADeadLeaderIsReplacedInTimeJustAfterManyFailedBallots(t *testing.T) {
	var late error
	if took := timeToReplace(30, time.Second); took > stream.DeliveryDeadline {
		late = fmt.Errorf("it took %v", took)
	}
	knownbug.Always(t, "Just after many failed ballots, a dead leader can stay in place for 4 s", late)
}
