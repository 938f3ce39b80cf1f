package spread

// The uplink's capacity is timed with fillers.
//
// Signal: how long a train of fillers takes. It goes to several neighbors at once, so
// that no one neighbor's downlink passes for this uplink.
// Action: the capacity is the second best of the latest trains, or what the uplink has carried if that is more.
// Bound: trains take a hundredth of the node's intake.
// It settles because a train moves it only by more than the noise of its timing.

import (
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/estimate"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	trainSamples = 4
	pieceMemory  = time.Second
	// No shorter time than leastNoise can be measured.
	leastNoise = 200 * time.Microsecond
	// firstGuess is the capacity of an uplink that is not measured yet, in bytes a second.
	firstGuess = 8 << 10
	// Trains take fillerShare of the node's intake. One goes at least each fillEvery, and
	// each doubtEvery while the uplink seems too narrow.
	fillerShare           = 0.01
	fillEvery, doubtEvery = time.Minute, 500 * time.Millisecond
	// A train occupies the uplink for about fillFor, and the next waits restFactor times as long as it took.
	restFactor       = 8
	fillFor          = 20 * time.Millisecond
	leastFillerBytes = 1 << 10
	// A piece and its Ack wait for the neighbor's processor up to ackWaits times.
	ackWaits = 4
	// mostDoubt bounds the benefit of the doubt that a badly timed uplink gets.
	mostDoubt = 1.5
	// An uplink keeps up while it carries keptUp of the lanes that it feeds.
	keptUp = 0.9
	// idleMemory is how long a link's round trips tell of the noise once it carries pieces.
	idleMemory = 8 * time.Second
)

type sample struct {
	to   gossip.Name
	at   time.Duration
	rate float64
}

type uplink struct {
	// samples are the rates of the latest trains, since the estimate last leapt.
	samples []float64
	// pieces are those of the latest piece to each child.
	pieces   []sample
	capacity float64
	// doubt is by how much more than the capacity, as a part of it, the latest trains leave possible.
	doubt float64
	// carried is the rate at which acknowledgments come.
	carried estimate.Rate
	// noise is how much round trips vary. No shorter time can be measured.
	noise               time.Duration
	filledAt, restUntil time.Duration
}

func (u *uplink) add(v *gossip.View, to *gossip.Peer, d gossip.Delivery) {
	now := v.Now
	if u.carried.Add(now, float64(d.Bytes)); d.AheadBytes == 0 || d.Subscribed && to.Far {
		return
	}
	// A train only shows that the uplink lies between two rates. The sample is the
	// one nearest to the estimate, or noise would pass for a slow line.
	bytes := float64(d.AheadBytes)
	least, most := bytes/(max(d.Took, 0)+u.noise/2+d.Longer/2).Seconds(), math.Inf(1)
	elsewhere := 2*u.noise + d.Shared + ackWaits*to.Status.HostDelay
	if d.Waited >= stream.Promise/2 { // a laggard's window keeps up such a queue wherever the way is narrowest
		elsewhere += streamQueue
	}
	// A source's line is mostly far wider than a child's, so a queue that the child's other parents meet too is not in it.
	if own := d.Took - elsewhere; own > 0 && (!v.Source || !d.Subscribed || 2*d.Shared <= historyQueue) {
		most = bytes / own.Seconds()
	}
	rate := min(max(u.capacity, least), most)
	if d.Subscribed { // the bytes ahead of a piece are themselves an estimate
		u.pieces = append(slices.DeleteFunc(u.pieces, func(s sample) bool { return s.to == to.Name || now-s.at > pieceMemory }), sample{to.Name, now, min(rate, 2*u.capacity)})
		return
	}
	if len(u.samples) >= trainSamples-1 { // Acks and credits wait behind a train, and the noise that they then show is its doing
		u.restUntil = now + min(restFactor*d.Took, fillEvery/10)
	}
	hidden := 2 * (u.noise - leastNoise)
	possible := bytes / max(d.Took-hidden, time.Microsecond).Seconds()
	u.doubt += (min(max(possible/rate-tolerance, 0), mostDoubt) - u.doubt) / trainSamples
	if rate > 2*u.capacity { // a longer train will tell more
		u.samples, rate = nil, min(rate, 8*u.capacity)
	}
	u.samples = append(u.samples[max(len(u.samples)+1-trainSamples, 0):], rate)
}

func (u *uplink) tune(v *gossip.View, t *gossip.Tuning) {
	carried := u.carried.PerSecond(v.Now)
	load := float64(v.Load) / (100 * gossip.Lanes) * v.StreamRate
	keepsUp := carried >= keptUp*load
	// One child may be slow by itself. A source keeps much of its line for agreement, so it
	// would send away nearly all children if it took what they want for all that it can carry.
	if len(u.pieces) >= 2 && len(u.samples) >= trainSamples && (!v.Source || !keepsUp) {
		rates := make([]float64, len(u.pieces))
		for i, s := range u.pieces {
			rates[i] = s.rate
		}
		slices.Sort(rates)
		if rate := rates[len(rates)*3/4]; v.Now-u.pieces[len(u.pieces)-1].at < pieceMemory && u.capacity > tolerance*rate {
			u.samples, u.pieces, u.doubt = append(u.samples[2:], rate, rate), nil, 0
		}
	}
	if !keepsUp && tolerance*carried > u.capacity { // it has been put to the test
		u.doubt = 0
	}
	u.noise = noiseOf(v)
	timed := float64(firstGuess)
	if n := len(u.samples); n > 0 {
		timed = slices.Sorted(slices.Values(u.samples))[n*2/3]
	}
	u.capacity = sticky(u.capacity, max(timed, carried))
	if keepsUp && childrenMeetNoQueue(v) { // no timing is a reason to shed what it carries with ease
		u.capacity = max(u.capacity, tolerance*min(carried, load))
	}
	if v.Now-u.filledAt < 4*fillFor || v.Now < u.restUntil {
		return
	}
	bytes := min(max(u.capacity*min(max(fillFor, 4*u.noise), 2*fillFor).Seconds(), leastFillerBytes), gossip.MaxTrainBytes)
	every := time.Duration(min(bytes/max(fillerShare*v.IntakeRate, 1), fillEvery.Seconds()) * float64(time.Second))
	if len(u.samples) < trainSamples || 2*u.samples[trainSamples-1] < u.capacity { // it is new, or may have shrunk
		every = 0
	}
	inDoubt := float64(v.Load+100)*v.StreamRate > 100*gossip.Lanes*u.capacity && v.Backlog == 0 && v.Now-u.filledAt > doubtEvery
	if inDoubt || v.Now-u.filledAt >= every && v.Backlog == 0 {
		t.FillerBytes, u.filledAt = int(bytes), v.Now
	}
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

// noiseOf goes by idle links while there are any. On the others, answers wait behind pieces. If that
// passed for noise, a full uplink would get larger windows and the benefit of the doubt, and so grow fuller.
func noiseOf(v *gossip.View) time.Duration {
	all, idle := make([]time.Duration, 0, 64), make([]time.Duration, 0, 64)
	for _, p := range v.Peers {
		if !p.Far || !slices.ContainsFunc(v.Peers, func(p *gossip.Peer) bool { return !p.Far }) {
			if all = append(all, p.RoundTrips.Mean()-p.Distance); p.IdleAt > 0 && v.Now-p.IdleAt < idleMemory {
				idle = append(idle, p.IdleTrips.Mean()-p.Distance)
			}
		}
	}
	spreads := idle
	if len(idle) == 0 {
		spreads = all
	}
	if slices.Sort(spreads); len(spreads) == 0 {
		return leastNoise
	}
	return max(spreads[len(spreads)/2], 0) + leastNoise
}
