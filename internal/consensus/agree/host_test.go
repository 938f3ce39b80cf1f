package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// pause has a core's clock show so many pauses of 300 ms, a second apart.
func (s *scene) pause(c record.Core, times int) {
	for range times {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Pause, Peer: c, Time: 300 * ms})
		s.run(time.Second, nil)
	}
}

func TestAWaitForAProcessorHasNoPrice(t *testing.T) {
	for name, c := range map[string]struct {
		ownDelay, since, queue time.Duration
		pauses                 int
		priced                 bool
	}{
		"the hosts are steady":           {queue: 50 * ms, priced: true},
		"this core is short of time":     {ownDelay: 15 * ms, queue: 50 * ms},
		"the link is full as well":       {ownDelay: 15 * ms, queue: 200 * ms, priced: true},
		"the sender stalls":              {pauses: 2, queue: 200 * ms},
		"the sender was paused once":     {pauses: 1, queue: 200 * ms, priced: true},
		"the sender's stalls have ended": {pauses: 2, since: 10 * time.Second, queue: 200 * ms, priced: true},
	} {
		s := newScene(6, 3, 1)
		s.view.Fleet.OwnDelay = c.ownDelay
		s.run(10*time.Second, nil)
		s.pause(3, c.pauses)
		s.run(c.since, nil)
		s.queue(paxos.Only(3), c.queue)
		if price := s.plan.Opinion.Price[3]; price > 0 != c.priced {
			t.Errorf("%s: the price is %v", name, price)
		}
	}
}

// Each commit takes half a second, so the core keeps its rate only with half a second of its commands open.
func TestCommitsThatWaitForStallsHoldNoClientBack(t *testing.T) {
	const bytesPerSecond, commit = 20 << 20, 500 * ms
	for _, priced := range []paxos.Set{0, east | west} {
		for pauses, keepsRate := range map[int]bool{0: false, 2: true} {
			s := newScene(3, 3, 1)
			s.setPrice(middle, priced, 20*ms)
			for range 5 {
				for range pauses {
					s.Observe(&s.view, paxos.Sample{Kind: paxos.Pause, Peer: 0, Time: 300 * ms})
				}
				for range 100 {
					s.Observe(&s.view, paxos.Sample{Kind: paxos.Commit, Time: commit, Bytes: bytesPerSecond / 100})
					s.run(10*ms, nil)
				}
			}
			if s.plan.OpenBytes >= bytesPerSecond/2 != keepsRate {
				t.Errorf("with prices at %07b and %d pauses a second, %d bytes may be open", priced, pauses, s.plan.OpenBytes)
			}
		}
	}
}
