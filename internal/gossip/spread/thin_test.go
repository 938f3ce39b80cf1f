package spread_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

func TestANewChildIsNotSentSecondsOfAThinStreamAtOnce(t *testing.T) {
	const rate = 50_000
	p := newPath(5*time.Millisecond, time.Second)
	p.view.StreamRate = rate
	p.child.UnackedBytes, p.child.UnackedPieces = rate/gossip.Lanes, 10
	if p.policy.Push(&p.view, &p.child, gossip.Need{Subscribed: true, Waited: p.waited}) {
		t.Error("a second of its lane is under way before the first Ack, and more may follow")
	}
}
