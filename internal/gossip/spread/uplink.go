package spread

// The uplink's capacity is what explains the time that things take on it.
//
// Signal: how long a piece or a train of fillers took, and all that was sent before it.
// Action: the capacity is the second best of the latest trains, or what the uplink carries if that is more.
// It falls at once to what the pieces of most children show, and starts as it was before a restart.
// While a receiver's line is full, it is what the gauge reads.
// Bound: a train raises it by mostGrowth at most, and pieces never lower it below what is carried.
// It settles because a timing moves it only by more than its noise, and pieces that a train has proved
// wrong are not heard for a while.

import (
	"maps"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// firstGuess is the capacity of an uplink that is not measured yet, in bytes a second.
	firstGuess = 8 << 10
	// The capacity rests on keptTimings timings. One that is over twice as high replaces them, up to mostGrowth times.
	keptTimings, mostGrowth = 4, 8
	// A piece's timing counts for pieceMemory. A train within appealFor of a cut may overturn it.
	pieceMemory, appealFor = time.Second, 2 * time.Second
	// An uplink keeps up while it carries keptUp of the lanes that it feeds.
	keptUp = 0.9
	// What it carries is a mean over carriedMemory. When paths grow longer, that dips for about as long.
	carriedMemory = 300 * time.Millisecond
)

// ceiling is the most that the uplink can be, going by the latest piece to one child.
type ceiling struct {
	at   time.Duration
	rate float64
}

type uplink struct {
	capacity float64
	timings  []float64
	ceilings map[gossip.Name]ceiling
	// jammedAt is when the latest jam began.
	jammedAt time.Duration
	// carried is the rate at which acknowledgments come.
	carried estimate.Rate
	// keptUpAt is when that last matched the load.
	keptUpAt time.Duration
	// heldAt is when a piece last came that had waited for its window and then met a queue, or the line was full.
	heldAt time.Duration
	// Pieces last lowered the capacity to cutTo, at cutAt. They cannot again before overruledUntil.
	cutTo                 float64
	cutAt, overruledUntil time.Duration
	// noise is how much round trips vary. No shorter time can be measured.
	noise  time.Duration
	trains timetable
	gauge  gauge
	onset  onset
}

func newUplink() uplink {
	return uplink{noise: leastNoise, carried: estimate.Rate{Memory: carriedMemory}, ceilings: map[gossip.Name]ceiling{}, gauge: gauge{}}
}

func (u *uplink) add(v *gossip.View, to *gossip.Peer, d gossip.Delivery) {
	u.carried.Add(v.Now, float64(d.Bytes))
	if d.Waited > streamQueue && d.Queue > historyQueue+u.noise+2*d.OwnWait {
		u.heldAt = v.Now
	}
	switch {
	case d.Ahead.Empty():
	case d.Yields: // a slice has waited for the live stream of all the child's parents
	case !d.Subscribed:
		u.addTrain(v, to, d)
	case !to.Far:
		u.gauge.add(v, to, d, u.noise)
		most := u.most(v, to, d)
		jam := d.Took - 2*d.Shared - processorWaits(v, to, d)
		if jam > slack && !math.IsInf(most, 1) {
			// The line has been busy all that time, so what went before says nothing of it.
			most = min(most, tolerance*float64(d.CarriedBytes)/jam.Seconds())
			u.jammedAt = max(u.jammedAt, v.Now-jam)
		}
		u.ceilings[to.Name] = ceiling{v.Now, most}
	}
}

// most returns the highest capacity that a delivery allows, if all that may have been spent elsewhere was.
func (u *uplink) most(v *gossip.View, to *gossip.Peer, d gossip.Delivery) float64 {
	elsewhere := 2*u.noise + d.Shared + processorWaits(v, to, d)
	if d.Waited >= stream.DeliveryDeadline/2 { // a laggard's window keeps up such a queue wherever the way is narrowest
		elsewhere += streamQueue
	}
	// A source's line is mostly far wider than a child's, so a queue that other parents meet too is not in it.
	childsOwn := v.Source && d.Subscribed && 2*d.Shared > historyQueue
	if d.Took <= elsewhere || childsOwn {
		return math.Inf(1)
	}
	return d.Ahead.Rate(d.Took - elsewhere)
}

// addTrain takes a train's timing. That only shows that the uplink lies between two rates. The one
// nearest to the estimate counts, or noise would pass for a slow line.
func (u *uplink) addTrain(v *gossip.View, to *gossip.Peer, d gossip.Delivery) {
	least := d.Ahead.Rate(max(d.Took, 0) + u.noise/2 + d.Longer/2)
	rate := min(max(u.capacity, least), u.most(v, to, d), mostGrowth*u.capacity)
	if v.Now-u.cutAt < appealFor && 2*least > 3*u.cutTo {
		u.overruledUntil = v.Now + appealFor
	}
	// Over a thin line a link seems longer than it is, so a train can seem to take no time.
	refutesLeap := len(u.timings) == 1 && 3*rate < u.capacity
	if rate > 2*u.capacity || refutesLeap {
		u.timings = nil
	}
	u.timings = append(u.timings[max(len(u.timings)+1-keptTimings, 0):], rate)
	u.trains.shown = least
	u.trains.arrived(v.Now, d.Took, rate/u.capacity)
}

func (u *uplink) tune(v *gossip.View) {
	if u.capacity == 0 && v.FormerCapacity > 0 {
		u.timings = slices.Repeat([]float64{float64(v.FormerCapacity)}, keptTimings/2)
		u.trains = timetable{since: v.Now, wait: restartWait}
	}
	u.noise = noiseOf(v)
	carried := u.carried.PerSecond(v.Now)
	load := float64(v.Load) / (100 * gossip.Lanes) * v.StreamRate
	keepsUp := carried >= keptUp*load
	maps.DeleteFunc(u.ceilings, func(_ gossip.Name, c ceiling) bool { return v.Now-c.at > pieceMemory || c.at < u.jammedAt })
	if keepsUp {
		u.keptUpAt = v.Now
	}
	// A source keeps much of its line for agreement, so it would send away
	// nearly all children if it took what they want for all that it can carry.
	if v.Now >= u.overruledUntil && (!v.Source || v.Now-u.keptUpAt > carriedMemory) {
		u.heedPieces(v.Now)
	}
	timed := float64(firstGuess)
	if n := len(u.timings); n > 0 {
		timed = slices.Sorted(slices.Values(u.timings))[n*2/3]
	}
	u.capacity = sticky(u.capacity, max(timed, carried))
	u.gauge.forget(v.Now)
	if rate, full := u.gauge.read(); full && !v.Source { // a source's line also carries agreement
		u.set(min(rate, tolerance*u.capacity))
		u.heldAt = v.Now
	}
	// No timing is a reason to shed what it carries with ease. But windows keep the queue short on a full line too.
	if keepsUp && childrenMeetNoQueue(v) && v.Now-u.heldAt > pieceMemory {
		u.capacity = max(u.capacity, tolerance*min(carried, load))
	}
	u.undoCuts(v)
}

// heedPieces cuts the capacity to what three children in four allow. One alone may be slow by itself, and only
// brings on a train.
func (u *uplink) heedPieces(now time.Duration) {
	rates := make([]float64, 0, len(u.ceilings))
	for _, c := range u.ceilings {
		rates = append(rates, c.rate)
	}
	if len(rates) == 0 {
		return
	}
	slices.Sort(rates)
	rate := rates[len(rates)*3/4]
	if rate >= keptUp*u.capacity {
		return
	}
	u.trains.doubt()
	if len(rates) > 1 {
		u.set(rate)
		clear(u.ceilings)
		u.cutTo, u.cutAt = rate, now
		u.trains.restart(now)
	}
}

// set replaces the capacity, and the timings that it rested on.
func (u *uplink) set(rate float64) {
	u.capacity, u.timings = rate, slices.Repeat([]float64{rate}, keptTimings-1)
}

// childrenMeetNoQueue reports that most of them have no standing queue.
func childrenMeetNoQueue(v *gossip.View) bool {
	children, calm := 0, 0
	for _, p := range v.Peers {
		if p.Children == 0 {
			continue
		}
		children++
		if p.Window.Standing() < streamQueue {
			calm++
		}
	}
	return 2*calm > children
}
