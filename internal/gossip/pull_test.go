package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

// briefStall is too short to cost a parent its place.
const briefStall = 200 * time.Millisecond

func TestAnOverduePieceIsPulledByAnotherPathAndTheParentStays(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		below, sibling, other := s.addLender(s.parent.path...), s.addLender(1, 2), s.addLender(1, 3)
		if s.flow(time.Second); s.node.Counters().PullsSent > 0 {
			t.Errorf("it pulled while all was well: %+v", s.node.Counters())
		}
		if wait := s.stall(briefStall, s.parent, below, sibling); wait > briefStall/2 {
			t.Errorf("the reader waited %v", wait)
		}
		if below.pulls+sibling.pulls > 0 || other.pulls == 0 || other.pulls > gossip.Lanes {
			t.Errorf("%d pulls went below the parent, %d beside it and %d to another path", below.pulls, sibling.pulls, other.pulls)
		}
		s.flow(time.Second)
		if s.expectParent(s.parent); s.node.Counters().Switches > 0 {
			t.Errorf("it moved: %v", s.node.report().Decisions)
		}
	})
}

func TestAHostThatStallsPullsOnlyWhileItKeepsUpWithAnotherLane(t *testing.T) {
	for name, keepsUp := range map[string]bool{"one lane waits": true, "all wait": false} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 0)
			second := s.addRelay(0, 1, 4)
			s.addLender(1, 3)
			s.parent.send(&gossip.Verdict{ID: s.parent.feeds[0].id}) // that lane goes to the second
			s.parent.feeds = s.parent.feeds[1:]
			s.flow(time.Second)
			for range 3 {
				s.node.NoteHostDelay(20 * time.Millisecond)
			}
			if keepsUp {
				s.stall(briefStall, second)
			} else {
				s.stall(briefStall, second, s.parent)
			}
			if pulls := s.node.Counters().PullsSent; (pulls > 0) != keepsUp {
				t.Errorf("it sent %d pulls", pulls)
			}
		})
	}
}

func TestNothingIsPulledFromBelowTheParent(t *testing.T) {
	s := newStage(t, 0)
	below := s.addLender(s.parent.path...)
	s.flow(time.Second)
	if s.stall(briefStall, s.parent, below); below.pulls > 0 {
		t.Errorf("%d pulls went to a neighbor that waits for the same piece", below.pulls)
	}
}

func TestANeighborThatAdvertisedThePieceIsAskedFirst(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		sibling, other := s.addLender(1, 2), s.addLender(1, 3)
		s.flow(time.Second)
		sibling.claim(s.archive.Last + 2*gossip.Lanes)
		if s.stall(briefStall, s.parent, other); sibling.pulls == 0 || other.pulls > 0 {
			t.Errorf("%d pulls followed the advert, and %d did not", sibling.pulls, other.pulls)
		}
	})
}

func TestAPullGoesPastNeighborsThatAreFullOrRefuse(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		full, refuser := s.addLender(4), s.addLender(5)
		s.addLender(1, 3)
		full.amend, refuser.refuses = func(status *gossip.Status) { status.Load = status.Most }, true
		full.tell()
		s.flow(time.Second)
		if wait := s.stall(briefStall, s.parent); wait >= briefStall || full.pulls > 0 || refuser.pulls == 0 || refuser.pulls > gossip.Lanes {
			t.Errorf("the reader waited %v; %d pulls went to the full one, and %d to the one that refuses", wait, full.pulls, refuser.pulls)
		}
	})
}

func TestAParentThatOnlyPullsMakeUpForIsLeft(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		other := s.addLender(1, 3)
		s.flow(time.Second)
		if wait := s.stall(2*time.Second, s.parent); wait > briefStall/2 {
			t.Errorf("the reader waited %v", wait)
		}
		s.expectParent(other)
	})
}

func TestALenderPushesOnlyWhatItHasAndWhileItHasRoom(t *testing.T) {
	const blocks, id = 20, 100
	for name, c := range map[string]struct {
		from   uint64
		full   bool
		pieces int
	}{
		"with both":         {from: 1, pieces: 2},
		"without the piece": {from: blocks + 1},
		"without room":      {from: 1, full: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, withOnePieceBlocks(), withSettings(map[string]float64{"gossip_fanout_slots": 2 * gossip.Lanes}))
			lender := r.nodes[1]
			lender.open(1, 1)
			r.publish(blocks)
			if c.full {
				r.addPuppet(lender).subscribe(1, blocks+1)
				r.addPuppet(lender).subscribe(1, blocks+1)
			}
			puller, refused := r.addPuppet(lender), false
			puller.onMessage = func(message gossip.Message) {
				verdict, ok := message.(*gossip.Verdict)
				refused = refused || ok && *verdict == gossip.Verdict{ID: id}
			}
			puller.send(&gossip.Pull{ID: id, From: positionOf(c.from), Credit: int64(2 * r.block(1)[0].Size)})
			if r.publish(blocks); len(puller.pieces) != c.pieces || refused != (c.pieces == 0) {
				t.Errorf("it sent %d pieces, not %d; refused: %v", len(puller.pieces), c.pieces, refused)
			}
		})
	}
}

// stutter has the parent send nothing for a time and then catch up, over and over.
func (s *stage) stutter(d, length, gap time.Duration) {
	for end := s.Now() + d; s.Now() < end; {
		s.parent.stalled = true
		s.flowEvery(length, gap)
		s.parent.stalled = false
		s.flowEvery(length, gap)
	}
}

// No node may be sent 200 pulls in a second, and several may pull from the same one.
func TestPullsHaveABudgetHoweverShortTheWait(t *testing.T) {
	const mostPerSecond = 200 / 4
	s := newStage(t, 0, withSettings(map[string]float64{"gossip_pull_wait_seconds": 0}))
	for above := range gossip.Name(8) {
		s.addLender(1, 3+above)
	}
	for range 3 {
		before := s.node.Counters().PullsSent
		s.stutter(time.Second, 12*time.Millisecond, time.Millisecond)
		if pulls := s.node.Counters().PullsSent - before; pulls == 0 || pulls > mostPerSecond {
			t.Errorf("it sent %d pulls in a second", pulls)
		}
	}
	s.flow(time.Second)
	s.expectParent(s.parent)
}

func (n *rigNode) pullWait() time.Duration {
	for _, reading := range n.report().Readings {
		if reading.Name == "gossip_pull_wait_seconds" {
			return time.Duration(reading.Value * float64(time.Second))
		}
	}
	n.rig.t.Fatal("it does not report its wait")
	return 0
}

func TestOnlyNeedlessPullsLengthenTheWait(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		other := s.addLender(1, 3)
		s.flow(time.Second)
		before := s.node.pullWait()
		s.stall(briefStall, s.parent)
		if s.flow(time.Second); other.pulls == 0 || s.node.pullWait() > before {
			t.Errorf("%d pulls that helped took the wait from %v to %v", other.pulls, before, s.node.pullWait())
		}
		// The parent is back as soon as each pull has gone.
		before = s.node.pullWait()
		other.lend = func(id gossip.ID, piece gossip.Piece) {
			other.push(id, piece)
			s.parent.stalled = false
		}
		for range 3 {
			s.stall(briefStall, s.parent)
			s.flow(time.Second)
		}
		if s.node.pullWait() <= before {
			t.Errorf("needless pulls took the wait from %v to %v", before, s.node.pullWait())
		}
	})
}
