package agree_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/rigs/knownbug"
)

// No block arrives, as on a full link, and the backlog is still in the others' memory.
func TestACoreThatCommitsWaitForGoesOnAskingToSkip(t *testing.T) {
	s := behind(5, west)
	s.view.Peers[6].Opinion.Parent = paxos.Only(5)
	s.view.Me().Applied, s.view.Me().LastBlock, s.silent = 9_100, 9_100, 0b11
	if s.run(time.Second, func(p paxos.Plan) bool { return p.Skip }); !s.plan.Skip {
		t.Fatal("it never asks to skip")
	}
	var failure error
	if s.run(10*time.Second, func(p paxos.Plan) bool { return p.Opinion.Parent == 0 }); s.plan.Opinion.Parent == 0 {
		failure = errors.New("it has turned to pulling the whole backlog as slots")
	}
	knownbug.Always(t, "Commits can wait while a core that they need catches up", failure)
}
