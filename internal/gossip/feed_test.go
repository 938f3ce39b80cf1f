package gossip_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

func TestAChildsWindowGoesToItsHindmostLane(t *testing.T) {
	const blocks, ahead = 90, 60
	r := newRig(t, 1, withBodies(func(uint64) int { return 32 << 10 }))
	parent := r.nodes[1]
	parent.open(1, 1)
	child := r.addPuppet(parent)
	r.publish(blocks)
	for lane, from := range [gossip.Lanes]uint64{1, ahead, ahead, ahead} {
		child.send(&gossip.Subscribe{
			ID: gossip.ID(1 + lane), Lane: lane, From: positionOf(from), Until: 1 << 58, Credit: 1 << 60, Weight: 1, Limit: time.Hour,
		})
	}
	r.run(time.Second)
	firstAhead := slices.IndexFunc(child.pieces, func(p gossip.Piece) bool { return p.Number >= ahead })
	if trailing := (ahead - 1) / gossip.Lanes; firstAhead < trailing {
		t.Errorf("the other lanes had a turn after %d of %d pieces", firstAhead, trailing)
	}
}

func TestAChildThatHasFallenSilentIsNotFedForLong(t *testing.T) {
	const blocks = 200
	r := newRig(t, 0, withBodies(func(uint64) int { return 4 << 10 }))
	child := r.addPuppet(r.source)
	child.subscribe(1, 1)
	r.run(time.Second)
	child.node.gone = true
	if r.publish(blocks); r.pieces[child.conn] == 0 || r.pieces[child.conn] > blocks/2 {
		t.Errorf("it was sent %d of %d pieces", r.pieces[child.conn], blocks)
	}
}

func TestANodeThatHasJustStartedWaitsForItsReaderBeforeItFollowsTheStream(t *testing.T) {
	r := newRig(t, 1)
	r.publish(150)
	n := r.add()
	if r.publish(80); n.Counters().BytesIn > 0 {
		t.Errorf("it took %d bytes in its first second", n.Counters().BytesIn)
	}
	if r.publish(80); n.Counters().BytesIn == 0 {
		t.Error("it never came to relay")
	}
}
