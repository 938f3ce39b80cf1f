package spread

// The window decides between pushing a piece and advertising it.
//
// Signal: the queue that pieces meet on their way to a neighbor, as that neighbor
// reports it once it has checked them. So a full line, a full link and a short
// processor all look alike.
// Action: a piece is pushed while the bytes under way are within the link's
// flow.Window. Where windows share a line, the one that aims at the longer queue gets more of it.
// So that aim sets the order: lanes that a late reader waits for, the rest of the live stream, and last
// history and lanes that have run ahead. What yields has a window of its own, so that it never fills the live stream's.
// Bound: one piece for each lane may always be under way, or one slice of what yields, and never
// more than the machine allows.

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// The queues that history and the stream may cause. The latter grows by one part
	// in lagParts of a reader's lag, up to urgentQueue.
	historyQueue, streamQueue, urgentQueue = 10 * time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond
	lagParts                               = 10
	// A reader that lags by historyAfter has no more claim than one that has just come back.
	historyAfter = 2 * stream.DeliveryDeadline
	// A piece for each of twenty importers can fill a link between zones, and starve the cores that share it.
	// So there, history rests for restFactor times the queue that it meets beyond restQueue.
	restFactor, restQueue, longestRest = 8, historyQueue / 2, stream.DeliveryDeadline / 8
	// A lane that is halvingLead ahead of the slowest may cause half of its queue.
	halvingLead = 50 * time.Millisecond
	// A piece that has waited less than fresh is part of the stream's own flow, which
	// is bounded by its rate. It need not wait for a window to grow.
	fresh            = 100 * time.Millisecond
	freshWindowBytes = 2 << 20
	leastWindowBytes = 64 << 10
	// A window starts at so many round trips of its lanes, which a link that loses packets needs.
	firstTrips = 2.5
)

// Push implements gossip.Policy.
func (p *Policy) Push(v *gossip.View, to *gossip.Peer, need gossip.Need) bool {
	if !need.Subscribed {
		return false
	}
	if need.Yields { // any head start might be seconds of a thin line
		return to.FlightBytes(need) <= to.BulkWindow.Bytes()
	}
	window, lanes := to.Window.Bytes(), min(to.Children, gossip.Lanes)
	if to.Window.Standing() < streamQueue+p.hostNoise() { // nothing speaks against more
		if need.Waited < historyAfter || v.Now-to.Window.ShrunkAt() > stream.DeliveryDeadline {
			window = max(window, int(min(firstTrips*to.Distance.Seconds()*v.StreamRate*float64(lanes)/gossip.Lanes, gossip.MaxUnackedBytes)))
		}
		if need.Waited < stream.DeliveryDeadline { // so much has arrived, and only its Acks have not
			window = max(window, to.Window.Bytes()+int(need.AckQueue.Seconds()*v.StreamRate*float64(lanes)/gossip.Lanes))
		}
		window = max(window, p.leastWindow(v, to))
		if need.Waited < fresh && v.Backlog < fresh {
			window = max(window, freshWindowBytes)
		}
	}
	// Pieces wait for processors at both ends, and so do their Acks. A smaller window would only add Acks.
	waits := max(4*p.hostNoise(), min(4*to.Status.HostDelay, fresh))
	waits = max(waits, min(stallsOn(v, to), 3*fresh))
	window = max(window, int(waits.Seconds()*v.StreamRate*float64(lanes)/gossip.Lanes))
	return to.FlightBytes(need) < window || to.UnackedPieces < lanes
}

// leastWindow returns what a link may carry as soon as its queue is gone. In a thin stream leastWindowBytes
// would be seconds of a lane, and would jam lines that are ample for that stream.
func (p *Policy) leastWindow(v *gossip.View, to *gossip.Peer) int {
	onLine := min(p.uplink.capacity, float64(to.Status.Capacity)) * historyQueue.Seconds()
	return int(min(max(v.StreamRate*fresh.Seconds(), onLine, leastWindowBytes/16), leastWindowBytes))
}

// mostBacklog bounds what all links together hand to the uplink. Their windows cannot, since each has a floor.
// A source's capacity is often far too low, as it times its line against narrower ones, and so is a first guess.
// A host that stalls hands over what the line carries meanwhile.
func (p *Policy) mostBacklog(v *gossip.View) time.Duration {
	if v.Source || len(p.uplink.timings) < 2 {
		return math.MaxInt64
	}
	return streamQueue*3/2 + min(gossip.Stall(v.HostDelay), fresh)
}

// hostNoise returns what small messages wait even on idle links. No smaller window would shorten that.
func (p *Policy) hostNoise() time.Duration { return min(max(p.uplink.noise-leastNoise, 0), fresh/2) }

func isHistory(d gossip.Delivery) bool { return max(d.Lag, d.Waited) > historyAfter }

// targetQueue returns the queue that a link's window aims at.
func targetQueue(d gossip.Delivery) time.Duration {
	target := min(streamQueue+d.Lag/lagParts, urgentQueue)
	if isHistory(d) {
		target = historyQueue
	}
	yielding := int64(target) * int64(halvingLead) / int64(halvingLead+d.Lead)
	return max(time.Duration(yielding), target/4)
}

// allowedQueue adds to targetQueue what no window can mend. A piece is not in its own way, however long it takes on a slow line.
func (p *Policy) allowedQueue(d gossip.Delivery) time.Duration {
	return targetQueue(d) + p.hostNoise() + time.Duration(float64(d.RoundTrip)*float64(d.LastBytes)/float64(d.FlightBytes))
}

func (p *Policy) adjustWindow(v *gossip.View, to *gossip.Peer, d gossip.Delivery) {
	target := p.allowedQueue(d)
	// A queue in the child's own line or host is in nobody else's way.
	childsOwn := max(2*d.Shared, ackWaits*to.Status.HostDelay)
	// A lost packet holds up all behind it for a little over a round trip, which is no queue. But that excuse also
	// hides a real one, so history needs another sign: a link that losses have widened.
	excused := !isHistory(d) || to.Status.Strands > 0 || childsOwn > restQueue
	if excused && d.Queue > d.RoundTrip*3/4 && d.RoundTrip > streamQueue {
		d.Queue, d.RoundTrip = max(d.Queue-d.RoundTrip*5/4, 0), 2*d.RoundTrip
	}
	if d.Subscribed {
		to.Window.Acked(v.Now, d.Sample, target)
	}
	to.Rest = 0
	if to.Far && 2*childsOwn < to.Window.Standing() {
		to.Rest = min(restFactor*(to.Window.Standing()-restQueue), longestRest)
	}
}

// adjustBulkWindow goes by the whole time that a slice took. The child tells only of the least queue since its last Ack,
// which is that of a live piece in a gap. No wait is excused, since the live stream has it too, whatever its cause.
func (p *Policy) adjustBulkWindow(v *gossip.View, to *gossip.Peer, d gossip.Delivery) {
	d.Queue = max(d.Queue, d.Took)
	to.BulkWindow.Acked(v.Now, d.Sample, p.allowedQueue(d))
	to.Rest = 0 // this window shrinks far below a piece
}
