package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/dissemination/gossip"
)

func TestAParentThatAnswersBeforeItsSuccessorStays(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed, withSettings(map[string]float64{"gossip_pull_wait_seconds": 1}))
		successor := s.addLender(1, 3)
		s.flow(time.Second)
		asked := false
		successor.onMessage = func(message gossip.Message) {
			if _, ok := message.(*gossip.Subscribe); ok {
				asked, s.forgotten, s.parent.stalled = true, nil, false
				s.parent.tell()
			}
			successor.handle(message)
		}
		s.forgotten, s.parent.stalled = map[gossip.Conn]bool{s.parent.conn: true}, true
		s.flow(time.Second)
		if switches := s.node.Counters().Switches; !asked || switches > 0 {
			t.Errorf("it asked for another parent: %v, and moved %d times", asked, switches)
		}
		s.expectParent(s.parent)
	})
}
