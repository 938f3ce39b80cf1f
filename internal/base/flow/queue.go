package flow

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

// A queue stands if each of the latest leastArrivals met it, and all within a round trip or
// leastSpan. A lost packet holds up some messages for that long, and a full link all.
const leastArrivals, leastSpan = 4, 40 * time.Millisecond

// Queue finds the queue on a link at its receiving end, from the times at which messages
// were sent. The two clocks need not agree: a queue is a transit's excess over the least.
type Queue struct {
	base     estimate.Least
	arrivals []arrival
}

type arrival struct{ at, queue time.Duration }

// Add takes the receiver's clock less the sender's stamp, and returns the queue that the
// message met. A delay that outlasts once to twice the memory is taken for a longer route.
func (q *Queue) Add(now, transit, roundTrip, memory time.Duration) time.Duration {
	queue := transit - q.base.Add(now, transit, memory)
	q.arrivals = append(q.arrivals, arrival{now, queue})
	for len(q.arrivals) > leastArrivals && now-q.arrivals[1].at > max(roundTrip, leastSpan) {
		q.arrivals = q.arrivals[1:]
	}
	return queue
}

// Lift says that no transit can be shorter than a floor, as the two clocks stand now.
func (q *Queue) Lift(floor time.Duration) { q.base.Lift(floor) }

// Recent returns the standing queue and the longest recent one. Both are 0 once the link
// has had time to drain.
func (q *Queue) Recent(now time.Duration) (standing, longest time.Duration) {
	if len(q.arrivals) < leastArrivals {
		return 0, 0
	}
	byQueue := func(a, b arrival) int { return cmp.Compare(a.queue, b.queue) }
	standing, longest = slices.MinFunc(q.arrivals, byQueue).queue, slices.MaxFunc(q.arrivals, byQueue).queue
	if now-q.arrivals[len(q.arrivals)-1].at > longest+3*leastSpan {
		return 0, 0
	}
	return standing, longest
}
