package fleet

import (
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// capacities is what a fleet can carry at one moment, in copies of the stream at
// its peak.
type capacities struct {
	scenario *scenario.Scenario
	options  Options
	world    *scenario.World
	// stream is in bytes a second. The costs are processors for one copy of it.
	stream, takeCost, sendCost, coreCost float64

	leader scenario.ID
	// active marks the nodes that run and are in touch with a majority.
	active    []bool
	awaySince map[scenario.ID]time.Duration
	flows     [][]float64
	regions   []regionCapacity
}

type regionCapacity struct {
	receivers float64
	// inflow is what its own cores and the links to it can bring in, and supply
	// that and its receivers' uplinks together.
	inflow, supply float64
	// uplinks are its receivers', the strongest first.
	uplinks []float64
	// source is the round trip to the farthest region that it may have to ask.
	source time.Duration
}

func newCapacities(s *scenario.Scenario, options Options) *capacities {
	offers, peak := newArrivals(s, options), s.Load.PeakRate()
	bytes, blocks := max(offers.streamRate(peak)*peakShare(&s.Load), 1), min(peak, 1/offers.meanInterval(peak).Seconds())
	cost := func(perKiB time.Duration) float64 {
		return blocks*(blockCost+messageCost).Seconds() + bytes/1024*perKiB.Seconds()
	}
	return &capacities{
		scenario: s, options: options, world: scenario.NewWorld(s), awaySince: map[scenario.ID]time.Duration{},
		stream: bytes*(1+recordShare) + blocks*frameBytes, takeCost: cost(takeCostPerKiB), sendCost: cost(sendCostPerKiB),
		coreCost: peak*agreementCost.Seconds() + bytes/1024*agreementCostPerKiB.Seconds(), leader: scenario.ID(s.Regions.Cores() / 2),
	}
}

// streams converts a cap. No cap counts as 100 Gbit/s.
func (c *capacities) streams(mbit float64) float64 {
	if mbit == 0 {
		mbit = 1e5
	}
	return mbit * 1e6 / 8 / c.stream
}

func (c *capacities) view() scenario.View {
	return scenario.View{Leader: c.leader, Sent: func(id scenario.ID) uint64 { return uint64(1000 * c.up(id)) }}
}

// mates returns how many nodes share id's line, itself included, and that line.
func (c *capacities) mates(id scenario.ID) (float64, scenario.Group) {
	if group := c.world.GroupOf(id); group != scenario.NoGroup {
		return float64(len(c.world.Groups()[group].Members)), c.world.Groups()[group]
	}
	return 1, scenario.Group{}
}

// processors returns id's even part of its host.
func (c *capacities) processors(id scenario.ID) float64 {
	mates, _ := c.mates(id)
	part := c.options.hostProcessors(c.world.Members()[id].Kind) / mates
	if cores := c.scenario.Regions.Cores(); c.options.Processors > 0 && int(id) >= cores {
		part = c.options.Processors / float64(len(c.world.Members())-cores-c.scenario.Load.Clients)
	}
	if confinedTo := c.world.Processors(id); confinedTo > 0 {
		fellows := 0
		for _, m := range c.world.Members() {
			if c.world.Processors(m.ID) == confinedTo {
				fellows++
			}
		}
		part = float64(confinedTo) / float64(fellows)
	}
	return part * c.world.Throttle(id).RunningShare()
}

// busyShare returns the part of the time for which a node can keep its line busy. While it is stopped, the
// line goes on with what the sockets have taken: a window's worth for each of as few children as there are lanes.
func (c *capacities) busyShare(id scenario.ID, line float64) float64 {
	cycle := c.world.Throttle(id)
	if cycle.Stopped == 0 {
		return 1
	}
	coasts := min(gossip.Lanes*windowBytes/2/(line*c.stream), cycle.Stopped.Seconds())
	return cycle.RunningShare() + coasts/cycle.Of.Seconds()
}

// down returns what id can take in, with an even part of what it shares.
func (c *capacities) down(id scenario.ID) float64 {
	mates, shared := c.mates(id)
	return min(c.streams(c.world.Line(id).DownMbit), c.streams(shared.DownMbit)/mates, c.processors(id)/c.takeCost)
}

// up returns what id can send to receivers, besides all else that it must do.
// One that cannot be dialed could feed only those who can, and counts for nothing.
func (c *capacities) up(id scenario.ID) float64 {
	if !c.world.Dialable(id) {
		return 0
	}
	mates, shared := c.mates(id)
	line := min(c.streams(c.world.Line(id).UpMbit), c.streams(shared.UpMbit)/mates)
	line *= c.busyShare(id, line)
	busy := c.takeCost
	if c.world.Members()[id].Kind == scenario.Core {
		line, busy = line-agreementCopies, c.coreCost
	}
	return max(math.Floor(min(line, (c.processors(id)-busy)/c.sendCost)/leastShare)*leastShare, 0)
}

// survey works out who takes part, and what each region has.
func (c *capacities) survey() {
	members, cores := c.world.Members(), c.scenario.Regions.Cores()
	c.active = make([]bool, len(members))
	for _, m := range members {
		reached := 0
		for core := range scenario.ID(cores) {
			if c.world.Running(core) && !c.world.Cut(m.ID, core) && !c.world.Cut(core, m.ID) {
				reached++
			}
		}
		c.active[m.ID] = m.Kind != scenario.Client && c.world.Running(m.ID) && 2*reached > cores
	}
	if first := slices.Index(c.active[:cores], true); first >= 0 && !c.active[c.leader] {
		c.leader = scenario.ID(first)
	}
	c.flows = agreementFlows(members, len(c.scenario.Regions), c.leader, func(id scenario.ID) bool { return c.active[id] })
	c.regions = make([]regionCapacity, len(c.scenario.Regions))
	ownCores := make([]float64, len(c.regions))
	for _, m := range members {
		r := &c.regions[m.Region]
		switch {
		case !c.active[m.ID]:
		case m.Kind == scenario.Core:
			ownCores[m.Region] += c.up(m.ID)
		default:
			r.receivers, r.supply, r.uplinks = r.receivers+1, r.supply+c.up(m.ID), append(r.uplinks, c.up(m.ID))
		}
	}
	for to := range c.regions {
		c.surveyInflow(to, ownCores)
	}
}

// surveyInflow adds what reaches a region straight from cores. The regions with
// receivers share the cores of each region evenly, if they need them.
func (c *capacities) surveyInflow(to int, ownCores []float64) {
	r, askers := &c.regions[to], 1.0
	for region, other := range c.regions {
		if other.receivers > 0 && ownCores[region] < 2*spare && region != to {
			askers++
		}
	}
	r.inflow = ownCores[to] / askers
	for from := range c.regions {
		link := c.world.Link(from, to)
		if from == to || ownCores[from] == 0 || ownCores[to] >= 2*spare {
			continue
		}
		windows := r.receivers * windowBytes / max(link.RTT.Seconds(), 1e-6) / c.stream
		r.inflow += max(min(c.streams(link.Mbit)-c.flows[from][to], windows, ownCores[from]/(askers+1)), 0)
		r.source = max(r.source, link.RTT+link.Jitter)
	}
	r.supply += r.inflow
	slices.Sort(r.uplinks)
	slices.Reverse(r.uplinks)
}

// leastRoom returns the least ratio of a capacity to what it must carry, and which
// capacity that is.
func (c *capacities) leastRoom() (least float64, what string) {
	least = math.Inf(1)
	note := func(room float64, name, part string) {
		if room < least {
			least, what = room, name+part
		}
	}
	for _, m := range c.world.Members() {
		if !c.active[m.ID] {
			continue
		}
		note(c.down(m.ID), m.Name, "'s downlink or host")
		if m.Kind == scenario.Core && !c.world.Dialable(m.ID) {
			note(0, m.Name, ", which cannot be dialed,")
		}
		if m.Kind == scenario.Core {
			note(min(c.streams(c.world.Line(m.ID).UpMbit)/agreementCopies, c.processors(m.ID)/c.coreCost), m.Name, "'s uplink or host")
		}
	}
	for from, r := range c.regions {
		name := c.scenario.Regions[from].Name
		if r.receivers > 0 {
			note(r.inflow, name, "'s way from the cores")
			note(r.supply/r.receivers, name, "'s uplinks")
		}
		for to, copies := range c.flows[from] {
			if copies > 0 {
				note(c.streams(c.world.Link(from, to).Mbit)/copies, name, "'s link for agreement")
			}
		}
	}
	return least, what
}

// levels returns the depth of a region's trees if the strongest relays are on top.
// A relay that serves a single share of the stream has the most children.
func (r regionCapacity) levels() (levels int) {
	places, rest := r.inflow/leastShare/spare, r.uplinks
	for reached := 0.0; reached < r.receivers/leastShare && places >= 1; levels++ {
		reached += places
		top := min(int(math.Ceil(places)), len(rest))
		places = 0
		for _, up := range rest[:top] {
			places += up / leastShare / spare
		}
		rest = rest[top:]
	}
	return levels
}

// longestWay returns the time that a block needs to the farthest receiver, without
// the time on its narrowest line. After a fault it includes finding a new parent.
func (c *capacities) longestWay(afterFault bool) (longest time.Duration) {
	delays, stops := make([]time.Duration, len(c.regions)), make([]time.Duration, len(c.regions))
	for _, m := range c.world.Members() {
		delays[m.Region] = max(delays[m.Region], c.world.Line(m.ID).Delay)
		stops[m.Region] = max(stops[m.Region], c.world.Throttle(m.ID).Stopped)
	}
	for i, r := range c.regions {
		if r.receivers == 0 {
			continue
		}
		inside, lossy := c.world.Link(i, i), false
		for from := range c.regions {
			lossy = lossy || c.world.Link(from, i).LossPercent > 0
		}
		near := inside.RTT + inside.Jitter + 4*delays[i]
		far := max(near, r.source+2*delays[i])
		way := c.world.Link(c.world.Members()[c.leader].Region, i).RTT/4 + far/2 + time.Duration(r.levels())*(near/2+stops[i])
		if lossy {
			way += far
		}
		if afterFault {
			way += detection + near + far + stops[i]
		}
		longest = max(longest, way)
	}
	return longest
}
