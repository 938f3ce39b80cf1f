package gossip_test

import (
	"testing"
	"time"
)

func TestALargeBlockIsNotHandedToAThinUplinkAtOnce(t *testing.T) {
	const uplink, body = 1 << 20, 1 << 20
	r := newRig(t, 0, withBodies(func(uint64) int { return body }),
		withSettings(map[string]float64{"gossip_uplink_bytes_per_second": uplink, "gossip_backlog_seconds": 0.03}))
	child := r.addPuppet(r.source)
	child.subscribe(1, 1)
	r.run(time.Second)
	child.deaf = true
	parts := len(r.block(1))
	r.publishEvery(1, 150*time.Millisecond)
	if sent := len(child.pieces); sent == 0 || sent > parts/4 {
		t.Errorf("%d of %d parts went in the first 150 ms of the second that they take", sent, parts)
	}
	child.deaf = false
	child.acknowledge()
	r.run(2 * time.Second)
	if len(child.pieces) != parts {
		t.Errorf("%d of %d parts went in the end", len(child.pieces), parts)
	}
}
