package spread

// The share spreads the work of relaying in proportion to the uplinks.
//
// Signal: how fast the uplink empties, from the time that acknowledgments take.
// Action: the node says how many lanes it ought to feed. Each node takes in
// gossip.Lanes, so that is the share of one with a typical uplink. The stream's
// rate plays no part while there is room, so trees that form at night hold at peak.
// Bound: what the uplink can carry at the rate of the node's intake, and maxShare.
// It settles because the estimate moves only when it is clearly wrong.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/estimate"
	"tidewater.example/tidewater/internal/gossip"
)

const (
	maxShare = 32
	// busyLoad is the most that the median child's parent is over its share.
	busyLoad = 1.1
	// A relay fills at most relayFill of its uplink, and a source, which also
	// serves agreement and history, sourceFill.
	relayFill, sourceFill = 0.95, 0.4
	// sourceWeight is a source's share against that of a relay with the same uplink.
	sourceWeight = 0.75
	// Samples count for sampleMemory, and the latest leastSamples for ever.
	sampleMemory             = 2 * time.Second
	leastSamples, maxSamples = 4, 16
	// No shorter time than leastNoise can be measured.
	leastNoise = 200 * time.Microsecond
	// tolerance is the factor by which an estimate must be off to be replaced.
	tolerance = 1.3
	// Uplinks within a factor of alike of the typical one cannot be told from it.
	alike = 2.5
	// firstGuess is the capacity of an uplink that is not measured yet, in bytes a second.
	firstGuess = 8 << 10
	// Fillers take a hundredth of the node's intake, and one is sent at least each fillEvery.
	fillerShare = 0.01
	fillEvery   = time.Minute
	// A filler occupies the uplink for about fillFor.
	fillFor          = 20 * time.Millisecond
	leastFillerBytes = 1 << 10
)

type sample struct {
	at   time.Duration
	rate float64
}

type uplink struct {
	samples         []sample
	capacity, share float64
	// carried is the rate at which acknowledgments come.
	carried estimate.Rate
	// noise is how much round trips vary. No shorter time can be measured.
	noise time.Duration
	// fillers counts those that have come back since the estimate last leapt.
	fillers int
	// sampledAt is when it last got a sample, or asked for a filler to get one.
	sampledAt, filledAt time.Duration
}

func (u *uplink) add(now time.Duration, d gossip.Delivery) {
	u.carried.Add(now, float64(d.Bytes))
	if !d.Subscribed {
		u.fillers++
	}
	// A delivery only shows that the uplink lies between two rates. The sample is the
	// one nearest to the estimate, or noise would pass for a slow line.
	bytes := float64(d.AheadBytes)
	least, most := bytes/(max(d.Took, 0)+u.noise/2+d.Longer/2).Seconds(), math.Inf(1)
	if own := d.Took - 2*u.noise - d.Shared/2; own > 0 {
		most = bytes / own.Seconds()
	}
	rate := min(max(u.capacity, least), most)
	if !d.Subscribed && rate > 2*u.capacity { // a larger filler will tell more
		u.samples, u.fillers, rate = nil, 0, min(rate, 8*u.capacity)
	} else {
		rate = min(rate, 2*u.capacity) // the bytes ahead are themselves an estimate
	}
	if d.AheadBytes >= gossip.MaxFillerBytes/2 {
		u.sampledAt = now
	}
	u.samples = append(u.samples[max(len(u.samples)+1-maxSamples, 0):], sample{now, rate})
}

func (u *uplink) tune(v *gossip.View, t *gossip.Tuning) {
	for len(u.samples) > leastSamples && v.Now-u.samples[0].at > sampleMemory {
		u.samples = u.samples[1:]
	}
	carried := u.carried.PerSecond(v.Now)
	usual, best := u.measured()
	u.noise, u.capacity = noiseOf(v), sticky(u.capacity, max(usual, carried))

	// The children of a node that catches up want more than the stream.
	rate := max(v.StreamRate, min(v.IntakeRate, 2*v.StreamRate), v.IntakeRate/4)
	most := max(best, u.capacity) / max(rate/gossip.Lanes, 1)
	perLane, typical := u.around(v)
	capacity := u.capacity
	if max(capacity, typical) < alike*min(capacity, typical) {
		capacity = typical
	}
	share := min(capacity/perLane, maxShare)
	if v.Source {
		share = min(share*sourceWeight, sourceFill*most)
	}
	u.share = sticky(u.share, share)
	t.Capacity, t.Share, t.Most = int(min(u.capacity, math.MaxInt32)), int(100*u.share), int(100*min(most*relayFill, 1e6))

	bytes := min(max(u.capacity*max(fillFor, 4*u.noise).Seconds(), leastFillerBytes), gossip.MaxFillerBytes)
	every := time.Duration(min(bytes/max(fillerShare*v.IntakeRate, 1), fillEvery.Seconds()) * float64(time.Second))
	if u.fillers < leastSamples {
		every = 0
	}
	// Slow children look like a slow uplink, until a filler has gone to somebody else.
	inDoubt := v.Load > t.Most && v.Now-u.filledAt > sampleMemory/4
	if inDoubt || v.Now-u.sampledAt >= max(every, 4*fillFor) && v.Backlog == 0 {
		t.FillerBytes, u.sampledAt, u.filledAt = int(bytes), v.Now, v.Now
	}
}

// measured returns the upper quartile of the samples. A slow child or a busy
// processor makes a sample too low, and little makes one too high.
func (u *uplink) measured() (usual, best float64) {
	if len(u.samples) == 0 {
		return firstGuess, firstGuess
	}
	rates := make([]float64, 0, maxSamples)
	for _, s := range u.samples {
		rates = append(rates, s.rate)
	}
	slices.Sort(rates)
	return rates[(3*len(rates)-1)/4], rates[len(rates)-1]
}

func noiseOf(v *gossip.View) time.Duration {
	spreads := make([]time.Duration, 0, 64)
	for _, p := range v.Peers {
		spreads = append(spreads, p.RoundTrips.Mean()-p.Distance)
	}
	if slices.Sort(spreads); len(spreads) == 0 {
		return leastNoise
	}
	return max(spreads[len(spreads)/2], 0) + leastNoise
}

// around returns how much uplink the receivers around a node have for each lane
// that is to be fed, and the uplink of a typical parent. Neighbors are a biased sample, and some of their estimates are
// old, so the first is never much more than the busy ones have in fact.
func (u *uplink) around(v *gossip.View) (perLane, typical float64) {
	var sum, count float64
	if !v.Source {
		sum, count = u.capacity, 1
	}
	perChild, uplinks := make([]float64, 0, 256), make([]float64, 0, 256)
	for _, p := range v.Peers {
		if s := &p.Status; !p.Source && s.Capacity > firstGuess && excess(v, p) < 2*tollScale {
			sum, count = sum+float64(s.Capacity), count+1
			for range min(s.Load/100, maxShare) {
				perChild, uplinks = append(perChild, float64(s.Capacity)*100/float64(s.Load)), append(uplinks, float64(s.Capacity))
			}
		}
	}
	perLane, typical = u.capacity/gossip.Lanes, u.capacity
	if count > 0 {
		perLane = sum / count / gossip.Lanes
	}
	if len(perChild) > 0 {
		perLane, typical = min(perLane, busyLoad*median(perChild)), median(uplinks)
	}
	return perLane, typical
}

func median[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}

func sticky(old, latest float64) float64 {
	if math.Max(old, latest) > tolerance*math.Min(old, latest) {
		return latest
	}
	return old
}
