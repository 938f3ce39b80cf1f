package agree_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

// timeToReplace has five cores go through some ballots that end at once, and then a calm minute.
// The leader, which is alone in its region, dies while a core catches up.
// It returns how long this core takes to ask for another.
func timeToReplace(failedBallots int) time.Duration {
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
	s.run(time.Minute, nil)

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
	if took := timeToReplace(0); took > stream.DeliveryDeadline/4 {
		t.Errorf("without failed ballots, it took %v", took)
	}
	var late error
	if took := timeToReplace(30); took > stream.DeliveryDeadline {
		late = fmt.Errorf("after 30 failed ballots and a calm minute, it took %v", took)
	}
	knownbug.Always(t, "After many failed ballots, a dead leader can stay in place for 4 s", late)
}
