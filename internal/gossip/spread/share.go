package spread

// The share spreads the work of relaying in proportion to the uplinks.
//
// Signal: the node's own uplink, and those that its neighbors in the zone tell of.
// Action: the node says how many lanes it ought to feed, which is a preference, and how
// many it can, which is a limit. Each node takes in gossip.Lanes, so that is about the share
// of one with a mean uplink. The stream's rate plays no part in it, so trees that form at
// night hold at peak.
// Bound: a source leaves most of its uplink to agreement. For more than hubShare, see hub.go.
// It settles because it moves only when it is clearly wrong.

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

const (
	// The shares add up to spareShare times what the receivers take.
	spareShare = 1.15
	// A source leaves agreementCopies of the stream to the other cores, and never counts on
	// more than sourceFill of its uplink, or of what a relay with that uplink would feed.
	agreementCopies          = 1.5
	sourceFill, sourceWeight = 0.4, 0.75
	// relayFill is the part of an uplink that pieces can fill.
	relayFill = 0.95
	// Up to fewLanes may be slow by themselves. An overload is found overloadHaste times as fast as it is forgotten.
	fewLanes, overloadHaste = 2, 4
	// tolerance is the factor by which an estimate must be off to be replaced.
	tolerance = 1.3
)

func (p *Policy) tuneShare(v *gossip.View, t *gossip.Tuning) {
	capacity := p.uplink.capacity
	laneRate := max(v.StreamRate, v.IntakeRate/4, gossip.Lanes) / gossip.Lanes
	// What neighbors say of theirs is up to a beat old, and they may all have shrunk together.
	fade := math.Exp(-(v.Now - p.latelyAt).Seconds())
	p.lately, p.latelyAt = max(capacity, p.lately*fade), v.Now
	if v.Load == 0 { // there is no child to keep meanwhile
		p.lately = capacity
	}
	// Steadiness counts slowly: when all hosts run short, a node knows it of its own first.
	relative := relativeUplink(v, p.lately, whole)
	unsteady := 1 - relativeUplink(v, p.lately, steadiness)/relative
	if v.HasGuests {
		unsteady = 1 - steadinessAmongHubs(v, p.lately)
	}
	p.unsteady = unsteady + (p.unsteady-unsteady)*fade
	relative *= 1 - p.unsteady
	share, most := spareShare*gossip.Lanes*relative, min(relayFill*capacity/laneRate, processorLanes(v, laneRate))
	if !v.Source {
		share = max(min(share, mostShare(v)), shareOfGuests(v, p.lately)*(1-p.unsteady))
	} else {
		share, most = min(sourceShare(v, share, p.lately), sourceFill*most), max(most-agreementCopies*gossip.Lanes, most/4)
		// History gives way to agreement, so laggards may get far less than the line has to spare.
		goal := 1.0
		carried := p.uplink.carried.PerSecond(v.Now) / laneRate
		if !v.ShortOfTime && v.HeldBack >= gossip.Lanes && carried < float64(v.Load)/100+float64(v.HeldBack)/5 {
			goal = min(max(carried, gossip.Lanes)/most, 1)
		}
		p.shortfall = 1 - goal + (p.shortfall-1+goal)*fade
		most *= 1 - p.shortfall
		most *= 1 - p.tuneOverload(v, most, carried, fade)
	}
	p.share = sticky(p.share, share)
	t.Capacity, t.Share, t.Most = int(min(capacity, math.MaxInt32)), int(100*p.share), int(100*min(most, 1e6))
}

// tuneOverload returns by what part a source overrates the lanes that it can feed. Its timings and agreement's
// share are both guesses, but while most of its live lanes wait for a queue, it can feed just what it carries.
// That says nothing of its line while it is short of time.
func (p *Policy) tuneOverload(v *gossip.View, most, carried, fade float64) float64 {
	goal := 0.0
	if !v.ShortOfTime && v.Queued > fewLanes && 2*100*v.Queued > v.Load {
		goal = max(1-max(carried*relayFill, fewLanes)/most, 0)
	}
	if goal > p.overload {
		fade = math.Pow(fade, overloadHaste)
	}
	p.overload = goal + (p.overload-goal)*fade
	return p.overload
}

// relativeUplink returns a node's own over the mean of the receivers around it. Of each, the part counts
// that goes with its host delay. In a small zone, some of the others count too.
func relativeUplink(v *gossip.View, own float64, part func(*gossip.View, time.Duration) float64) float64 {
	own *= part(v, v.HostDelay)
	sum, count := own, 1.0
	for _, far := range [...]bool{false, true} {
		for _, p := range v.Peers {
			if !p.Source && p.Far == far && p.Status.Capacity > firstGuess && (!far || count < gossip.Lanes) {
				sum, count = sum+float64(p.Status.Capacity)*part(v, p.Status.HostDelay), count+1
			}
		}
	}
	if v.Source && count > 1 {
		sum, count = sum-own, count-1
	}
	return own * count / sum
}

func whole(*gossip.View, time.Duration) float64 { return 1 }

func sticky(old, latest float64) float64 {
	if math.Max(old, latest) > tolerance*math.Min(old, latest) {
		return latest
	}
	return old
}
