package spread

// The strands give a long link as many connections as raise its rate.
//
// Signal: a parent's pieces come late and in a bunch, or late on a connection that is nearly full.
// The child sees that first, and the parent's word would wait behind those pieces.
// Action: the child asks for the next number of strands, and keeps them as its flow.Width says.
// Bound: gossip.MaxStrands. The window is the link's, so more connections take no more of a full line.

import (
	"time"

	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/gossip"
)

const (
	// On a link shorter than leastWideTrip, a connection makes up for a loss before it matters.
	leastWideTrip = 10 * time.Millisecond
	// leastLate is more than the queue that the window keeps up on any full line.
	leastLate = 50 * time.Millisecond
	// Without a bunch, the first strands wait for a backlog of firstLate. By then a host that has slowed down shows.
	firstLate = 500 * time.Millisecond
	// A connection takes dialTrips round trips to open.
	dialTrips = 3
)

// Strands implements gossip.Policy.
func (*Policy) Strands(v *gossip.View, from *gossip.Peer) int {
	if from.Width == nil {
		if from.TakenBytes == 0 || !isLong(from) {
			return 0
		}
		from.Width = new(flow.NewWidth(0, 4, 16, gossip.MaxStrands))
	}
	late := max(from.Distance*3/4, leastLate)
	if from.Width.Connections() == 0 {
		late = firstLate
	}
	from.Width.Observe(v.Now, flow.Usage{
		Waiting:      from.Late > late,
		HeldUp:       from.HeldUp > from.Distance/2,
		CarriedBytes: uint64(from.TakenBytes),
		DialTime:     dialTrips * from.Distance,
	})
	return from.Width.Connections()
}

// isLong reports a link that may get strands. Inside a zone, a late piece is nearly always a full line or a busy
// host, to which the handshakes would add. So there a loss must cost more than those do.
func isLong(p *gossip.Peer) bool {
	return p.Distance >= leastLate || (p.Far && p.Distance >= leastWideTrip)
}
