package agree

// Statuses spare a full link that commits do not need. Where commits are far quicker than a link,
// statuses alone can fill it. Those that a cut holds up all come at its end.
//
// Signal: the prices of the links into two sites, and the stream's rate, which any useful link carries.
// Action: a core sends the far site so few statuses that they come to a small share of the stream.
// It says so first, and the cores there add it to their patience.
// Bound: paxos.MaxSeldomEvery. Between cores that are on time, a status also waits no longer than the link's price.
// It settles as prices do.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// A status takes about statusBytes on the wire. All those on a link may take 1/statusShare of the stream.
const statusBytes, statusShare = 300, 32

func (t *Tuner) spare(v *paxos.View, mine *paxos.Opinion, w *ways, streamRate float64) {
	needed := neededTrip(v, w)
	var far paxos.Set
	var longest time.Duration
	for c := range v.Others().All() {
		if wait := spareFor(v, mine, w, c, needed); wait > 0 {
			far, longest = far|paxos.Only(c), max(longest, wait)
		}
	}
	roundBytes := float64(far.Len() * (v.All &^ far).Len() * statusBytes)
	afforded := time.Duration(statusShare * roundBytes / max(v.Saving.OnWire(streamRate), 1) * float64(time.Second))
	mine.Seldom, mine.SeldomEvery = far, max(min(afforded, longest, paxos.MaxSeldomEvery), negligible)
	// Without a quorum, a silent core may be the only way to the others.
	if far == 0 || v.Quorum(w.voters) {
		mine.Seldom |= mine.Gone &^ t.site
	}
}

// neededTrip returns the longest round trip that commits need, or noWay if that is not known.
func neededTrip(v *paxos.View, w *ways) time.Duration {
	leader, won := v.Leader()
	if !won || !w.alive.Has(leader) {
		leader = v.Self
	}
	cores := w.voters
	if !v.Quorum(cores) {
		cores = w.alive // they are about to vote
	}
	trips := append(make([]time.Duration, 0, record.MaxCores), 0)
	for c := range (cores &^ paxos.Only(leader)).All() {
		trips = append(trips, w.trip(leader, c))
	}
	if len(trips) < w.majority {
		return noWay
	}
	slices.Sort(trips)
	return trips[w.majority-1]
}

// spareFor returns how long a status to a core may wait, where commits need a certain round trip.
func spareFor(v *paxos.View, mine *paxos.Opinion, w *ways, c record.Core, needed time.Duration) time.Duration {
	switch p := &v.Peers[c]; {
	case p.Run == 0:
		return mostPrice // it may be anywhere
	case mine.Gone.Has(c) || !besides(needed, w.apart[v.Self][c]):
		return 0
	case mine.Late || p.Opinion.Late:
		return mostPrice
	default:
		return max(w.price(v.Self, c), w.price(c, v.Self)) // a link that is thin one way is as a rule thin the other
	}
}

// sparedFor returns how much longer than a beat allows for a core may keep a status from this one.
func sparedFor(v *paxos.View, p *paxos.Peer) time.Duration {
	if !p.Opinion.Seldom.Has(v.Self) {
		return 0
	}
	return min(p.Opinion.SeldomEvery, paxos.MaxSeldomEvery) - negligible
}
