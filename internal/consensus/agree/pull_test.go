package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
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

func TestAfterAPauseBatchesComeFromTheirMakersAndInPortions(t *testing.T) {
	s := newScene(4, 3, 1)
	s.run(time.Second, nil)
	lack := paxos.Lack{Holders: east | paxos.Only(3), Pusher: paxos.Only(1)}
	pull := func(applied uint64, gone paxos.Set) (from record.Core) {
		for c := range s.view.Others().All() {
			s.view.Peers[c].Applied, s.view.Peers[c].Opinion.Gone = applied, gone
		}
		s.run(ms, nil)
		from, _ = s.Pull(&s.view, lack)
		return from
	}
	if from := pull(100, 0); from != 3 {
		t.Errorf("a batch that was pushed is asked of core %d, and not next door", from)
	}
	pull(100, paxos.Only(4))
	s.view.Lag = 400 * ms
	if from := pull(100, 0); from != 1 || s.plan.WantBytes == 0 || s.plan.Opinion.Late {
		t.Errorf("asks core %d, under the plan %+v", from, s.plan)
	}
	s.view.Me().Applied, s.view.Lag = 100, 0
	if from := pull(100, 0); from != 3 || s.plan.WantBytes != 0 {
		t.Errorf("once level it asks core %d, for %d bytes", from, s.plan.WantBytes)
	}
}

func TestQuickTriesDoNotPutOffTheNext(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	lack := paxos.Lack{Holders: middle, Asked: middle, Tries: 29, Age: 3 * time.Second}
	if _, wait := s.Pull(&s.view, lack); wait > lack.Age {
		t.Errorf("what has been missing for %v is asked for again after %v", lack.Age, wait)
	}
}

func TestNoPushIsAwaitedFromAMakerThatIsNoMore(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	s.queue(paxos.Only(3), 900*ms)
	if _, wait := s.Pull(&s.view, paxos.Lack{Holders: paxos.Only(5), Stray: true}); wait > 0 {
		t.Errorf("asks next door after %v", wait)
	}
}

func TestAFarCoresBatchIsPulledFromNextDoorAtOnce(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(10*time.Second, nil)
	lack := paxos.Lack{Holders: east | paxos.Only(5), Pusher: paxos.Only(0)}
	if from, wait := s.Pull(&s.view, lack); from != 5 || wait != 0 {
		t.Errorf("asks core %d after %v", from, wait)
	}
	s.queue(paxos.Only(5), 8*ms)
	if _, wait := s.Pull(&s.view, lack); wait < 8*ms {
		t.Errorf("joins a queue of 8 ms after %v", wait)
	}
}

func TestWhatWasNotPushedIsPulledAtOnceThoughItsNewsWasSpared(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	s.view.Lag = time.Second
	s.run(10*ms, nil)
	s.view.Lag = 0
	s.run(120*ms, nil)
	lack := paxos.Lack{Holders: paxos.Only(3), Pusher: paxos.Only(3)}
	if _, wait := s.Pull(&s.view, lack); wait == 0 {
		t.Error("does not wait for a push")
	}
	s.view.Peers[3].Opinion.Seldom, s.view.Peers[3].Opinion.SeldomEvery = paxos.Only(6), paxos.MaxSeldomEvery
	if _, wait := s.Pull(&s.view, lack); wait != 0 {
		t.Errorf("waits %v for a push that was never made", wait)
	}
}

func TestACoreThatWakesDoesNotTakeAllFromTheFirstThatItHears(t *testing.T) {
	s := newScene(4, 3, 1)
	s.run(time.Second, nil)
	s.view.Peers[3].Applied, s.view.Peers[3].Opinion.Gone = 100, paxos.Only(4)
	s.run(ms, nil)
	_, wait := s.Pull(&s.view, paxos.Lack{Holders: paxos.Only(3), Pusher: paxos.Only(1)})
	if s.plan.WantBytes == 0 || wait < 25*ms {
		t.Errorf("asks next door after %v, with a limit of %d bytes", wait, s.plan.WantBytes)
	}
	s.view.Peers[3].Opinion.Gone |= east
	s.run(ms, nil)
	if s.plan.WantBytes != 0 {
		t.Error("holds back although commits need it")
	}
}

func TestCoresThatCaughtUpTogetherTakeTurnsAtTheRest(t *testing.T) {
	for neighbors, waits := range map[uint64]bool{100: true, 50: false} {
		s := newScene(6, 3, 1)
		s.run(time.Second, nil)
		s.queue(paxos.Only(3), 20*ms)
		s.view.Me().Applied, s.view.Peers[5].Applied, s.view.Peers[5].Opinion.Late = 100, neighbors, true
		if _, wait := s.Pull(&s.view, paxos.Lack{Holders: paxos.Only(4), Stray: true}); wait > 0 != waits {
			t.Errorf("beside a late core that has applied %d of its 100 slots, it pulls after %v", neighbors, wait)
		}
	}
}
