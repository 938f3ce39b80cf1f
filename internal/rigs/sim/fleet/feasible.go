package fleet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// spare is the factor by which a feasible scenario has more of everything than
	// the promise needs.
	spare = 1.25
	// leastShare is the least part of the stream that a relay sends to a child. What
	// an uplink has beyond a multiple of it is not counted.
	leastShare = 0.25
	// detection is the least time in which a silent neighbor is taken for dead,
	// besides a round trip.
	detection = 200 * time.Millisecond
)

// Feasible returns nil if a scenario's capacities and delays let some protocol keep
// every promise with a quarter to spare, and otherwise what is short. It knows
// nothing of gossip, and errs towards "not feasible": the busiest nodes are taken to
// be the strongest, and the load's peak to meet the worst of the faults.
func Feasible(s *scenario.Scenario, options Options) error {
	c := newCapacities(s, options)
	room, way := math.Inf(1), time.Duration(0)
	for _, step := range steps(s) {
		away := c.take(step)
		least, what := c.leastRoom()
		if least < spare {
			return fmt.Errorf("at %v, %s carries %.2f times what it must", step.at, what, least)
		}
		if err := c.checkReturn(step, away); err != nil {
			return err
		}
		room, way = min(room, least), max(way, c.longestWay(step.firing != nil))
	}
	if wait := way + longestQueue(s, options, room/spare*c.stream); float64(wait)*spare > float64(stream.DeliveryDeadline) {
		return fmt.Errorf("a block may need %v, of which %v is distance and recovery", wait.Round(time.Millisecond), way.Round(time.Millisecond))
	}
	return nil
}

// step is the start of a run, a firing, or its undoing.
type step struct {
	at     time.Duration
	firing *scenario.Firing
	undo   bool
}

func steps(s *scenario.Scenario) []step {
	all := []step{{}}
	for _, firing := range s.Firings() {
		all = append(all, step{firing.At, &firing, false})
		if length := s.Events[firing.Event].For; length > 0 && firing.At+length < s.Duration {
			all = append(all, step{firing.At + length, &firing, true})
		}
	}
	slices.SortStableFunc(all, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return all
}

// take applies a step to the world. It returns for how long each receiver that is
// owed the stream from now on has been without it.
func (c *capacities) take(s step) map[scenario.ID]time.Duration {
	switch {
	case s.firing == nil:
		for _, change := range c.world.Lines(c.view()) {
			c.world.Apply(change)
		}
	case s.undo:
		c.world.Apply(scenario.Change{Firing: s.firing.Number, Undo: true})
	default:
		c.world.Apply(c.world.Resolve(*s.firing, c.view()))
	}
	c.survey()
	away := map[scenario.ID]time.Duration{}
	for _, m := range c.world.Members() {
		since, was := c.awaySince[m.ID]
		switch {
		case m.Kind != scenario.Receiver:
		case c.active[m.ID] && was:
			away[m.ID] = s.at - since
			delete(c.awaySince, m.ID)
		case c.active[m.ID] || was:
		case m.Joins || c.world.Killed(m.ID) != nil && c.world.Killed(m.ID).Disk != scenario.DiskKept:
			c.awaySince[m.ID] = -c.scenario.Warmup
		default:
			c.awaySince[m.ID] = s.at
		}
	}
	return away
}

// checkReturn checks that those who return can catch up before they are owed the
// live stream, on what the others leave free.
func (c *capacities) checkReturn(s step, away map[scenario.ID]time.Duration) error {
	returning := make([]float64, len(c.regions))
	for id := range away {
		returning[c.world.Members()[id].Region]++
	}
	for _, m := range c.world.Members() {
		backlog, r := away[m.ID].Seconds(), c.regions[m.Region]
		if backlog == 0 {
			continue
		}
		gain := min(c.down(m.ID)-1, r.inflow-1, (r.supply-r.receivers)/returning[m.Region])
		if allowed := 5 + 3*backlog/max(c.streams(c.world.NarrowestMbit(m))-1, 1e-9); spare*(backlog/gain+c.longestWay(true).Seconds()) > allowed {
			return fmt.Errorf("at %v, %s needs %.1f s to catch up, and is allowed %.1f", s.at, m.Name, backlog/gain, allowed)
		}
	}
	return nil
}

// longestQueue returns the longest wait of the scenario's own arrivals at a line of
// so many bytes a second.
func longestQueue(s *scenario.Scenario, options Options, rate float64) (longest time.Duration) {
	var sizes []int
	var bytes int
	var interval, queue time.Duration
	offers := newArrivals(s, options)
	for t := -s.Warmup; t < s.Duration; t += interval {
		queue = max(queue-interval, 0)
		sizes, interval, bytes = offers.next(t, sizes[:0])
		queue += time.Duration(float64(bytes) * s.Load.CompressedShareAt(t) / rate * float64(time.Second))
		longest = max(longest, queue)
	}
	return longest
}
