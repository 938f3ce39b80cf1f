// Package spread is the self-tuning policy of dissemination. Each of its
// controllers has a file, which opens with its signal, action and bound:
//
//	window.go    whether to push a piece now
//	strands.go   how many connections a link has
//	pull.go      how long a piece may be overdue
//	zone.go      which neighbors are far
//	uplink.go    how fast the node can send
//	trains.go    when to time that
//	gauge.go     the same, read off a line that is full
//	host.go      what a wait for a processor changes in all that
//	talk.go      how much it says besides the stream
//	share.go     how many children the node ought to have
//	hub.go       the same where few can be dialed
//	price.go     what a parent costs
//	timeout.go   how long a neighbor may be silent
//
// The reasons are in journal/decisions: 0101, 0102, 0143 and 0144.
package spread

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
)

// Policy is the gossip.Policy of one node.
type Policy struct {
	uplink uplink
	talk   talk
	share  float64
	// lately is the uplink's capacity, which it follows down over shareMemory, as of latelyAt.
	lately   float64
	latelyAt time.Duration
	// unsteady is the part of its share that it gives up, since its host stalls more than others. It is negative if less.
	unsteady float64
	// shortfall is the part of its spare uplink that a source has lately failed to give its laggards.
	shortfall float64
	// overload is the part of the rest that it has failed to give the live stream.
	overload float64
	patience patience
	pull     pullWait
	height   time.Duration
	hidden   hiddenLink
}

// New returns a Policy that has measured nothing yet.
func New() *Policy {
	return &Policy{pull: pullWait{wait: firstPullWait}, uplink: newUplink()}
}

// slack is a delay that is no sign of trouble.
const slack = 150 * time.Millisecond

// pathWaits is about how often a piece waits for a processor on its way from a source.
const pathWaits = 10

// Statuses that can wait, of about statusBytes, take statusShare of the uplink, within these bounds.
const (
	statusBytes, statusShare          = 300, 0.1
	leastStatusEvery, mostStatusEvery = 25 * time.Millisecond, 100 * time.Millisecond
)

// Counts of links. They size the view, and say nothing of who pushes to whom.
const (
	// nearNeighbors gives each lane a few parents to choose from.
	nearNeighbors   = 3 * gossip.Lanes
	randomNeighbors = 2
	usualLinks      = 3 * nearNeighbors
)

const idleExploreEvery = 15 * time.Minute

// Tune implements gossip.Policy.
func (p *Policy) Tune(v *gossip.View) gossip.Tuning {
	p.height = heightOf(v)
	p.hidden.watch(v)
	t := gossip.Tuning{
		Slack: slack, Patience: 400 * time.Millisecond, PullWait: p.pull.tune(v), Height: p.height,
		Turn: turn, HistoryTurn: historyTurn, GainingPace: 120, LosingPace: 80, RacingPace: 200,
		RelayShare: weakShare, LeafShare: 20, Doubt: 30 * time.Second, ChokeMemory: 2 * time.Second,
		Margin: margin, Review: 400 * time.Millisecond, Beat: 2 * time.Second, Retain: 2 * time.Second,
		Overlay: membership.Goal{
			Near: nearNeighbors, Random: randomNeighbors, Most: usualLinks,
			ExploreEvery: 16 * time.Second, SeedEvery: 100 * time.Millisecond, AllSeeds: v.Source,
		},
	}
	// What every host waits is no parent's fault, and a move would only add to it.
	noise := p.hostNoise()
	t.Margin, t.Slack, t.Patience = t.Margin+2*noise, t.Slack+min(pathWaits*noise, slack), t.Patience+min(pathWaits*noise, slack)
	t.Trouble = 2 * t.Slack
	if v.Source {
		t.Overlay.Near *= 2
	}
	if v.Imports { // dialing across a long link would take three round trips more
		t.Overlay.Standby = gossip.Lanes
	}
	p.uplink.tune(v)
	p.tuneShare(v, &t)
	p.tuneTalk(v, &t)
	p.tuneLinks(v, &t.Overlay)
	if o := &t.Overlay; v.Idle { // a handshake takes as many bytes as half a minute of ticks
		o.ExploreEvery, o.Content = idleExploreEvery, o.Content || len(v.Peers) >= o.Near
	}
	t.MostBacklog, t.Spacing = p.mostBacklog(v), spacing(v)
	t.FillerBytes, t.TrainLength = p.trainBytes(v), p.trainLength(v)
	t.StatusEvery = p.statusEvery(v)
	return t
}

// Acked implements gossip.Policy.
func (p *Policy) Acked(v *gossip.View, peer *gossip.Peer, d gossip.Delivery) {
	if d.Yields {
		p.adjustBulkWindow(v, peer, d)
	} else {
		p.adjustWindow(v, peer, d)
	}
	if !v.Idle { // an empty block that is held up would cut the capacity, and no train would mend that
		p.uplink.add(v, peer, d)
	}
}

// Readings implements gossip.Policy.
func (p *Policy) Readings(v *gossip.View) []estimate.Reading {
	return []estimate.Reading{
		{Name: "gossip_share_lanes", Value: p.share, Basis: "uplink_bytes_per_second", BasisValue: p.uplink.capacity},
		{Name: "gossip_pull_wait_seconds", Value: p.pull.wait.Seconds(), Basis: "needless_pulls", BasisValue: float64(p.pull.wasted)},
		{Name: "gossip_stall_seconds", Value: gossip.Stall(v.HostDelay).Seconds(), Basis: "processor_wait_seconds", BasisValue: v.HostDelay.Seconds()},
		{Name: "gossip_patience_seconds", Value: p.patience.at(v.Now).Seconds(), Basis: "false_alarms", BasisValue: float64(p.patience.misjudged)},
	}
}
