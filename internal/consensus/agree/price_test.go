package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

// queue has payloads from some cores come on time, and then late for a while.
func (s *scene) queue(from paxos.Set, delay time.Duration) { s.queueFor(100*ms, from, delay) }

func (s *scene) queueFor(lasting time.Duration, from paxos.Set, delay time.Duration) {
	for i := range 50 + int(lasting/(2*ms)) {
		for c := range from.All() {
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: c, Time: time.Duration(min(i/50, 1)) * delay})
		}
		s.run(2*ms, nil)
	}
}

func TestALongerQueueKeepsItsPriceLonger(t *testing.T) {
	for _, c := range []struct{ queue, lasting, least, most time.Duration }{
		{5 * ms, 600 * ms, 0, ms}, {20 * ms, 600 * ms, 2 * time.Second, 10 * time.Second}, {time.Hour, 600 * ms, 30 * time.Second, 2 * time.Minute},
		{20 * ms, 100 * ms, 100 * ms, time.Second}, // a burst
	} {
		s := newScene(6, 3, 1)
		s.run(time.Second, nil)
		s.queueFor(c.lasting, paxos.Only(3), c.queue)
		if kept := s.run(time.Hour, func(p paxos.Plan) bool { return p.Opinion.Price[3] == 0 }); kept < c.least || kept > c.most {
			t.Errorf("a queue of %v for %v has a price for %v", c.queue, c.lasting, kept)
		}
	}
}

func TestACoreThatRestartsHasANewClockAndNoQueue(t *testing.T) {
	s := newScene(6, 3, 1)
	s.queue(paxos.Only(4), 0)
	s.view.Peers[4].Run++
	for range 100 {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: 4, Time: time.Hour})
		s.run(2*ms, nil)
	}
	if price := s.plan.Opinion.Price[4]; price != 0 {
		t.Errorf("the price is %v", price)
	}
}

func TestACoreIsUnfitIfAMajorityReachesItThroughAQueue(t *testing.T) {
	for senders, fit := range map[paxos.Set]bool{east: true, west: true, east | west: false} {
		s := newScene(3, 3, 1)
		s.run(time.Second, nil)
		if s.queue(senders, 100*ms); s.plan.Opinion.Fit != fit {
			t.Errorf("with queues from %07b, fit is %v", senders, !fit)
		}
	}
}

func TestOnlyPricesNearbyAreTheUplinksFault(t *testing.T) {
	for dear, fit := range map[paxos.Set]bool{west: true, east | west: true, middle: true, middle | west: false} {
		s := newScene(3, 3, 1)
		s.setPrice(paxos.Only(3), dear, 100*ms)
		if s.run(time.Second, nil); s.plan.Opinion.Fit != fit {
			t.Errorf("with prices at %07b, fit is %v", dear, !fit)
		}
	}
}

func TestSmallPayloadsThatPassAQueueDoNotHideIt(t *testing.T) {
	s := newScene(6, 3, 1)
	for i := range 200 {
		sample := paxos.Sample{Kind: paxos.Transit, Peer: 3, Bytes: 1000}
		if i%2 == 0 {
			sample.Time, sample.Bytes = time.Duration(i/100)*50*ms, 10_000
		}
		s.Observe(&s.view, sample)
		s.run(2*ms, nil)
	}
	if price := s.plan.Opinion.Price[3]; price < 40*ms {
		t.Errorf("the price is %v", price)
	}
}

func TestLinksHaveAPriceForAWhileAfterACut(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	s.silent = east | middle
	s.run(time.Second, nil)
	s.silent = 0
	if kept := s.run(time.Minute, func(p paxos.Plan) bool { return p.Opinion.Price[3] == 0 }); kept < 2*time.Second || kept > 10*time.Second {
		t.Errorf("they have one for %v", kept)
	}
}

func TestAShiftBetweenTwoClocksIsNoQueueForACursor(t *testing.T) {
	const parent, trip, delay = 3, 40 * ms, 200 * ms
	for name, queue := range map[string]time.Duration{"a shift": 0, "a queue": delay} {
		s := newScene(6, parent, 1)
		s.view.Lag = time.Second
		for i := range 2000 {
			transit, took := time.Duration(0), trip
			if i >= 50 {
				transit, took = delay, trip+queue
			}
			s.view.Me().Opinion.Parent = paxos.Only(parent)
			s.Observe(&s.view, paxos.Sample{Kind: paxos.StatusTransit, Peer: parent, Time: transit, Trip: took})
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: parent, Time: transit, Bytes: 1000, FlightBytes: 2000})
			s.run(2*ms, nil)
		}
		if price := s.plan.Opinion.Price[parent]; (price - queue).Abs() > 10*ms {
			t.Errorf("after %s of %v, the price is %v", name, delay, price)
		}
	}
}
