package spread

// The price decides who is whose parent.
//
// Signal: what a neighbor says of its path and load, and the length of the link.
// Action: a child takes the cheapest parent. A parent's price is the delay and depth of its
// path, counted more often for a child that others depend on, plus a charge that
// rises with its load. So relays outbid leaves for the places near the root. A child
// that is catching up pays for the time that its backlog would take instead.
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
	// A parent charges nothing up to freeLoad of its share, and loadCharge at heavyLoad. That is steep, since those
	// who feed the most are the first to be overloaded when lines narrow. The charge goes by the square up
	// to there, and then by the logarithm: it is a preference, and no reason to take a long link.
	freeLoad, heavyLoad = 0.75, 1.2
	loadCharge          = 300 * time.Millisecond
	// That charge is fullStiffness times more where a fair share fills the uplink.
	fullStiffness = 2
	// A parent that cannot carry its load charges about overloadCharge, and half of that
	// if it is over by half.
	overloadCharge = 8 * time.Second
	// A parent's lag counts in full while it is small, and never for more than lagCharge.
	lagCharge = 2500 * time.Millisecond
	// Outside its home lane, a parent adds awayCharge times loadCharge. So does one whose share is less
	// than weakShare, in any lane: each piece takes it longer, and it has no room for a burst.
	awayCharge, weakShare = 1.5, 300
	// A relay pays depthCharge for each hop, and each doubling of the nodes below it. Short links alone would
	// never outweigh the charges for load, and leaves would keep the places near the root.
	depthCharge = 150 * time.Millisecond
	// A link to another zone costs farCharge, and farTrips times its round trip.
	farCharge = time.Second
	farTrips  = 8
	// paceCharge is the price for a child that is catching up, if it would only keep pace with the stream.
	paceCharge = 4 * time.Second
)

// Price implements gossip.Policy.
func (*Policy) Price(q gossip.Quote, weight int) time.Duration {
	price := q.Behind + time.Duration(max(weight, 1))*(q.Delay+q.Distance/2) + time.Duration(chargeForOverload(q))
	if q.Far {
		price += farCharge + farTrips*q.Distance
	}
	if weight == 0 {
		supply := max(q.Supply(), 25)
		return price + 100*paceCharge/time.Duration(supply) + 100*paceCharge/2/time.Duration(min(supply, max(q.Pace, 25)))
	}
	price += time.Duration((weight-1)*len(q.Path)) * depthCharge
	return price + time.Duration(float64(lagCharge)*float64(q.Lag)/float64(q.Lag+lagCharge)+chargeForLoad(q))
}

func chargeForLoad(q gossip.Quote) float64 {
	// The less a fair share leaves to spare, the more evenly the load must be spread.
	fullness := min(float64(q.Share)/float64(max(q.Most, 1)), 1)
	load := float64(q.Load) / float64(max(q.Share, 1))
	charge := loadCurve(load) * (1 + fullStiffness*math.Pow(fullness, 4))
	// Relays pay much for a place at a source. On the logarithm alone, they would stay there long after a fault.
	// But guests whose hubs have died have nowhere else to go.
	if len(q.Path) == 1 && !q.HasGuests {
		charge += max(load-heavyLoad, 0) / (heavyLoad - freeLoad)
	}
	if q.Away || q.Share < weakShare {
		charge += awayCharge
	}
	return charge * float64(loadCharge)
}

func loadCurve(load float64) float64 {
	over := max(load-freeLoad, 0) / (heavyLoad - freeLoad)
	if over > 1 {
		return 1 + math.Log(over)
	}
	return over * over
}

func chargeForOverload(q gossip.Quote) float64 {
	over := min(max(float64(q.Load)/float64(max(q.Most, 1))-1, 0), 100)
	return (over/(over+0.5) + over/20) * float64(overloadCharge)
}

// Weight implements gossip.Policy. In its home lane a node counts the children that
// it is ready to have, or it could never win the place where they would come.
func (p *Policy) Weight(v *gossip.View, lane, descendants int) int {
	if lane == v.Home {
		descendants = max(descendants, int(p.share))
	}
	return 1 + int(math.Round(math.Log2(float64(1+descendants))))
}
