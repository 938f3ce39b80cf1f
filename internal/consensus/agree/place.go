package agree

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// heavyBacklog is the share of what may be unsynced at which a disk counts as failing.
const heavyBacklog = 0.5

// fit reports whether this core could lead or relay: for the time of an outage
// it has been in touch, and has kept up to within a share of the promise. A disk that has hung
// must work for longer, or the lead would go round among cores whose disks are all too slow.
func (t *Tuner) fit(v *paxos.View, majorityTrip time.Duration) bool {
	if trouble := t.trouble(v, majorityTrip); trouble != "" {
		t.placement.unfitAt, t.placement.trouble = v.Now, trouble
	}
	if v.Me().Hung {
		t.placement.soundAt = v.Now + 2*stream.DeliveryDeadline
	}
	return !v.Leaving && v.Now-t.placement.unfitAt > outage && v.Now >= t.placement.soundAt
}

// trouble returns what makes this core unfit right now, if anything does.
func (t *Tuner) trouble(v *paxos.View, majorityTrip time.Duration) paxos.Reason {
	queued := v.Others().Where(func(c record.Core) bool {
		standing, _ := t.queueFrom(v, c)
		return standing > standsFor/2
	})
	switch {
	case !v.Me().Recovered || !v.Quorum(v.Voters()):
		return "this core was out of touch"
	case v.Backlog >= heavyBacklog || v.Me().Hung:
		return "this core's disk does not keep up"
	case queued.Len() >= v.Majority():
		return "the links into this core are full"
	case uplinkIsFull(v):
		return "this core's uplink is full"
	case v.Lag > standsFor+2*majorityTrip:
		return "this core lags"
	default:
		return ""
	}
}

// uplinkIsFull reports whether the links from this core have a high price at half of the
// others, the nearest among them. If not, the fault may be a long link's or a receiver's.
func uplinkIsFull(v *paxos.View) bool {
	live := v.Others() &^ v.Me().Opinion.Gone
	dear := live.Where(func(c record.Core) bool { return v.Peers[c].Opinion.Price[v.Self] > standsFor/2 })
	trip := func(c record.Core) time.Duration { return v.Me().Opinion.RoundTrip[c] }
	return dear.Len() >= max(2, live.Len()/2) && trip(least(dear, trip)) <= trip(least(live, trip))+negligible
}

// chooseSuccessor returns the core that should lead after the current ballot. The
// leader names its successor while all is well, so that all cores nominate the same
// one when it fails.
func chooseSuccessor(v *paxos.View, w *ways) record.Core {
	owner, _ := v.Leader()
	able := w.voters
	if others := able &^ paxos.Only(owner); others != 0 && v.Peers[owner].Run == v.Me().Ballot.Run {
		able = others
	}
	if fit := able & w.fit; fit != 0 {
		able = fit
	} else {
		able = foremost(v, able)
	}
	if able == 0 {
		return v.Self
	}
	best := least(able, w.cost)
	if named := v.Peers[owner].Opinion.Successor; able.Has(named) && !clearlyBetter(w.cost(best), w.cost(named)) {
		return named
	}
	return best
}

// fewSlots are fetched in a few round trips.
const fewSlots = 128

// foremost returns those of the cores that could lead without catching up first.
func foremost(v *paxos.View, cores paxos.Set) paxos.Set {
	head := headOf(v, cores)
	return cores.Where(func(c record.Core) bool { return v.Peers[c].Applied+fewSlots >= head })
}

// headOf returns the last slot that any of the cores has applied.
func headOf(v *paxos.View, cores paxos.Set) (head uint64) {
	for c := range cores.All() {
		head = max(head, v.Peers[c].Applied)
	}
	return head
}

// lags reports whether a core is behind all that this one keeps in memory.
func lags(v *paxos.View, c record.Core) bool { return v.Peers[c].Applied < v.Me().Dropped }

// clearlyBetter asks for a fifth less, and for more than a negligible gain.
func clearlyBetter(cost, than time.Duration) bool { return cost < than*4/5-negligible }

// placement moves leadership to a better place.
type placement struct {
	// stayedAt is when there was last no reason to move.
	stayedAt time.Duration
	// unfitAt is when this core was last out of touch or behind, and trouble how.
	unfitAt time.Duration
	trouble paxos.Reason
	// soundAt is from when its disk no longer counts as one that hangs.
	soundAt time.Duration
	// left says that it has handed over to exit. An unfit successor may be exiting too, and hand back.
	left bool
}

// handOver returns why this core, as leader, should nominate its successor, if it
// should. A better place must stay better for half the promise, or for four times
// that where links were full, since queues pass for distance.
func (p *placement) handOver(v *paxos.View, mine paxos.Opinion, w *ways) paxos.Reason {
	successor := mine.Successor
	possible := v.Me().Leading && successor != v.Self && (v.Leaving && !p.left || w.fit.Has(successor)) && v.Voters().Has(successor) && v.Quorum(v.Voters())
	switch {
	case !possible || mine.Fit && !clearlyBetter(w.cost(successor), w.cost(v.Self)):
		p.stayedAt = v.Now
		return ""
	case v.Leaving:
		p.left = true
		return "this core is shutting down"
	case v.Backlog < heavyBacklog && v.Now-p.stayedAt <= stream.DeliveryDeadline/2:
		return ""
	case !mine.Fit && p.trouble != "":
		return p.trouble
	case mine.Fit && w.sharing != 0 && w.dearest > untriedPrice && v.Now-p.stayedAt <= 2*stream.DeliveryDeadline:
		return ""
	default:
		return "it is better placed"
	}
}
