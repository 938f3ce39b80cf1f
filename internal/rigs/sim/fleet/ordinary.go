package fleet

import (
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// Ordinary reports whether a feasible scenario is of an ordinary fleet. Through all its
// faults it has half again of every capacity. It starts with round trips of at most
// 150 ms between regions and 20 ms inside one, and with at most half of its uplinks weak.
func Ordinary(s *scenario.Scenario, options Options) bool {
	c := newCapacities(s, options)
	for i, step := range steps(s) {
		c.take(step)
		if room, _ := c.leastRoom(); room < health.OrdinaryRoom || i == 0 && !c.ordinaryShape() {
			return false
		}
	}
	return true
}

func (c *capacities) ordinaryShape() bool {
	var weak, receivers float64
	for a, region := range c.regions {
		for b := range c.regions {
			if rtt := c.world.Link(a, b).RTT; rtt > health.OrdinaryFar || a == b && rtt > health.OrdinaryNear {
				return false
			}
		}
		for _, up := range region.uplinks {
			if receivers++; up < 1 {
				weak++
			}
		}
	}
	return weak <= health.OrdinaryWeak*receivers
}
