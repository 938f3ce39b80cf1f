package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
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

// enterAt has the relay say that its lanes enter the zone after some delay.
func (r *relay) enterAt(entry time.Duration) {
	r.amend = func(status *gossip.Status) {
		for lane := range status.Offers[0] {
			status.Offers[0][lane].Entry = entry
		}
	}
	r.tell()
}

func TestAnImporterGivesWayOnlyToOneThatIsStillItsSenior(t *testing.T) {
	const senior, junior = time.Microsecond, time.Minute
	for _, whenAsked := range []time.Duration{senior, junior} {
		forSeeds(t, func(t *testing.T, seed uint64) {
			s := newStage(t, seed)
			s.node.Zone, s.node.Peers[0].Zone = 1, 3
			s.flow(time.Second)
			fellow := s.addRelay(0, 1, 3)
			fellow.enterAt(senior)
			fellow.onMessage = func(message gossip.Message) {
				if _, ok := message.(*gossip.Subscribe); ok {
					fellow.enterAt(whenAsked)
				}
				fellow.handle(message)
			}
			s.flow(2 * time.Second)
			s.expectParent(map[time.Duration]*relay{senior: fellow, junior: s.parent}[whenAsked])
		})
	}
}
