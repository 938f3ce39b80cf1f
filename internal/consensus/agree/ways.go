package agree

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// noWay is the round trip between cores that no link joins. It is longer than
// any that could keep the promise.
const noWay = 2 * stream.DeliveryDeadline

// negligible is the share of the promise that is not worth a choice.
const negligible = stream.DeliveryDeadline / 400

// ways is the map that all cores share: each publishes its own round trips and prices.
type ways struct {
	alive, voters, fit paxos.Set
	majority           int
	// apart has the round trips, and direct the same with noWay for a link that is down.
	apart, direct [record.MaxCores][record.MaxCores]time.Duration
	// By the core at the receiving end: whom it does not hear, and its prices.
	deaf   [record.MaxCores]paxos.Set
	prices [record.MaxCores][record.MaxCores]time.Duration
	// dearest is the highest of them.
	dearest time.Duration
	// sharing are the cores at sites whose long links have a price.
	sharing paxos.Set
	// stalls has what each other core stalls for again and again, beyond what they all do.
	stalls [record.MaxCores]time.Duration
}

func newWays(v *paxos.View, mine paxos.Opinion) *ways {
	w := &ways{alive: v.All &^ mine.Gone, majority: v.Majority()}
	w.voters = (w.alive & v.Counted()).Where(func(c record.Core) bool { return v.Peers[c].Recovered })
	w.fit = w.voters.Where(func(c record.Core) bool { return opinionOf(v, &mine, c).Fit && !lags(v, c) })
	for a := range v.All.All() {
		fromA := opinionOf(v, &mine, a)
		w.deaf[a], w.prices[a] = fromA.Deaf, fromA.Price
		for b := range (v.All &^ paxos.Only(a)).All() {
			fromB := opinionOf(v, &mine, b)
			w.apart[a][b] = (fromA.RoundTrip[b] + fromB.RoundTrip[a]) / 2
			if w.direct[a][b] = w.apart[a][b]; !w.alive.Has(a) || !w.alive.Has(b) || fromA.Deaf.Has(b) || fromB.Deaf.Has(a) {
				w.direct[a][b] = noWay
			}
		}
	}
	// As a price falls, the cores go back to a copy each one after the other, so that
	// a try overloads the link by little.
	tolerated := leastPrice * time.Duration(v.Self) / record.MaxCores
	for from := range w.alive.All() {
		w.notePrices(from, tolerated)
	}
	return w
}

// notePrices finds the sites that must share, for the prices on the links from one core. If it has one at
// several sites and at all that there are, the queue is at its own end. The others then keep their spare
// copies, which they need all the more on the longer ways round it.
func (w *ways) notePrices(from record.Core, tolerated time.Duration) {
	var priced, dear, home, site paxos.Set
	for to := range w.alive.All() {
		price, distance := w.prices[to][from], w.apart[from][to]
		w.dearest = max(w.dearest, price)
		if price <= 0 || distance <= negligible {
			continue
		}
		site, home = w.site(to, distance), home|w.site(from, distance)
		priced |= site
		if price > tolerated {
			dear |= site
		}
	}
	if dear != 0 && priced != site && priced|home == w.alive {
		dear = home
	}
	w.sharing |= dear
}

// site returns a core and those that are as good as in one place with it, seen from a distance.
func (w *ways) site(c record.Core, distance time.Duration) paxos.Set {
	return paxos.Only(c) | w.alive.Where(func(m record.Core) bool { return besides(w.apart[c][m], distance) })
}

// price returns that of a hop: its own, and the highest between the two sites, since
// the queue may be on a link that they share.
func (w *ways) price(from, to record.Core) time.Duration {
	if w.dearest == 0 {
		return 0
	}
	var highest time.Duration
	senders := w.site(from, w.apart[from][to])
	for b := range w.site(to, w.apart[from][to]).All() {
		for a := range senders.All() {
			highest = max(highest, w.prices[b][a])
		}
	}
	return w.prices[to][from] + highest
}

// besides reports whether cores that are a round trip apart are as good as in one
// place, as seen from a distance: it is four times that, and not negligible.
func besides(apart, distance time.Duration) bool { return distance > max(4*apart, negligible) }

func opinionOf(v *paxos.View, mine *paxos.Opinion, c record.Core) *paxos.Opinion {
	if c == v.Self {
		return mine
	}
	return &v.Peers[c].Opinion
}

// detour returns the best third core between two, and the round trip through it.
func (w *ways) detour(a, b record.Core) (record.Core, time.Duration) {
	thirds := w.alive &^ paxos.Only(a) &^ paxos.Only(b)
	if thirds == 0 {
		return a, noWay
	}
	through := func(c record.Core) time.Duration { return w.direct[a][c] + w.direct[c][b] }
	via := least(thirds, through)
	return via, min(through(via), noWay)
}

// trip returns the round trip between two cores, by a detour if need be.
func (w *ways) trip(a, b record.Core) time.Duration {
	if w.direct[a][b] < noWay {
		return w.direct[a][b]
	}
	_, trip := w.detour(a, b)
	return trip
}

// majorityTrip returns the round trip from a core to its nearest majority, or
// to the farthest voter in reach if those are fewer.
func (w *ways) majorityTrip(from record.Core) time.Duration {
	trips := append(make([]time.Duration, 0, record.MaxCores), 0)
	for c := range (w.voters &^ paxos.Only(from)).All() {
		if trip := w.trip(from, c); trip < noWay {
			trips = append(trips, trip)
		}
	}
	slices.Sort(trips)
	return trips[min(w.majority, len(trips))-1]
}

// cost is how long the worst placed core would wait for a commit under a leader.
func (w *ways) cost(leader record.Core) time.Duration {
	var farthest time.Duration
	for c := range w.voters.All() {
		farthest = max(farthest, w.trip(leader, c))
	}
	return farthest + w.majorityTrip(leader) + w.stalls[leader]
}
