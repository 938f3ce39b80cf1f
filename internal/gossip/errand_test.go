package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

func TestADepotThatReachesNoSourceGetsWhatItsNeighborsNoLongerHave(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		const history, chunks = 2000, 50
		r := newRig(t, 3, withHistory(history), withOnePieceBlocks(), func(r *rig) { r.seed = seed })
		neighbor := r.nodes[1].open(1, firstIndexOf(history+1))
		depot := r.add()
		depot.reachesNoSource = true
		depot.SetSeeds([]string{"0", "1"})
		r.publish(300)
		live := depot.open(1, r.firstIndex(r.archive.Last+1))
		depot.open(2, firstIndexOf(500))
		depot.openRun(3, gossip.FirstRunNumber, chunks)
		r.publish(2000)
		depot.expect(2, 500, r.archive.Last)
		depot.expect(3, gossip.FirstRunNumber, gossip.FirstRunNumber+chunks-1)
		if wait := max(live.longestGap, neighbor.longestGap); wait > stream.DeliveryDeadline {
			t.Errorf("a live reader waited %v", wait)
		}
	})
}

func TestErrandsAreFewAndEndWhenNobodyRepeatsThem(t *testing.T) {
	r := newRig(t, 1, withHistory(100_000))
	const errands = 200
	pest := r.addPuppet(r.nodes[1])
	for i := range uint64(errands) {
		pest.send(&gossip.Errand{Reader: gossip.Reader(i), Number: 1 + 500*i, Until: 1 << 60})
	}
	if r.run(time.Second); r.source.loads == 0 || r.source.loads > errands {
		t.Errorf("the source read its log %d times", r.source.loads)
	}
	if r.run(30 * time.Second); r.nodes[1].heldBytes > 0 {
		t.Errorf("the relay still holds %d bytes", r.nodes[1].heldBytes)
	}
}

func TestAnErrandThatKeepsLeapingOpensFewTracks(t *testing.T) {
	r := newRig(t, 1, withHistory(100_000), withOnePieceBlocks())
	pest := r.addPuppet(r.nodes[1])
	for i := range uint64(300) {
		pest.send(&gossip.Errand{Reader: gossip.Reader(i % 3), Number: 1 + 7001*i%90_000, Until: 1 << 60})
		if r.run(blockGap); r.source.Peers[0].Children > 10*gossip.Lanes {
			t.Fatalf("the relay has %d subscriptions", r.source.Peers[0].Children)
		}
	}
}
