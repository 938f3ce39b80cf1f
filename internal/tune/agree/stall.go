package agree

// The heir's patience follows the stalls that the cores' machines have.
//
// Signal: by how much each core's statuses were late, for no fault of a link. All cores see
// such a stall at once, and none can cover for it.
// Action: the heir waits for twice the longest stall that has come twice: on two cores, or
// on the leader. Each machine's stalls thus teach what to expect of the others, and one
// sick follower or one freak teaches nothing.
// Bound: a stall beyond stallOutage is a failure, for which a takeover is by far the quicker cure.
// Nothing feeds back, since patience causes no stall.

import (
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	stallOutage = stream.Promise / 10
	// A stall is remembered for once to twice this long.
	stallMemory = 150 * stream.Promise
)

// topTwo keeps the longest two of some times.
type topTwo struct{ first, second time.Duration }

func (t *topTwo) add(d time.Duration) {
	t.first, t.second = max(t.first, d), max(t.second, min(t.first, d))
}

// stalls remembers one core's.
type stalls struct {
	// latest are those since startAt, and earlier those of the span before.
	latest, earlier topTwo
	startAt         time.Duration
}

func (s *stalls) add(now, stall time.Duration) {
	if now-s.startAt > stallMemory {
		*s = stalls{earlier: s.latest, startAt: now}
	}
	if stall <= stallOutage {
		s.latest.add(stall)
	}
}

func (s *stalls) longest() topTwo {
	both := s.latest
	both.add(s.earlier.first)
	both.add(s.earlier.second)
	return both
}

// stall returns the part of the last gap that was the sender's machine's. Its clock shows a
// pause of the process. A stall of its network shows only where the link is too short to be to blame.
func (l *link) stall(pause time.Duration) time.Duration {
	if l.roundTrips.Quantile(0) <= negligible {
		return max(pause, l.lastGap)
	}
	return pause
}

// commonStall returns the longest that two cores have had.
func (t *Tuner) commonStall() time.Duration {
	var cores topTwo
	for c := range t.links {
		cores.add(t.links[c].stalls.longest().first)
	}
	return cores.second
}

func (t *Tuner) stallToExpect(c record.Core) time.Duration {
	return max(t.commonStall(), t.links[c].stalls.longest().second)
}

// noteStalls keeps the lead from a core that stalls more than the others, since commits
// would wait for each of its stalls.
func (t *Tuner) noteStalls(v *paxos.View, w *ways) {
	common := t.commonStall()
	for c := range v.Others().All() {
		w.stalls[c] = max(t.links[c].stalls.longest().second-heirGaps*common, 0)
	}
}
