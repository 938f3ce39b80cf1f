package agree

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// Pull implements paxos.Policy. It asks the cheapest holder once the push is overdue.
// An answer would join the queue that the push is most likely in, so the wait grows
// with that queue, and doubles with each repeat.
func (t *Tuner) Pull(v *paxos.View, lack paxos.Lack) (record.Core, time.Duration) {
	const mostDoublings = 8
	trips := &v.Me().Opinion.RoundTrip
	cost := func(c record.Core) time.Duration { return sourceCost(v, c) + t.sitePrice(v, c) }
	from := least(lack.Holders, func(c record.Core) time.Duration {
		switch {
		case lack.Asked.Has(c):
			// Repeats take the holders in turn.
			return noWay + time.Duration((int(c)+lack.Tries)%v.All.Len())
		case lack.Pusher.Has(c) && t.refill.owed && t.sitePrice(v, c) == 0:
			return 0
		case lack.Pusher.Has(c):
			return cost(c) + standsFor
		default:
			return cost(c)
		}
	})
	standing, queue := t.queueFrom(v, from)
	wait := t.lastDetail.trailWait + trips[from]/2 + 2*queue
	// The news of a batch trails it by as long as statuses are spared.
	pushedFrom := t.catchUp.unpushedAt + trips[from] + 2*t.beat + sparedFor(v, &v.Peers[from])
	switch {
	case lack.Stray || v.Now-lack.Age <= pushedFrom:
		wait = 0 // its maker is no more, or it was made while nothing was pushed here
	case lack.Pusher.Has(from) && !t.refill.owed:
		wait += standsFor // what its maker has not delivered is as a rule in its queue
	case t.site.Has(from) && lack.Pusher&t.site == 0 && !t.lastDetail.sharing && !t.refill.owed:
		// Two copies left together, and the other has come. A lost packet takes a long round trip
		// to make up for, and a third copy costs only a short link.
		wait = 2 * standing
	}
	if t.site.Has(from) && t.refill.owed {
		wait = max(wait, t.lastDetail.majorityTrip) // the portions are sized for that trip
	}
	if !t.site.Has(from) && t.lastDetail.sharing {
		// Over a link with a price, the cores of a site ask one after the other. Those that have caught up
		// together are on time in the same instant, before any has heard that of the others.
		before := t.site.Where(func(c record.Core) bool {
			return c < v.Self && (!v.Peers[c].Opinion.Late || v.Peers[c].Applied >= v.Me().Applied)
		})
		wait += time.Duration(before.Len()) * (standsFor + trips[from] + 2*queue)
	}
	// A holder that is far better than those that were asked need not wait for them.
	if lack.Asked != 0 && cost(least(lack.Asked, cost)) < 2*cost(from)+negligible {
		// Tries that were not waited out earn no doubling: a wait is at most twice the time before it.
		first := wait + 2*trips[from] + 2*queue + t.beat
		wait = min(first<<min(lack.Tries-1, mostDoublings), max(first, lack.Age*2/3)) + min(lack.Busy, outage)
	}
	return from, wait
}

// refill is the state of a core that the others gave up for a while, as after a pause. It lacks
// all the batches of that time. Pulled at once from next door, they would fill that
// core's uplink. So they come as they would have, each from its maker, at a few times the stream's rate.
type refill struct{ owed bool }

// plan returns Plan.WantBytes. There is no limit if commits need this core.
func (r *refill) plan(v *paxos.View, w *ways, streamRate float64) (wantBytes int) {
	const fewSlots, streams, leastBytes = 8, 2.5, 128 << 10
	others := w.alive & v.Others()
	ahead := others.Where(func(c record.Core) bool { return v.Peers[c].Applied > v.Me().Applied+fewSlots })
	givenUp := others.Where(func(c record.Core) bool { return v.Peers[c].Opinion.Gone.Has(v.Self) })
	// On waking it reads one core's statuses before the others', and must go by that one's word.
	content := givenUp.Where(func(c record.Core) bool { return v.Quorum(w.voters &^ v.Peers[c].Opinion.Gone) })
	unneeded := ahead.Len() >= v.Majority() || content != 0
	r.owed = (r.owed || givenUp != 0) && unneeded && !v.Me().Opinion.Late
	if !r.owed {
		return 0
	}
	return max(int(streams*streamRate*(w.majorityTrip(v.Self)+negligible).Seconds()), leastBytes)
}

// sitePrice returns the highest price of the links from a core's site.
func (t *Tuner) sitePrice(v *paxos.View, from record.Core) (price time.Duration) {
	for c := range t.sites[from].All() {
		price = max(price, v.Me().Opinion.Price[c])
	}
	return price
}

// sourceCost ranks the cores to ask for batches or blocks.
func sourceCost(v *paxos.View, c record.Core) time.Duration {
	me := &v.Me().Opinion
	cost := me.RoundTrip[c]
	if me.RoundTrip[c] == 0 {
		cost += standsFor // not measured yet
	}
	if !v.Reachable.Has(c) {
		cost += outage
	}
	if v.Peers[c].Leading {
		cost += negligible // everything else waits for it
	}
	return cost
}

// trailWait is how long a batch may trail the news of it.
func (t *Tuner) trailWait() time.Duration { return min(2*t.trail.Quantile(0.9), negligible) }
