package check

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// startingDelays returns the delay from one member to another, before any event.
func (c *checker) startingDelays() func(a, b scenario.ID) time.Duration {
	w := scenario.NewWorld(c.scenario)
	for _, ch := range c.records.changes {
		if ch.Firing < 0 && !ch.Undo {
			w.Apply(ch.Change)
		}
	}
	return func(a, b scenario.ID) time.Duration {
		if a == b {
			return 0
		}
		return w.Link(c.members[a].Region, c.members[b].Region).RTT/2 + w.Line(a).Delay + w.Line(b).Delay
	}
}

// floor returns the waits that the starting delays allow. A command goes from
// its client to the leader, on to every core, and from each to the receiver,
// which can deliver once it has heard from a majority. The leader is the core
// that makes the p99 least.
func (c *checker) floor() Floor {
	leg := c.startingDelays()
	cores := c.members[:c.scenario.Regions.Cores()]
	var best Floor
	for i, leader := range cores {
		inward := map[time.Duration]uint64{}
		for _, cl := range c.clients {
			inward[leg(cl.ID, leader.ID)] += uint64(len(cl.commands))
		}
		var waits []weighted
		for _, receiver := range c.members {
			if receiver.Kind != scenario.Receiver {
				continue
			}
			var heard []time.Duration
			for _, core := range cores {
				heard = append(heard, leg(leader.ID, core.ID)+leg(core.ID, receiver.ID))
			}
			slices.Sort(heard)
			for delay, n := range inward {
				waits = append(waits, weighted{inUnits(delay+heard[len(cores)/2], time.Millisecond), n})
			}
		}
		f := Floor{P50: percentile(waits, 0.5), P99: percentile(waits, 0.99)}
		if i == 0 || f.P99 < best.P99 || f.P99 == best.P99 && f.P50 < best.P50 {
			best = f
		}
	}
	return best
}
