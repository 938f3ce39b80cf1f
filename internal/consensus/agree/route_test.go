package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

const east, middle, west paxos.Set = 0b0000111, 0b0011000, 0b1100000

// copies counts those that the tree sends from some cores to others.
func (s *scene) copies(from, to paxos.Set) (count int) {
	for c := range from.All() {
		count += (s.plan.Tree[c] & to).Len()
	}
	return count
}

// reaches reports whether the tree brings one copy to each of the cores, and none to any other.
func (s *scene) reaches(cores paxos.Set) bool {
	reached := paxos.Only(s.view.Self)
	for range record.MaxCores {
		for c := range reached.All() {
			reached |= s.plan.Tree[c]
		}
	}
	return reached&s.view.Others() == cores && s.copies(s.view.All, s.view.All) == cores.Len()
}

func (s *scene) setPrice(from, to paxos.Set, price time.Duration) {
	for a := range from.All() {
		for b := range to.All() {
			s.view.Peers[b].Opinion.Price[a] = price
		}
	}
}

func TestEveryCoreGetsACopyOfItsOwnOverALongLink(t *testing.T) {
	for _, c := range []struct {
		self   record.Core
		site   paxos.Set
		busy   bool
		copies int
	}{{0, east, false, 4}, {3, middle, false, 6}, {6, west, false, 3}, {0, east, true, 3}, {4, middle, true, 3}} {
		s := newScene(c.self, 3, 1)
		s.run(time.Second, nil)
		if c.busy {
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Commit, Time: 40 * ms, Bytes: 80 << 20})
		}
		s.run(ms, nil)
		shared := s.copies(east&^c.site, east) + s.copies(middle&^c.site, middle) + s.copies(west&^c.site, west)
		if !s.reaches(s.view.Others()) || s.plan.Tree[c.self].Len() > c.copies || shared > 0 && !c.busy {
			t.Errorf("%+v: the tree is %07b", c, s.plan.Tree)
		}
	}
}

func TestALoneCoreInTheMiddleRelaysHalf(t *testing.T) {
	s := newScene(0, 3, 1)
	s.silent = paxos.Only(4)
	if s.run(time.Second, nil); s.copies(middle, west) != 1 || s.copies(east, west) != 1 {
		t.Errorf("the tree is %07b", s.plan.Tree)
	}
}

func TestOneCopyCrossesALinkThatHasAPrice(t *testing.T) {
	for _, sender := range []struct {
		self record.Core
		// unheard are the cores to which the east is deaf, as it often is behind a full link.
		unheard paxos.Set
	}{{3, 0}, {6, 0}, {3, paxos.Only(3)}, {3, middle | west}} {
		s := newScene(sender.self, 3, 1)
		s.setPrice(paxos.Only(4), paxos.Only(1), 20*ms)
		for c := range east.All() {
			s.view.Peers[c].Opinion.Deaf = sender.unheard
		}
		s.view.Peers[5].Opinion.Late = true
		if s.run(time.Second, nil); s.copies(middle|west, east) != 1 || !s.reaches(s.view.Others()&^paxos.Only(5)) {
			t.Errorf("%+v: the tree is %07b", sender, s.plan.Tree)
		}
	}
}

func TestAWeakUplinkSendsOneCopyAndRelaysNone(t *testing.T) {
	for self, copies := range map[record.Core]int{4: 1, 0: 0, 6: 0} {
		s := newScene(self, 3, 1)
		s.setPrice(paxos.Only(4), s.view.All&^paxos.Only(4), 100*ms)
		if s.run(time.Second, nil); s.plan.Tree[4].Len() != copies || !s.reaches(s.view.Others()) {
			t.Errorf("core %d's tree is %07b", self, s.plan.Tree)
		}
	}
}

func TestADetourIsTakenOnceItCostsLessThanTheQueue(t *testing.T) {
	for price, direct := range map[time.Duration]int{20 * ms: 1, 200 * ms: 0} {
		s := newScene(3, 3, 1)
		s.setPrice(middle, east, price)
		if s.run(time.Second, nil); s.copies(middle, east) != direct || s.copies(west, east) != 1-direct {
			t.Errorf("at a price of %v the tree is %07b", price, s.plan.Tree)
		}
	}
}

func TestAFallingPriceBringsCopiesBackOneCoreAtATime(t *testing.T) {
	for self, copies := range map[record.Core]int{3: 1, 4: 3} {
		s := newScene(self, 3, 1)
		s.setPrice(paxos.Only(self), east, 5*ms)
		if s.run(time.Second, nil); s.copies(middle|west, east) != copies {
			t.Errorf("core %d's tree is %07b", self, s.plan.Tree)
		}
	}
}

func TestASilentCoreRelaysNothingWellBeforeItIsGivenUp(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(10*time.Second, nil)
	if s.plan.Tree[3] == 0 {
		t.Fatal("the leader relays nothing")
	}
	s.silent = paxos.Only(3)
	s.run(time.Second, func(p paxos.Plan) bool { return p.Tree[3] == 0 })
	if s.plan.Opinion.Gone != 0 || !s.reaches(s.view.Others()) {
		t.Errorf("it relays until the plan is %+v", s.plan)
	}
}

func TestAQueueAtOneSenderTakesNoSpareCopiesFromOtherSites(t *testing.T) {
	for pricedAt, copies := range map[paxos.Set]int{east | west: 2, west: 1} {
		s := newScene(0, 3, 1)
		s.setPrice(paxos.Only(3), pricedAt, 30*ms)
		s.run(time.Second, nil)
		if s.copies(east|middle, west) != copies {
			t.Errorf("with a price at %07b the tree is %07b", pricedAt, s.plan.Tree)
		}
	}
}
