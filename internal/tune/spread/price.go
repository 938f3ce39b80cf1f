package spread

// The price decides who is whose parent.
//
// Signal: what a neighbor says of its path and load, and the length of the link.
// Action: a child takes the cheapest parent. A parent's price is the delay of its
// path, counted more often for a child that others depend on, plus a charge that
// rises with its load. So relays outbid leaves for the places near the root. A toll
// on long links keeps all but one copy off them.
// Bound: a child moves at a random time, for a lasting margin.
// It settles because a parent accepts only at the price that holds with the new
// child: each move lowers the fleet's total cost by about the margin.

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

const (
	margin = 20 * time.Millisecond
	// A parent charges nothing up to freeLoad of its share, and loadCharge at one
	// share beyond that. The charge goes by the square up to there, and then by
	// the logarithm: it is a preference, and no reason to take a long link.
	freeLoad   = 0.75
	loadCharge = 200 * time.Millisecond
	// A parent that cannot carry its load charges overloadCharge for as much again.
	overloadCharge = 8 * time.Second
	// Outside its home lane, a parent counts as loaded by awayLoad more.
	awayLoad = 0.4
	// A link whose round trip exceeds its ends' shortest by tollScale pays tollStep.
	// The toll goes by the square below that, and by the logarithm above.
	tollScale = 10 * time.Millisecond
	tollStep  = 300 * time.Millisecond
)

// Price implements gossip.Policy.
func (*Policy) Price(q gossip.Quote, weight int) time.Duration {
	load := float64(q.Load) / float64(max(q.Share, 1))
	if q.Away {
		load = max(load, freeLoad) + awayLoad
	}
	over := max(load-freeLoad, 0)
	if over > 1 {
		over = math.Sqrt(1 + math.Log(over))
	}
	overload := min(max(float64(q.Load)/float64(max(q.Most, 1))-1, 0), 100)
	return time.Duration(weight)*q.Delay + q.Queue + q.Behind + time.Duration(over*over*float64(loadCharge)+overload*float64(overloadCharge))
}

// Toll implements gossip.Policy.
func (*Policy) Toll(v *gossip.View, p *gossip.Peer) time.Duration {
	x := float64(excess(v, p)) / float64(tollScale)
	return time.Duration(math.Log2(1+x*x) * float64(tollStep))
}

// excess returns how much of a link's round trip its ends could avoid. What one
// of them has on all its links says nothing about this one.
func excess(v *gossip.View, p *gossip.Peer) time.Duration {
	return max(p.Distance-max(v.Nearest, p.Status.Nearest), 0)
}

// Weight implements gossip.Policy. In its home lane a node counts the children that
// it is ready to have, or it could never win the place where they would come.
func (p *Policy) Weight(v *gossip.View, lane, descendants int) int {
	if lane == v.Home {
		descendants = max(descendants, int(p.uplink.share))
	}
	return 1 + int(math.Round(math.Log2(float64(1+descendants))))
}
