package agree

// The successor waits for as long as makes the commands' expected wait least.
//
// Signal: by how much each core's statuses were late, for no fault of a link. All cores see
// such a stall at once, and none can cover for it.
// Action: the successor takes the patience that would have cost least, had a core with those stalls
// led and then failed. A stall that is sat out stops proposals for its length, and any other for
// the patience and a takeover. The waits in such a gap add up to half its square.
// It goes by the leader's stalls, or by those that two cores have had. Each machine thus
// teaches what to expect of the others, and one sick follower teaches nothing.
// Bound: a stall beyond the last bin, of about 200 ms, is a failure.
// Nothing feeds back, since the stalls that a takeover causes are left out.

import (
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A stall is remembered for once to twice this long.
	stallMemory = 150 * stream.DeliveryDeadline
	stallBins   = 33
)

// stallEdges has the longest stall of each bin, from 0.8 to 205 ms. Four bins make a doubling.
var stallEdges = func() (edges [stallBins]time.Duration) {
	for i := range edges {
		edges[i] = time.Duration(800*math.Exp2(float64(i)/4)) * time.Microsecond
	}
	return edges
}()

// topTwo keeps the longest two of some times.
type topTwo struct{ first, second time.Duration }

func (t *topTwo) add(d time.Duration) {
	t.first, t.second = max(t.first, d), max(t.second, min(t.first, d))
}

// stalls is a histogram of one core's.
type stalls struct {
	// all counts those that are remembered, and latest those of them since startAt.
	all, latest [stallBins]int
	startAt     time.Duration
}

func (s *stalls) add(now, stall time.Duration) {
	if now-s.startAt > stallMemory {
		*s = stalls{all: s.latest, startAt: now}
	}
	bin, _ := slices.BinarySearch(stallEdges[:], stall)
	if stall > 0 && bin < stallBins {
		s.all[bin]++
		s.latest[bin]++
	}
}

// longest returns the longest stall that came so many times.
func (s *stalls) longest(times int) time.Duration {
	for bin, count := range slices.Backward(s.all[:]) {
		times -= count
		if times <= 0 {
			return stallEdges[bin]
		}
	}
	return 0
}

// bestPatience returns the patience, of least or more, at which these stalls and one failure cost
// least. A stall of a leader with the given beat is a silence that much longer.
func (s *stalls) bestPatience(least, beat, takeover time.Duration) time.Duration {
	square := func(gap time.Duration) float64 { return float64(gap) * float64(gap) }
	takeovers, satOut := 1, 0.0
	for _, count := range s.all {
		takeovers += count
	}
	best, lowest := least, float64(takeovers)*square(least+takeover)
	for bin, count := range s.all {
		silence := beat + stallEdges[bin]
		takeovers -= count
		satOut += float64(count) * square(silence)
		patience := max(silence, least)
		cost := satOut + float64(takeovers)*square(patience+takeover)
		if cost < lowest {
			best, lowest = patience, cost
		}
	}
	return best
}

// stall returns the part of the last gap that was the sender's machine's. Its clock shows a
// pause of the process. A stall of its network shows only where the link is too short to be to blame.
func (l *link) stall(pause time.Duration) time.Duration {
	if l.roundTrips.Quantile(0) <= negligible {
		return max(pause, l.lastGap)
	}
	return pause
}

// common returns the longest time that two cores' stalls both reach, by some measure.
func (t *Tuner) common(measure func(*stalls) time.Duration) time.Duration {
	var cores topTwo
	for c := range t.links {
		cores.add(measure(&t.links[c].stalls))
	}
	return cores.second
}

func (t *Tuner) commonStall() time.Duration {
	return t.common(func(s *stalls) time.Duration { return s.longest(1) })
}

func (t *Tuner) stallToExpect(c record.Core) time.Duration {
	return max(t.commonStall(), t.links[c].stalls.longest(2))
}

// noteStalls keeps the lead from a core that stalls for over twice as long as the others, since
// commits would wait for each of its stalls.
func (t *Tuner) noteStalls(v *paxos.View, w *ways) {
	common := t.commonStall()
	for c := range v.Others().All() {
		w.stalls[c] = max(t.links[c].stalls.longest(2)-2*common, 0)
	}
}
