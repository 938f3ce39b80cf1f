package spread

// A hub is a receiver that feeds many, because they cannot be dialed. Nobody tells it so.
//
// Signal: the uplinks and loads of the neighbors in the zone that can be dialed, and the node's processors.
// Action: a node with guests, which are neighbors that cannot be dialed, takes its part of what all around it feed,
// and less if its host stalls more than theirs.
// Sources feed few while a hub has room, and cut blocks no faster than it can send them on.
// A guest keeps few links, and those whom it dials keep them open.
// Bound: what the node's uplink and processors can carry.
// It settles because a child that moves leaves the sum of the loads as it was.

import (
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
)

const (
	// hubShare is in lanes.
	hubShare = gossip.HubShare / 100
	// shareBesideHubs lets a source feed two hubs.
	shareBesideHubs = 2 * gossip.Lanes
	// A piece takes a processor pieceCost and byteCost for each child, as bench/hub measures it. Pieces can fill processorFill of the time.
	pieceCost, byteCost, processorFill = 30e-6, 0.4e-9, 0.8
	// What pieces cost whatever their size should take no more than smallPiecesFill.
	smallPiecesFill = 1.0 / 3
	// A guest's near links leave two to spare, even if each lane has another parent.
	guestNear, guestRandom = gossip.Lanes + 2, 1
	guestExploreEvery      = time.Minute
)

// processorLanes returns how many lanes of so many bytes a second the node has the time to feed. Without guests it never has many.
func processorLanes(v *gossip.View, laneRate float64) float64 {
	if !v.HasGuests {
		return math.Inf(1)
	}
	return processorFill * float64(max(v.Processors, 1)) / (pieceCost*v.BlockRate/gossip.Lanes + byteCost*laneRate)
}

// spacing returns the time between blocks that the node can afford for its children.
func spacing(v *gossip.View) time.Duration {
	if !v.HasGuests {
		return 0
	}
	copies := float64(v.Load) / (100 * gossip.Lanes)
	return time.Duration(copies * pieceCost / (smallPiecesFill * float64(max(v.Processors, 1))) * float64(time.Second))
}

func isGuest(p *gossip.Peer) bool { return p.Reach == membership.Unreachable }

// mostShare keeps a wide uplink from making a hub of a node whose neighbors can feed each other. Each that cannot may take half of its lanes here.
func mostShare(v *gossip.View) float64 {
	dependents := 0
	for _, p := range v.Peers {
		if v.HasGuests && p.Weak || isGuest(p) {
			dependents++
		}
	}
	return float64(max(hubShare, dependents*gossip.Lanes/2))
}

// shareOfGuests returns the part that an uplink should have of the lanes that are fed around it, or 0 on a node without guests.
// The neighbors' mean uplink says too little there: a guest's is of no use to other guests, and a hub knows few of the others' guests.
func shareOfGuests(v *gossip.View, own float64) float64 {
	if !v.HasGuests {
		return 0
	}
	load, supply := v.Load, own
	for _, p := range v.Peers {
		if p.Far || p.Reach != membership.Reached {
			continue
		}
		load += p.Status.Load
		if !p.Source || v.Source {
			supply += float64(p.Status.Capacity)
		}
	}
	return spareShare * float64(load) / 100 * own / supply
}

// steadinessAmongHubs returns the node's steadiness over the mean of those in its zone that could take its guests, itself among them.
// So the only hub keeps its share, however its host stalls.
func steadinessAmongHubs(v *gossip.View, own float64) float64 {
	ownSteadiness := steadiness(v, v.HostDelay)
	supply, steady := own, own*ownSteadiness
	for _, p := range v.Peers {
		if !p.Far && !p.Source && p.Reach == membership.Reached {
			capacity := float64(p.Status.Capacity)
			supply, steady = supply+capacity, steady+capacity*steadiness(v, p.Status.HostDelay)
		}
	}
	return ownSteadiness * supply / steady
}

// sourceShare returns that of a source, given what a relay's would be.
func sourceShare(v *gossip.View, relayShare, own float64) float64 {
	share := min(relayShare, hubShare) * sourceWeight
	if slices.ContainsFunc(v.Peers, isHubWithRoom) {
		return min(share, shareBesideHubs)
	}
	return max(share, shareOfGuests(v, own))
}

func isHubWithRoom(p *gossip.Peer) bool {
	s := &p.Status
	return !p.Source && !p.Far && s.IsHub() && s.Load < s.Most*3/4
}

// trainLength returns how many neighbors the node may have to feed at once. Against fewer, it would time their downlinks.
func (p *Policy) trainLength(v *gossip.View) (length int) {
	for _, peer := range v.Peers {
		if !peer.Far && (isGuest(peer) || p.share > hubShare) {
			length++
		}
	}
	return length
}

// tuneLinks sizes the view of a guest, and of those whom guests dial.
func (p *Policy) tuneLinks(v *gossip.View, o *membership.Goal) {
	o.MostGuests = max(int(p.talkBudget()/linkRate), o.Most)
	if p.share > hubShare {
		o.Most = o.MostGuests
	}
	o.Content = o.Content || v.Reach == membership.Untried // what it has heard of may all be private
	if v.Reach == membership.Unreachable {
		o.Guest, o.ExploreEvery = true, guestExploreEvery
		o.Near, o.Random = min(o.Near, guestNear), guestRandom
		o.Standby = 0 // it is not the one to mend its zone's import
	}
}
