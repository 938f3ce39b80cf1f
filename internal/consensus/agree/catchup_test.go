package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// behind returns a scene in which some cores lag by a second, and the others have more blocks.
func behind(self record.Core, late paxos.Set) *scene { return behindAStream(self, late, 0) }

// behindAStream is the same after a second of batches.
func behindAStream(self record.Core, late paxos.Set, bytesPerSecond int) *scene {
	s := newScene(self, 3, 1)
	s.run(time.Second, func(paxos.Plan) bool {
		if bytesPerSecond > 0 {
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Trail, Bytes: bytesPerSecond / 1000})
		}
		return false
	})
	for c := range s.view.All.All() {
		if p := &s.view.Peers[c]; late.Has(c) {
			p.Opinion.Late = true
		} else {
			p.Applied, p.Dropped, p.LastBlock = 10_000, 9_000, 10_000
		}
	}
	s.view.Lag = time.Second
	s.run(ms, nil)
	return s
}

func TestACoreIsLateFromALongLagUntilAShortOne(t *testing.T) {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	for _, step := range []struct {
		lag  time.Duration
		late bool
	}{{200 * ms, false}, {300 * ms, true}, {200 * ms, true}, {50 * ms, false}} {
		s.view.Lag = step.lag
		if s.run(ms, nil); s.plan.Opinion.Late != step.late {
			t.Errorf("at %+v late is %v", step, !step.late)
		}
	}
	s.silent = east | middle
	if s.run(300*ms, nil); !s.plan.Opinion.Late {
		t.Error("a core that is cut off would be sent batches at its return")
	}
}

func TestOneCoreOfASiteTakesBlocksFromAfar(t *testing.T) {
	for self, parent := range map[record.Core]record.Core{5: 4, 6: 5} {
		if got := behind(self, west).plan.Opinion.Parent; got != paxos.Only(parent) {
			t.Errorf("core %d follows %07b, want core %d", self, got, parent)
		}
	}
}

func TestACoreThatRestartsAloneHasNoParent(t *testing.T) {
	s := newScene(6, 3, 1)
	s.silent, s.view.Now = s.view.Others(), time.Second
	s.view.Me().LastBlock = 100
	if s.run(ms, nil); !s.plan.Opinion.Late || s.plan.Opinion.Parent != 0 {
		t.Errorf("got %+v", s.plan.Opinion)
	}
}

func TestACoreLeavesAParentThatFollowsIt(t *testing.T) {
	s := behind(6, west)
	s.view.Peers[5].Opinion.Parent = paxos.Only(6)
	if s.run(ms, nil); s.plan.Opinion.Parent != paxos.Only(4) {
		t.Errorf("follows %07b", s.plan.Opinion.Parent)
	}
}

func TestAParentIsLeftIfItLosesGround(t *testing.T) {
	for loss, parent := range map[time.Duration]record.Core{0: 5, ms: 4} {
		s := behind(6, west)
		s.view.Peers[5].Opinion.Parent = paxos.Only(4)
		for range 4500 {
			s.view.Peers[5].LastBlock++
			s.view.Me().LastBlock++
			s.view.Lag += loss
			s.run(ms, nil)
		}
		if s.plan.Opinion.Parent != paxos.Only(parent) {
			t.Errorf("losing %v in each millisecond, it follows %07b", loss, s.plan.Opinion.Parent)
		}
	}
}

// behindTrims returns a scene in which only the two farthest cores have the next block.
func behindTrims() *scene {
	s := newScene(6, 3, 1)
	s.run(time.Second, nil)
	for c := range s.view.Others().All() {
		s.view.Peers[c].Applied, s.view.Peers[c].Dropped, s.view.Peers[c].LastBlock = 100, 100, 100
		if c > 1 {
			s.view.Peers[c].Disk = paxos.Disk{Base: 50}
		}
	}
	return s
}

func (s *scene) askUntilTrimmed() (asked paxos.Set) {
	s.run(time.Minute, func(p paxos.Plan) bool {
		asked |= p.Opinion.Parent
		return p.Opinion.Parent > 0b11
	})
	return asked
}

func TestACheckpointIsTheLastResort(t *testing.T) {
	s := behindTrims()
	if asked := s.askUntilTrimmed(); asked != 0b0100011 {
		t.Errorf("asked %07b, want the two that have the blocks, and then the nearest", asked)
	}
}

func TestTheWindowStartsLargeOnlyIfNothingCanBeDecidedMeanwhile(t *testing.T) {
	for late, large := range map[paxos.Set]bool{west: false, east | west: true} {
		if bytes := behindAStream(5, late, 40e6).plan.WindowBytes; bytes > 1<<20 != large {
			t.Errorf("with %07b late, the window is %d", late, bytes)
		}
	}
}

func TestTheFirstWindowIsSmallOnALinkThatHasCarriedLittle(t *testing.T) {
	if bytes := behindAStream(5, east|west, 1e6).plan.WindowBytes; bytes > 256<<10 {
		t.Errorf("it is %d", bytes)
	}
}

func TestOnlyACoreThatCommitsWaitForHoldsItsWindowAgainstGossipsQueue(t *testing.T) {
	for late, holds := range map[paxos.Set]bool{west: false, east | west: true} {
		s := behind(5, late)
		parent, first := s.plan.Opinion.Parent.First(), s.plan.WindowBytes
		s.Observe(&s.view, paxos.Sample{Kind: paxos.StatusTransit, Peer: parent})
		for range 3 {
			s.view.Me().LastBlock++
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: parent, Time: 20 * ms, FlightBytes: s.plan.WindowBytes})
			s.run(100*ms, nil)
		}
		if s.plan.WindowBytes >= first != holds {
			t.Errorf("with %07b late, the window went from %d to %d", late, first, s.plan.WindowBytes)
		}
	}
}

func TestTheWindowGrowsOnAnEmptyLinkAndShrinksOnAFullOne(t *testing.T) {
	s := behind(5, west)
	after := func(queue time.Duration) int {
		for range 3 {
			s.view.Me().LastBlock++
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: 4, Time: queue, FlightBytes: s.plan.WindowBytes})
			s.run(100*ms, nil)
		}
		return s.plan.WindowBytes
	}
	first := s.plan.WindowBytes
	if wide, narrow := after(0), after(200*ms); wide < 4*first || narrow > wide/2 {
		t.Errorf("the window went from %d to %d and %d", first, wide, narrow)
	}
}

func TestTheWindowSeesAQueueThatWasThereBeforeTheFirstBlock(t *testing.T) {
	s := behind(5, west)
	s.Observe(&s.view, paxos.Sample{Kind: paxos.StatusTransit, Peer: 4, Time: time.Hour})
	first := s.plan.WindowBytes
	for range 3 {
		s.view.Me().LastBlock++
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: 4, Time: time.Hour + 50*ms, Bytes: 10_000, FlightBytes: s.plan.WindowBytes})
		s.run(100*ms, nil)
	}
	if s.plan.WindowBytes >= first {
		t.Errorf("the window went from %d to %d", first, s.plan.WindowBytes)
	}
}

func TestAParentIsKeptWhileItsCheckpointComes(t *testing.T) {
	s := behind(5, west)
	parent := s.plan.Opinion.Parent
	for range 100 {
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: parent.First(), Bytes: 32 << 10})
		s.view.Lag += 200 * ms
		if s.run(200*ms, nil); s.plan.Opinion.Parent != parent {
			t.Fatalf("it left its parent at a lag of %v", s.view.Lag)
		}
	}
	if s.run(2*time.Second, func(p paxos.Plan) bool { return p.Opinion.Parent != parent }); s.plan.Opinion.Parent == parent {
		t.Error("it keeps a parent whose pieces have stopped")
	}
}

func TestALagThatLiesWithTheParentIsMadeUpBySlots(t *testing.T) {
	for name, c := range map[string]struct {
		// unsynced and unsent are the parent's blocks that the core lacks, and dropped the last slot that is in no memory.
		unsynced, unsent, dropped uint64
		late, stays               bool
	}{
		"the parent learns late":        {},
		"its disk is slow":              {unsynced: 50},
		"the link is at fault":          {unsent: 50, late: true, stays: true},
		"no memory reaches back so far": {unsynced: 50, dropped: 9_500, late: true},
	} {
		s := behind(5, paxos.Only(5))
		parent := s.plan.Opinion.Parent
		s.view.Lag, s.view.Me().Applied, s.view.Me().LastBlock = 400*ms, 9_400, 10_000-c.unsynced-c.unsent
		s.view.Peers[parent.First()].UnsyncedBlocks = c.unsynced
		for range 900 {
			for core := range s.view.All.All() {
				p := &s.view.Peers[core]
				p.LastBlock, p.Dropped = p.LastBlock+1, c.dropped
			}
			s.run(ms, nil)
		}
		if o := s.plan.Opinion; o.Late != c.late || o.Parent == parent != c.stays {
			t.Errorf("%s: late is %v, and the parent went from %07b to %07b", name, o.Late, parent, o.Parent)
		}
	}
}

func TestAParentIsKeptWhileTheNextBlockComesInPieces(t *testing.T) {
	for inTurn, kept := range map[bool]bool{true: true, false: false} {
		s := behind(5, west)
		parent, left := s.plan.Opinion.Parent, false
		for range 50 {
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: parent.First(), Bytes: 32 << 10, FlightBytes: 64 << 10, InTurn: inTurn})
			s.view.Lag += 200 * ms
			s.run(200*ms, nil)
			left = left || s.plan.Opinion.Parent != parent
		}
		if left == kept {
			t.Errorf("with pieces that are in turn: %v, it has left its parent: %v", inTurn, left)
		}
	}
}

func TestOnlyWaitsForAProcessorLeaveTheWindowOpen(t *testing.T) {
	for name, c := range map[string]struct {
		lateBy time.Duration
		// scale lengthens the round trips. That to the nearest core is otherwise 2 ms.
		scale float64
		keeps bool
	}{
		"it wakes on time":               {ms, 30, false},
		"it wakes late, and all is slow": {10 * ms, 30, true},
		"the next core answers at once":  {10 * ms, 1, false},
	} {
		s := behind(6, west)
		s.scale = c.scale
		parent := s.plan.Opinion.Parent.First()
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Wake, Time: c.lateBy})
		s.Observe(&s.view, paxos.Sample{Kind: paxos.StatusTransit, Peer: parent})
		const flight = 100_000
		for range 40 {
			s.view.Me().LastBlock++
			s.view.Peers[parent].LastBlock++
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: parent, Time: 100 * ms, FlightBytes: flight})
			s.run(100*ms, nil)
		}
		if s.plan.WindowBytes >= flight != c.keeps || !s.plan.Opinion.Parent.Has(parent) {
			t.Errorf("%s: the window is %d, under %07b", name, s.plan.WindowBytes, s.plan.Opinion.Parent)
		}
	}
}

func TestTheCursorOfACoreThatVotesPastAGapGivesWay(t *testing.T) {
	s := behindAStream(5, east|west, 40e6)
	parent := s.plan.Opinion.Parent.First()
	s.view.Me().Passed = 10_000
	s.Observe(&s.view, paxos.Sample{Kind: paxos.StatusTransit, Peer: parent})
	after := func(blocks int, queue time.Duration) int {
		for range blocks {
			s.view.Me().LastBlock++
			s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: parent, Time: queue, FlightBytes: max(s.plan.WindowBytes, 100_000)})
			s.run(100*ms, nil)
		}
		return s.plan.WindowBytes
	}
	if idle := after(4, 0); idle > 1 || !s.plan.Opinion.Ahead {
		t.Errorf("while the clients' backlog crosses, the window is %d: %+v", idle, s.plan.Opinion)
	}
	if wide, narrow := after(5, 0), after(5, 20*ms); wide < 1<<20 || narrow >= wide {
		t.Errorf("the window is %d on an empty link, and %d behind gossip's queue", wide, narrow)
	}
}

func TestALateCorePassesItsGapBesideHungDisks(t *testing.T) {
	for hung, want := range map[paxos.Set]bool{0b001: false, 0b011: true} {
		s := behind(5, west)
		for c := range hung.All() {
			s.view.Peers[c].Hung = true
		}
		if s.run(ms, nil); s.plan.Pass != want {
			t.Errorf("with the disks %03b hung, it passes: %v", hung, s.plan.Pass)
		}
	}
}

func TestALateCorePassesNoGapWhileAnothersVoteCarriesTheCommits(t *testing.T) {
	for name, c := range map[string]struct {
		fail   func(*scene)
		within time.Duration
	}{
		"dies":         {func(s *scene) { s.silent, s.view.Peers[3].Opinion.Gone = 0b100011, 0b100011 }, 250 * ms},
		"stops voting": {func(s *scene) { s.view.Peers[3].Proposed++ }, 510 * ms},
	} {
		s := behind(6, west)
		leader, faster := &s.view.Peers[3], &s.view.Peers[5]
		s.silent, leader.Opinion.Gone, faster.Opinion.Ahead = 0b011, 0b011, true
		passes := func(p paxos.Plan) bool { return p.Pass }
		for range 100 {
			leader.Applied++
			leader.Proposed, faster.Passed, faster.Vote = leader.Applied, leader.Applied, paxos.Prefix{Ballot: leader.Ballot, To: leader.Applied}
			if s.run(20*ms, passes); s.plan.Pass {
				t.Fatal("it passes a gap that no commit waits for")
			}
		}
		c.fail(s)
		if s.run(c.within, passes); !s.plan.Pass {
			t.Errorf("it does not pass when the other %s", name)
		}
	}
}
