package agree

import (
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// triesPerFitHolder is how often each fit holder is asked before any other is.
const triesPerFitHolder = 2

// Pull implements paxos.Policy. It asks the nearest holder that is fit, once a
// batch trails its announcement by more than usual and by half of what the
// request itself would take. Each repeat goes to the next nearest, twice as late,
// unless a far better holder has turned up.
func (t *Tuner) Pull(v *paxos.View, lack paxos.Lack) (record.Core, time.Duration) {
	trips := &v.Me().Opinion.RoundTrip
	isFit := func(c record.Core) bool { return v.Peers[c].Opinion.Fit }
	byTrip := func(c record.Core) time.Duration {
		if v.Peers[c].Leading { // everything else waits for it
			return trips[c] + negligible
		}
		return trips[c]
	}
	holders, queued := lack.Holders&^lack.Pusher, time.Duration(0)
	fit := holders.Where(isFit)
	if fresh := fit &^ lack.Asked; fresh != 0 {
		best := least(fresh, byTrip)
		if lack.Asked.Where(func(c record.Core) bool { return isFit(c) && trips[c] < 2*trips[best]+negligible }) == 0 {
			return best, min(t.lastDetail.trailWait+trips[best]/2, stream.Promise)
		}
	}
	switch {
	case holders == 0:
		holders, queued = lack.Holders, t.queueWait(v, lack.Holders.First())
	case lack.Tries < triesPerFitHolder*fit.Len():
		holders = fit
	case lack.Tries >= holders.Len():
		holders = lack.Holders
	}
	for range lack.Tries % holders.Len() {
		holders &^= paxos.Only(least(holders, byTrip))
	}
	from := least(holders, byTrip)
	wait := t.lastDetail.trailWait + trips[from]/2 + queued
	if lack.Tries > 0 {
		// A core that is still working through earlier requests is not late.
		const mostDoublings = 8
		wait = (wait+2*trips[from]+t.beat)<<min(lack.Tries-1, mostDoublings) + min(lack.Busy, outage)
	}
	return from, min(wait, stream.Promise)
}

// queueWait is how much later than another core a batch's maker is asked for it.
// What the maker has not delivered is as a rule in its queue, which a request
// would only lengthen. But after an outage of the link it was never sent.
func (t *Tuner) queueWait(v *paxos.View, maker record.Core) time.Duration {
	switch {
	case t.links[maker].justBack(v.Now):
		return 0
	case v.Peers[maker].Opinion.Fit:
		return stream.Promise / 16
	default:
		return stream.Promise / 2
	}
}

// trailWait is how long a batch may trail. It grows far only if this core's own
// line is at fault. If some batches are late, others have them.
func (t *Tuner) trailWait(now time.Duration) time.Duration {
	return 4*t.ownTrail(now) + min(2*t.trail.Quantile(0.9), negligible)
}

// ownTrail is the part of the trail that this core's line causes: the median of
// the sender whose batches trail least. One slow relay may bring most of them.
func (t *Tuner) ownTrail(now time.Duration) time.Duration {
	trail := t.trail.Quantile(0.5)
	for c := range t.links {
		if l := &t.links[c]; l.trails.Len() > 0 && now-l.trailAt < outage {
			trail = min(trail, l.trails.Quantile(0.5))
		}
	}
	return trail
}
