package gossip_test

import (
	"testing"
	"time"
)

func TestAHostThatIsBusyButForAMomentGetsPiecesOnSeveralStrands(t *testing.T) {
	r, n := newLongLink(t, 0, 0)
	publish := func(blocks int, hostDelay time.Duration) {
		for range 20 {
			n.NoteHostDelay(hostDelay)
		}
		clear(r.pieces)
		r.publish(blocks)
	}
	const busy, blocks = 10 * time.Millisecond, 100
	publish(20*blocks, busy)
	publish(1, 0)
	publish(blocks, busy)
	for conn, count := range r.pieces {
		if count > blocks/4 {
			t.Errorf("connection %d took too many pieces: %v", conn, r.pieces)
		}
	}
}
