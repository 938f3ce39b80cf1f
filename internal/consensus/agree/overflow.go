package agree

// Cores that come back slow down when they make a line overflow. Windows go by queues, and a line with
// a short one drops packets before they have seen it. It drops the leader's statuses too.
//
// Signal: at any core, a status that comes a round trip late, right after one that met a queue.
// Action: that link gets a price. Cursors on long links cut their pace, and cores that are just back
// the window for their clients' backlog. Both then grow slowly.
// Bound: a lossy link with much jitter gives the same sign. So it counts only during a comeback,
// holds back no client of a core that stayed, and leaves a cursor enough to gain.
// It settles because a cut is far larger than what grows while the news of an overflow travels.

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A comeback ends backlogFor after the last cursor on a long link, since the clients' backlog follows.
	// After an overflow it also lasts until the prices have fallen, and the spare copies are back.
	backlogFor, pricesFor = stream.DeliveryDeadline, priceMemory * untriedPrice
	// A cut takes a round trip to act, a drop another to be found, and its news a third to spread.
	cutTrips = 3
	// A cut pace grows by 1/paceGrowth in a round trip.
	paceGrowth = 32
)

// drops finds the statuses that a full line has dropped.
type drops struct {
	// lastDelay is that of the latest status, above the least.
	lastDelay time.Duration
	// foundAt is when the latest that was dropped came after all, or 0.
	foundAt time.Duration
}

func (d *drops) add(now, delay, roundTrip time.Duration) {
	queued := negligible < d.lastDelay && d.lastDelay < roundTrip
	if queued && delay-d.lastDelay > roundTrip*3/4 {
		d.foundAt = now
	}
	d.lastDelay = delay
}

// comeback is the time in which cores catch up over a long link.
type comeback struct {
	// It began at since, and ends at until.
	since, until time.Duration
	// cut says that this plan is to answer an overflow, as was last done at cutAt.
	cut   bool
	cutAt time.Duration
}

func (c *comeback) underWay(now time.Duration) bool { return now < c.until }

func (c *comeback) prolong(now time.Duration) {
	if !c.underWay(now) {
		c.since = now
	}
	c.until = now + backlogFor
	if c.cutAt > c.since {
		c.until += pricesFor
	}
}

func (t *Tuner) watchComeback(v *paxos.View, mine *paxos.Opinion, w *ways) {
	back := &t.comeback
	for c := range w.alive.All() {
		parent := v.Peers[c].Opinion.Parent
		if parent != 0 && w.apart[c][parent.First()] > negligible {
			back.prolong(v.Now)
		}
	}
	back.cut = false
	if !back.underWay(v.Now) {
		return
	}
	for c := range v.Others().All() {
		if l := &t.inlets[c]; l.drops.foundAt > 0 && v.Now-l.drops.foundAt < 2*t.beat {
			mine.Overflow = true
			l.raise(v.Now, leastPrice, 1)
		}
	}
	overflowing := w.alive.Where(func(c record.Core) bool { return opinionOf(v, mine, c).Overflow })
	if overflowing != 0 && v.Now-back.cutAt > cutTrips*w.majorityTrip(v.Self) {
		back.cut, back.cutAt = true, v.Now
	}
}

// feedPace is the rate at which a cursor takes blocks: its window in a round trip, within a limit.
// A whole window at once would overrun a short queue.
type feedPace struct {
	// limit is the bytes in a round trip, and 0 until a line has overflowed.
	limit float64
	// carried measures the bytes that come.
	carried estimate.Rate
	// The parent had firstHead blocks at since. So many blocks, messages and bytes have come from it.
	since                   time.Duration
	firstHead               uint64
	blocks, messages, bytes float64
}

func (p *feedPace) arrived(now time.Duration, s paxos.Sample, roundTrip time.Duration) {
	bytes := s.Bytes
	p.carried.Memory = cutTrips * max(roundTrip, negligible)
	p.carried.Add(now, float64(bytes))
	p.messages, p.bytes = p.messages+1, p.bytes+float64(bytes)
	if !s.Later {
		p.blocks++
	}
	if p.limit > 0 {
		p.limit += float64(bytes) / paceGrowth
	}
}

// streamRate takes the parent's last block. A late core gets no batches to tell it by.
func (p *feedPace) streamRate(now time.Duration, head uint64) float64 {
	if p.blocks == 0 || head <= p.firstHead {
		return 0
	}
	return float64(head-p.firstHead) * p.bytes / p.blocks / max(now-p.since, standsFor).Seconds()
}

// feedRate returns Plan.FeedRate.
func (t *Tuner) feedRate(v *paxos.View) uint64 {
	u := &t.catchUp
	trip := t.links[u.parent].roundTrips.Quantile(0)
	if trip <= negligible {
		return 0
	}
	p, bytes := &u.pace, float64(u.window.Bytes())
	// Busy processors too can make a status a round trip late.
	if t.comeback.cut && p.blocks > 0 && u.hostWait < trip {
		p.limit = yieldTo * min(p.carried.PerSecond(v.Now)*trip.Seconds(), cmp.Or(p.limit, bytes))
	}
	if p.limit > 0 {
		p.limit = max(p.limit, lateCoreStreams*p.streamRate(v.Now, v.Peers[u.parent].LastBlock)*trip.Seconds())
		bytes = min(bytes, p.limit)
	}
	// A window holds two messages of any size.
	return uint64(max(bytes, 2*p.bytes/max(p.messages, 1)) / trip.Seconds())
}
