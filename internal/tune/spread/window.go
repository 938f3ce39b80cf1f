package spread

// The window decides between pushing a piece and advertising it.
//
// Signal: the queue that pieces meet on their way to a neighbor, as that neighbor
// reports it once it has checked them. So a full line, a full link and a short
// processor all look alike.
// Action: a piece is pushed while the bytes under way are within the link's
// flow.Window.
// Bound: one piece for each lane may always be under way, and never more than the machine allows.

import (
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// The queue that the stream may cause. History may cause less, so it gives way
	// wherever the two meet.
	streamQueue  = 20 * time.Millisecond
	historyQueue = 10 * time.Millisecond
	// A piece that has waited less than fresh is part of the stream's own flow, which
	// is bounded by its rate. It need not wait for a window to grow.
	fresh            = 100 * time.Millisecond
	freshWindowBytes = 2 << 20
	leastWindowBytes = 64 << 10
	// A link that loses packets needs a window of so many round trips of its lanes.
	lossyTrips = 4
)

func isHistory(need gossip.Need) bool { return need.Waited > stream.Promise }

// Push implements gossip.Policy.
func (p *Policy) Push(v *gossip.View, to *gossip.Peer, need gossip.Need) bool {
	if !need.Subscribed {
		return false
	}
	window := to.Window.Bytes()
	// A lost packet holds a link up for a round trip or two, which is no queue.
	if to.Window.Standing() < streamQueue+to.Distance*11/5 {
		lanes := v.StreamRate * float64(min(to.Children, gossip.Lanes)) / gossip.Lanes
		window = max(window, int(min(lossyTrips*lanes*to.Distance.Seconds(), gossip.MaxUnackedBytes)))
	}
	if to.Window.Standing() < streamQueue { // nothing speaks against more
		window = max(window, leastWindowBytes)
		if need.Waited < fresh && v.Backlog < fresh {
			window = max(window, freshWindowBytes)
		}
	}
	return to.UnackedBytes < window || to.UnackedPieces < min(to.Children, gossip.Lanes)
}

func adjustWindow(v *gossip.View, to *gossip.Peer, d gossip.Delivery) {
	target := streamQueue
	if isHistory(d.Need) {
		target = historyQueue
	}
	// A piece is not in its own way, however long it takes on a slow line.
	target += time.Duration(float64(d.RoundTrip) * float64(d.LastBytes) / float64(d.FlightBytes))
	if d.Subscribed {
		to.Window.Acked(v.Now, d.Sample, target)
	}
}
