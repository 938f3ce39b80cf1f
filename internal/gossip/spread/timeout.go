package spread

// The timeout decides when a silent parent is given up.
//
// Signal: each link's round trips, and how late the answers came that proved this
// node wrong.
// Action: a neighbor gets its usual round trip and its spread, plus the patience
// that the latest false alarms have taught. That fades.
// Bound: the patience is between leastPatience and mostPatience. A false alarm
// costs one move, and the old parent pushes until the new one has accepted.

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

const (
	leastPatience  = 15 * time.Millisecond
	mostPatience   = 400 * time.Millisecond
	patienceMemory = 20 * time.Second
)

type patience struct {
	learned, learnedAt time.Duration
	misjudged          int
}

func (p *patience) at(now time.Duration) time.Duration {
	if p.learned == 0 {
		return leastPatience
	}
	return max(time.Duration(float64(p.learned)*math.Exp(-float64(now-p.learnedAt)/float64(patienceMemory))), leastPatience)
}

// Timeout implements gossip.Policy.
func (p *Policy) Timeout(v *gossip.View, peer *gossip.Peer) time.Duration {
	// A link's first samples overstate its spread by half of its length.
	return min(peer.RoundTrips.Timeout(), 2*peer.RoundTrips.Mean()-peer.Distance*3/4+mostPatience/8) + p.patience.at(v.Now)
}

// Misjudged implements gossip.Policy. One long pause says little about the next, so
// it at most doubles the patience.
func (p *Policy) Misjudged(v *gossip.View, took time.Duration) {
	old := p.patience.at(v.Now)
	p.patience = patience{learned: max(old, min(took*3/2, 2*old, mostPatience)), learnedAt: v.Now, misjudged: p.patience.misjudged + 1}
}
