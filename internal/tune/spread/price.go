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
	loadCharge = 300 * time.Millisecond
	// That charge is fullStiffness times more where a fair share fills the uplink.
	fullStiffness = 8
	// A parent that cannot carry its load charges about overloadCharge, and half of that
	// if it is over by half.
	overloadCharge = 8 * time.Second
	// A parent's lag counts in full while it is small, and never for more than lagCharge.
	lagCharge = 2500 * time.Millisecond
	// Outside its home lane, a parent adds awayCharge times loadCharge.
	awayCharge = 1.5
	// A link whose round trip exceeds its ends' shortest by tollScale pays tollStep.
	// The toll goes by the square below that, and by the logarithm above.
	tollScale = 10 * time.Millisecond
	tollStep  = 300 * time.Millisecond
	// Around longScale times that it rises by longToll more, which no preference outweighs.
	longScale = 1.5
	longToll  = 2 * time.Second
)

// Price implements gossip.Policy.
func (*Policy) Price(q gossip.Quote, weight int) time.Duration {
	lag := float64(lagCharge) * float64(q.Lag) / float64(q.Lag+lagCharge)
	return time.Duration(weight)*q.Delay + q.Behind + time.Duration(lag+chargeForLoad(q)+chargeForOverload(q))
}

func chargeForLoad(q gossip.Quote) float64 {
	// The less a fair share leaves to spare, the more evenly the load must be spread.
	fullness := min(float64(q.Share)/float64(max(q.Most, 1)), 1)
	load := float64(q.Load) / float64(max(q.Share, 1))
	charge := loadCurve(load) * (1 + fullStiffness*math.Pow(fullness, 4))
	if q.Away {
		charge += awayCharge
	}
	return charge * float64(loadCharge)
}

func loadCurve(load float64) float64 {
	over := max(load-freeLoad, 0)
	if over > 1 {
		return 1 + math.Log(over)
	}
	return over * over
}

func chargeForOverload(q gossip.Quote) float64 {
	over := min(max(float64(q.Load)/float64(max(q.Most, 1))-1, 0), 100)
	return (over/(over+0.5) + over/20) * float64(overloadCharge)
}

// Toll implements gossip.Policy.
func (*Policy) Toll(v *gossip.View, p *gossip.Peer) time.Duration {
	x := float64(excess(v, p)) / float64(tollScale)
	y := math.Pow(x/longScale, 4)
	return time.Duration(math.Log2(1+x*x)*float64(tollStep) + y/(1+y)*float64(longToll))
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
