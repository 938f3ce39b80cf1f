package agree

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

// takers returns the cores to push to. One that is given up stays for standsFor, which
// covers a hiccup but leaves no long backlog to await its return.
func takers(v *paxos.View, w *ways) paxos.Set {
	return v.Others().Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return p.Run != 0 && (!p.Opinion.Late || p.Opinion.Ahead) && (w.alive.Has(c) || v.Now-p.HeardAt < standsFor)
	})
}

// fanOut returns how many copies of this core's batches any one core should send: as
// many as make one and a half times the whole stream, where the average core sends
// nearly one. There is no limit with less than a full batch under way.
func (t *Tuner) fanOut(now time.Duration) int {
	own := t.applied.PerSecond(now)
	if own*t.commit.Quantile(0.5).Seconds() < sequencer.MaxSlotBytes {
		return record.MaxCores
	}
	return max(int(1.5*(own+t.foreign.PerSecond(now))/own), 2)
}

// router grows the tree for one core's batches, by the cheapest hop at each step.
type router struct {
	*ways
	origin record.Core
	fanOut int
	tree   paxos.Tree
	// distance is the round trip from the origin along the tree.
	distance [record.MaxCores]time.Duration
}

func route(w *ways, origin record.Core, cores paxos.Set, fanOut int) paxos.Tree {
	r := router{ways: w, origin: origin, fanOut: fanOut}
	for parents := paxos.Only(origin); cores != 0; {
		var parent, child record.Core
		lowest := time.Duration(math.MaxInt64)
		for c := range cores.All() {
			for p := range parents.All() {
				if cost := r.cost(p, c) + r.unfitness(c); cost < lowest {
					parent, child, lowest = p, c, cost
				}
			}
		}
		r.tree[parent] |= paxos.Only(child)
		r.distance[child] = r.distance[parent] + w.apart[parent][child]
		parents, cores = parents|paxos.Only(child)&w.alive, cores&^paxos.Only(child)
	}
	return r.tree
}

// unfitness has a core join the tree after the fit ones, so that they need not wait for it.
func (r *router) unfitness(c record.Core) time.Duration {
	if r.fit.Has(c) {
		return 0
	}
	return standsFor
}

// cost is that of a hop to a core, from one that has the batch.
func (r *router) cost(parent, c record.Core) time.Duration {
	hop, whole := r.apart[parent][c], r.apart[r.origin][c]
	cost := r.distance[parent] + hop + r.price(parent, c)
	switch {
	case besides(hop, whole) && (r.sharing.Has(c) || r.sharing.Has(r.origin)):
		// One copy crosses for the site. A link that is thin one way is as a rule thin the other.
	case besides(hop, whole):
		// With a copy each, a core whose copy is held up gets one from next door.
		cost += outage
	case parent == r.origin:
		// The last hop weighs more, since a lost packet takes its round trip to make up for.
		cost += hop / 4
	default:
		// Each further copy weighs on a relay.
		cost += negligible/4 + hop/4*time.Duration(1+r.tree[parent].Len()) + r.unfitness(parent)
		if r.deaf[r.origin].Has(parent) {
			cost += standsFor // If it has failed, each copy that it was given must be pulled.
		}
	}
	if r.tree[parent].Len() >= r.fanOut {
		cost += outage / 2
	}
	if r.deaf[c].Has(parent) {
		cost += noWay
	}
	return cost
}
