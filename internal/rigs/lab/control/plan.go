// Package control is what the lab runs in place of the product, to measure what the
// machines and the links allow: fixed trees with no protocol.
//
// One core gives the commands their order, alone and without a disk, and compresses
// and signs blocks. Each node hashes a block, checks its signature, writes it to its
// children over TLS, and decompresses it. A parent waits for no child. But nothing
// is measured, repaired or moved, so a slow relay delays those below it, and no node may fail.
package control

import (
	"cmp"
	"math"
	"slices"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// Lanes is the number of trees. Block n goes down tree n modulo Lanes, and a
// receiver relays in one tree only, so that all uplinks are used.
const Lanes = 4

// uplinkShare is how much of an uplink a plan uses.
const uplinkShare = 0.8

// Plan gives the children of each node, by ID and lane.
type Plan [][Lanes][]scenario.ID

// Sequencer returns the core that orders the commands.
func Sequencer(s *scenario.Scenario) scenario.ID { return scenario.ID(s.Regions.Cores() / 2) }

// Applies reports whether an event takes place in a control run. Those that only
// change capacities and delays do.
func Applies(action scenario.Action) bool {
	return action == scenario.SetLink || action == scenario.SetLine || action == scenario.Throttle || action == scenario.SlowHost
}

// NewPlan lays the trees for the lines that a scenario starts with. One copy enters
// each region. Inside it the strongest relays are on top, and each has the fewest
// children with which everybody is reached, which loads the machines evenly.
func NewPlan(s *scenario.Scenario) Plan {
	world := scenario.NewWorld(s)
	for _, change := range world.Lines(scenario.View{Leader: Sequencer(s)}) {
		world.Apply(change)
	}
	plan := make(Plan, len(world.Members())-s.Load.Clients)
	cores, receivers := make([][]scenario.ID, len(s.Regions)), make([][]scenario.ID, len(s.Regions))
	for _, m := range world.Members()[:len(plan)] {
		if m.Kind == scenario.Core {
			cores[m.Region] = append(cores[m.Region], m.ID)
		} else if !m.Joins {
			receivers[m.Region] = append(receivers[m.Region], m.ID)
		}
	}
	laneMbit := max(peakStreamRate(s.Load)*8/1e6, 1e-3) / Lanes
	room := func(id scenario.ID) int { return int(uplinkShare * upMbit(world, id) / laneMbit) }
	for region := range s.Regions {
		slices.SortStableFunc(receivers[region], func(a, b scenario.ID) int { return cmp.Compare(room(b), room(a)) })
	}
	for lane := range Lanes {
		heads := plan.feedCores(Sequencer(s), cores, lane)
		for region := range s.Regions {
			plan.feedReceivers(heads[nearestCores(world, cores, region)], receivers[region], lane, room)
		}
	}
	return plan
}

// peakStreamRate returns the most bytes a second that the load leaves after compression, or a little more.
func peakStreamRate(l scenario.Load) float64 {
	share := 0.0
	for _, step := range l.Rate {
		share = max(share, l.CompressedShareAt(step.At))
	}
	return l.PeakRate() * l.MeanBytes() * share
}

// upMbit returns a node's uplink, with an even part of one that it shares.
func upMbit(world *scenario.World, id scenario.ID) float64 {
	const uncapped = 1e6
	up := cmp.Or(world.Line(id).UpMbit, uncapped)
	if i := world.GroupOf(id); i != scenario.NoGroup {
		group := world.Groups()[i]
		up = min(up, cmp.Or(group.UpMbit, uncapped)/float64(len(group.Members)))
	}
	return up
}

func nearestCores(world *scenario.World, cores [][]scenario.ID, region int) int {
	nearest := region
	for other := range cores {
		if len(cores[region]) == 0 && len(cores[other]) > 0 &&
			(nearest == region || world.Link(other, region).RTT < world.Link(nearest, region).RTT) {
			nearest = other
		}
	}
	return nearest
}

// feedCores brings a lane to every core, through one head in each region, and
// returns the heads. The sequencer has enough to send, and is one only if alone.
func (p Plan) feedCores(sequencer scenario.ID, cores [][]scenario.ID, lane int) []scenario.ID {
	heads := make([]scenario.ID, len(cores))
	for region, all := range cores {
		others := slices.DeleteFunc(slices.Clone(all), func(id scenario.ID) bool { return id == sequencer })
		if heads[region] = sequencer; len(others) > 0 {
			head := others[lane%len(others)]
			heads[region], p[sequencer][lane] = head, append(p[sequencer][lane], head)
			p[head][lane] = slices.DeleteFunc(others, func(id scenario.ID) bool { return id == head })
		}
	}
	return heads
}

// feedReceivers hangs a region's receivers, given the strongest first, below a
// core. The core also feeds those for whom the relays have no room.
func (p Plan) feedReceivers(core scenario.ID, receivers []scenario.ID, lane int, room func(scenario.ID) int) {
	var relays, leaves []scenario.ID
	for i, id := range receivers {
		if i%Lanes == lane && room(id) > 0 {
			relays = append(relays, id)
		} else {
			leaves = append(leaves, id)
		}
	}
	places := func(fanout int) (sum int) {
		for _, id := range relays {
			sum += min(room(id), fanout)
		}
		return sum
	}
	fanout := Lanes
	for places(fanout) < min(len(receivers)-1, places(math.MaxInt)) {
		fanout++
	}
	waiting := slices.Concat(relays, leaves)
	adopt := func(parent scenario.ID, most int) {
		most = min(most, len(waiting))
		p[parent][lane], waiting = append(p[parent][lane], waiting[:most]...), waiting[most:]
	}
	adopt(core, 1)
	for _, id := range relays {
		adopt(id, min(room(id), fanout))
	}
	adopt(core, len(waiting))
}

// Parent returns who sends a lane to a node, or scenario.Nobody.
func (p Plan) Parent(id scenario.ID, lane int) scenario.ID {
	return scenario.ID(slices.IndexFunc(p, func(children [Lanes][]scenario.ID) bool { return slices.Contains(children[lane], id) }))
}
