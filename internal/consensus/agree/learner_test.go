package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

func TestALearnerWaitsForWhatTheVotersCanGiveIt(t *testing.T) {
	damaged, noSnapshot := paxos.Disk{Fetching: true, Stocked: true}, paxos.Disk{Fetching: true}
	for name, c := range map[string]struct {
		voters, learner paxos.Disk
		waits           bool
	}{
		"it has all": {voters: damaged, learner: paxos.Disk{Stocked: true}},
		"it lacks a snapshot, and all voters a block":    {voters: damaged, learner: noSnapshot, waits: true},
		"it lacks a block, and all voters a snapshot":    {voters: noSnapshot, learner: damaged, waits: true},
		"it lacks a snapshot, and so does every voter":   {voters: noSnapshot, learner: noSnapshot},
		"it lacks a snapshot that earlier versions have": {learner: noSnapshot, waits: true},
	} {
		s := newScene(0, 3, 1)
		for p := range s.view.All.All() {
			s.view.Peers[p].Disk = c.voters
		}
		s.view.Learners, s.view.Peers[6].Disk = paxos.Only(6), c.learner
		if s.run(time.Second, nil); s.plan.Benched.Has(6) != c.waits {
			t.Errorf("%s: waiting is %v", name, !c.waits)
		}
	}
}
