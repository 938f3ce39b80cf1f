package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/paxos"
)

func TestANearHolderIsAskedThoughAFarOneWas(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	far := paxos.Lack{Holders: middle, Tries: 1, Asked: paxos.Only(4), Busy: 100 * ms}
	if _, wait := s.Pull(&s.view, far); wait < 180*ms {
		t.Errorf("asks another far core after %v", wait)
	}
	far.Holders |= paxos.Only(5)
	if from, wait := s.Pull(&s.view, far); from != 5 || wait > 5*ms {
		t.Errorf("asks %d after %v", from, wait)
	}
}

func TestOneSlowRelayDoesNotDelayPulls(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	for range 200 {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Trail, Peer: 4, Time: 300 * ms})
	}
	s.queue(paxos.Only(4), 300*ms)
	if _, wait := s.Pull(&s.view, paxos.Lack{Holders: paxos.Only(5)}); wait > 10*ms || !s.plan.Opinion.Fit {
		t.Errorf("pulls after %v, and fit is %v", wait, s.plan.Opinion.Fit)
	}
}

func TestAQueueDelaysPullsAndASiteTakesTurnsAtThem(t *testing.T) {
	var waits []time.Duration
	for self := range west.All() {
		s := newScene(self, 3, 1)
		s.run(time.Second, nil)
		s.queue(paxos.Only(3), 200*ms)
		_, wait := s.Pull(&s.view, paxos.Lack{Holders: paxos.Only(4)})
		waits = append(waits, wait)
	}
	if waits[0] < 200*ms || waits[1] < waits[0]+240*ms {
		t.Errorf("the two cores in the west pull after %v", waits)
	}
}

func TestRepeatsReachEveryHolder(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	var asked paxos.Set
	for tries := range 7 {
		from, _ := s.Pull(&s.view, paxos.Lack{Holders: east | middle, Asked: east | middle, Tries: 5 + tries})
		asked |= paxos.Only(from)
	}
	if asked != east|middle {
		t.Errorf("asked %07b", asked)
	}
}
