package route

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

// core is what a client has measured of one core.
type core struct {
	// rank is drawn once. Among equally near cores the highest wins, which
	// spreads clients evenly and gives each a home to return to.
	rank uint64

	name string
	// probe is how long a plain connection took.
	probe time.Duration
	// untried says that the core has not been dialed since that probe.
	untried bool
	// failures counts the connections that have failed since the core was last heard. It is not dialed before dialAt.
	failures int
	dialAt   time.Duration
	// hopeAt is when it was last dialed or sound.
	hopeAt time.Duration

	connected   bool
	connectedAt time.Duration
	dropped     bool // is to be connected anew
	tried       bool // has answered or failed, and the client has not hung up since
	state       State
	stateAt     time.Duration
	holding     bool
	receiving   bool
	backlogged  bool
	heardAt     time.Duration

	pinging    bool // at most one ping is outstanding, so an outage is one sample
	pingAt     time.Duration
	nextPingAt time.Duration
	// distances has only the routine pings. The others come in bursts at bad moments,
	// which would make a core look far, and earn it patience.
	distances *estimate.Window

	// The core's index has kept rising from flowFrom to flowTo, if flowing. At
	// flowFrom the oldest unanswered command was that of flowSince.
	lastIndex                   uint64
	flowing                     bool
	flowFrom, flowTo, flowSince time.Duration

	// trustAt is when the client may come back of its own accord.
	trustAt   time.Duration
	offences  int
	offenceAt time.Duration
}

func newCore(rank uint64) core {
	return core{rank: rank, distances: estimate.NewWindow(roundTripSamples), probe: unknownDistance, dialAt: leastGrace}
}

// reach is the distance of a core that may never have had a link.
func (k *core) reach() time.Duration {
	if k.distances.Len() == 0 {
		return k.probe
	}
	return k.distance()
}

// overdueBefore orders cores for a visit. Ranks keep clients from visiting the same one.
func (k *core) overdueBefore(other *core) bool {
	return k.hopeAt < other.hopeAt || k.hopeAt == other.hopeAt && k.rank > other.rank
}

// distance is the round trip without the queues on the way.
func (k *core) distance() time.Duration { return k.distances.Quantile(0) }

// quietSince is when the core began to owe a sign of life, while it is pinged.
func (k *core) quietSince() time.Duration { return max(k.pingAt, k.heardAt) }

// noteIndex follows the core's index. A standstill longer than pause ends a flow.
func (k *core) noteIndex(now time.Duration, index uint64, since, pause time.Duration) {
	switch {
	case index > k.lastIndex:
		if !k.flowing {
			k.flowing, k.flowFrom, k.flowSince = true, now, since
		}
		k.flowTo = now
	case now-k.flowTo > pause:
		k.flowing = false
	}
	k.lastIndex = index
}

// near reports whether a distance is as good as the least, give or take so many
// tolerances. One tolerance is a quarter of the least, and a bit for noise.
func near(distance, least time.Duration, tolerances int) bool {
	return distance <= least+time.Duration(tolerances)*(least/4+negligible)
}
