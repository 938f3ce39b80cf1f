// Package spread is the self-tuning policy of dissemination. It is four
// controllers, each in its own file with its signal, action and bound:
//
//	window.go    whether to push a piece now
//	share.go     how many children the node ought to have
//	price.go     what a parent costs
//	timeout.go   how long a neighbor may be silent
package spread

import (
	"time"

	"tidewater.example/tidewater/internal/estimate"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/membership"
)

// Policy is the gossip.Policy of one node.
type Policy struct {
	uplink   uplink
	patience patience
}

// New returns a Policy that has measured nothing yet.
func New() *Policy {
	return &Policy{uplink: uplink{noise: leastNoise, carried: estimate.Rate{Memory: 300 * time.Millisecond}}}
}

// Counts of links. They size the view, and say nothing of who pushes to whom.
const (
	// nearNeighbors gives each lane a few parents to choose from.
	nearNeighbors   = 3 * gossip.Lanes
	randomNeighbors = 2
)

// Tune implements gossip.Policy.
func (p *Policy) Tune(v *gossip.View) gossip.Tuning {
	t := gossip.Tuning{
		Margin: margin, Review: 400 * time.Millisecond, Beat: 2 * time.Second, Retain: 3 * time.Second,
		Overlay: membership.Goal{
			Near: nearNeighbors, Random: randomNeighbors, Most: 3 * nearNeighbors,
			ExploreEvery: 16 * time.Second, SeedEvery: 100 * time.Millisecond, AllSeeds: v.Source,
		},
	}
	if v.Source {
		t.Overlay.Near *= 2
	}
	if v.Gateway { // dialing across a long link would take three round trips more
		t.Overlay.Standby = 2
	}
	p.uplink.tune(v, &t)
	return t
}

// Acked implements gossip.Policy.
func (p *Policy) Acked(v *gossip.View, peer *gossip.Peer, d gossip.Delivery) {
	adjustWindow(v, peer, d)
	p.uplink.add(v.Now, d)
}

// Readings implements gossip.Policy.
func (p *Policy) Readings(v *gossip.View) []estimate.Reading {
	return []estimate.Reading{
		{Name: "gossip_share_lanes", Value: p.uplink.share, Basis: "uplink_bytes_per_second", BasisValue: p.uplink.capacity},
		{Name: "gossip_patience_seconds", Value: p.patience.at(v.Now).Seconds(), Basis: "false_alarms", BasisValue: float64(p.patience.misjudged)},
	}
}
