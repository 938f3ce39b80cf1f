package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

func TestClientsAreHeldBackOnlyIfCommitsNeedALinkWithAPrice(t *testing.T) {
	for full, held := range map[paxos.Set]bool{0: false, west: false, east | west: true} {
		s := newScene(3, 3, 1)
		s.setPrice(middle, full, 100*ms)
		s.run(time.Second, nil)
		for range 100 {
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Commit, Time: time.Second, Bytes: 100 << 10})
			s.run(10*ms, nil)
		}
		if s.plan.OpenBytes < 100<<10 != held {
			t.Errorf("with full links into %07b, %d bytes may be open", full, s.plan.OpenBytes)
		}
	}
}

func TestALinkThatFallsSilentFreesNoClients(t *testing.T) {
	s := newScene(3, 3, 1)
	s.setPrice(middle, east|west, 100*ms)
	s.run(time.Second, nil)
	for range 100 {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Commit, Time: time.Second, Bytes: 100 << 10})
		s.run(10*ms, nil)
	}
	before := s.plan.OpenBytes
	s.silent = east | west
	s.run(200*ms, nil)
	s.silent = 0
	if s.run(20*ms, nil); s.plan.OpenBytes != before {
		t.Errorf("%d bytes could be open, and now %d can", before, s.plan.OpenBytes)
	}
}
