package gossip_test

import (
	"testing"
	"time"
)

func TestACalmLinkIsSeldomAcknowledgedUntilItHasAQueue(t *testing.T) {
	r := newRig(t, 1, withBodies(func(uint64) int { return 64 << 10 }))
	n := r.nodes[1]
	n.open(1, 1)
	acksFor := func(blocks int) int {
		before := n.acks
		r.publishEvery(blocks, 20*time.Millisecond)
		return n.acks - before
	}
	acksFor(200)
	if acks := acksFor(100); acks < 4 || acks > 10 {
		t.Errorf("100 blocks on a calm link drew %d Acks", acks)
	}
	r.delay += 10 * time.Millisecond
	acksFor(25)
	if acks := acksFor(50); acks < 5 { // one each 200 ms
		t.Errorf("half a second after a queue appeared, a second drew only %d Acks", acks)
	}
}
