package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

func TestAnOverloadedParentShedsItsLeavesAndFeedsThemUntilTheyHaveGone(t *testing.T) {
	const room, blocks = 2 * gossip.Lanes, 20
	r := newRig(t, 1, withOnePieceBlocks(), withSettings(map[string]float64{"gossip_fanout_slots": room}))
	parent := r.nodes[1]
	parent.open(1, 1)
	shed := map[*puppet]uint32{}
	addChild := func(descendants int) *puppet {
		child := r.addPuppet(parent)
		child.onMessage = func(message gossip.Message) {
			if status, ok := message.(*gossip.Status); ok {
				shed[child] = status.Shed
			}
		}
		child.subscribe(1, 1)
		for id := range gossip.ID(gossip.Lanes) {
			child.send(&gossip.Credit{ID: 1 + id, Descendants: descendants})
		}
		return child
	}
	r.publish(blocks)
	leaf, first := addChild(0), addChild(10)
	if r.publish(blocks); shed[leaf]|shed[first] != 0 {
		t.Errorf("it sheds the lanes %04b and %04b while it has room", shed[leaf], shed[first])
	}
	second := addChild(10)
	if r.publish(blocks); shed[leaf] != 1<<gossip.Lanes-1 || shed[first]|shed[second] != 0 {
		t.Errorf("it sheds the leaf's lanes %04b, and the relays' %04b and %04b", shed[leaf], shed[first], shed[second])
	}
	r.publish(300)
	for _, child := range []*puppet{leaf, first, second} {
		if len(child.pieces) != int(r.archive.Last) {
			t.Errorf("a child that stayed got %d of %d pieces", len(child.pieces), r.archive.Last)
		}
	}
	for id := range gossip.ID(gossip.Lanes) {
		first.send(&gossip.Unsubscribe{ID: 1 + id})
	}
	if r.publish(blocks); shed[leaf]|shed[second] != 0 {
		t.Errorf("it still sheds the lanes %04b and %04b after a child has gone", shed[leaf], shed[second])
	}
}

// shedAll has the relay say that it is full, and that the node should take all lanes elsewhere.
func (r *relay) shedAll() {
	r.amend = func(status *gossip.Status) { status.Load, status.Shed = status.Most, 1<<gossip.Lanes-1 }
	r.tell()
}

func TestAChildThatIsShedStaysUntilItHasAnotherParentAndMissesNothing(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		s.parent.shedAll()
		wait := s.flow(time.Second)
		s.expectParent(s.parent)
		other := s.addLender(1, 3)
		if wait = max(wait, s.flow(time.Second)); wait > 3*blockGap {
			t.Errorf("the reader waited %v", wait)
		}
		s.expectParent(other)
	})
}

func TestANodeTakesADearParentWithRoomBeforeACheapOneWithout(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		full, roomy := s.addRelay(0, 1), s.addRelay(5*time.Second, 1, 3)
		full.amend = func(status *gossip.Status) { status.Share, status.Most, status.Load = 10_000, 5000, 4600 }
		full.tell()
		s.flow(100 * time.Millisecond)
		s.parent.shedAll()
		s.flow(2 * time.Second)
		s.expectParent(roomy)
	})
}
