package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

func TestFillersGoOnlyToNeighborsThatAreOnTime(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		late := s.addLender(1, 3)
		late.amend = func(status *gossip.Status) { status.Offers[0][1].Lag = time.Second }
		late.tell()
		s.parent.amend = func(status *gossip.Status) {
			for lane := range gossip.Lanes {
				status.Offers[0][lane].Pace = 1 << 30 // it has no backlog
			}
		}
		s.parent.tell()
		fillers := map[*relay]int{}
		for _, r := range s.relays {
			r.onMessage = func(message gossip.Message) {
				if _, ok := message.(*gossip.Filler); ok {
					fillers[r]++
				}
				r.handle(message)
			}
		}
		s.flow(15 * time.Second)
		if fillers[s.parent] == 0 || fillers[late] > 0 {
			t.Errorf("the one on time got %d, and the late one %d", fillers[s.parent], fillers[late])
		}

		s.parent.amend = late.amend
		s.parent.tell()
		s.flow(blockGap)
		clear(fillers)
		s.flow(30 * time.Second)
		if len(fillers) == 0 {
			t.Error("among late neighbors alone, it never times its uplink")
		}
	})
}
