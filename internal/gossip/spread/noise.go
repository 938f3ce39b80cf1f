package spread

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

const (
	// No shorter time than leastNoise can be measured.
	leastNoise = 200 * time.Microsecond
	// idleMemory is how long a link's round trips tell of the noise once it carries pieces.
	idleMemory = 8 * time.Second
)

// noiseOf returns how much the round trips in the zone vary. It goes by idle links while there are any. On the
// others, answers wait behind pieces. If that passed for noise, a full uplink would get larger windows.
func noiseOf(v *gossip.View) time.Duration {
	all, idle := make([]time.Duration, 0, 64), make([]time.Duration, 0, 64)
	anyNear := slices.ContainsFunc(v.Peers, func(p *gossip.Peer) bool { return !p.Far })
	for _, p := range v.Peers {
		if p.Far && anyNear {
			continue
		}
		all = append(all, p.RoundTrips.Mean()-p.Distance)
		if p.IdleAt > 0 && v.Now-p.IdleAt < idleMemory {
			idle = append(idle, p.IdleTrips.Mean()-p.Distance)
		}
	}
	spreads := idle
	if len(idle) == 0 {
		spreads = all
	}
	if len(spreads) == 0 {
		return leastNoise
	}
	slices.Sort(spreads)
	return max(spreads[len(spreads)/2], 0) + leastNoise
}
