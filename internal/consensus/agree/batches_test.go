package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

func TestAParentThatSendsOnlyBatchesTimesOut(t *testing.T) {
	s := behind(5, west)
	parent := s.plan.Opinion.Parent
	s.run(time.Minute, func(p paxos.Plan) bool {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: parent.First(), Bytes: 100, Batch: true})
		return p.Opinion.Parent != parent
	})
	if s.plan.Opinion.Parent == parent {
		t.Errorf("after a minute without a block it still follows %07b", parent)
	}
}
