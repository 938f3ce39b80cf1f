package spread

// Zones keep all but a few copies of the stream off the links between regions.
//
// Signal: a link's shortest round trip, less what its two ends have on all their links.
// Action: a neighbor is in another zone if that leaves clearly more than the shortest
// links around. Two nodes whose zones an operator has named go by the names.
// Bound: a wrong zone costs a longer path or more copies on a link, and never a piece.

import (
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// zoneWidth is how much longer than the shortest a link inside a zone may be, at the least.
const zoneWidth = 2 * time.Millisecond

// A lane waits for its turn to import for about as long as a zone takes to spread another's import.
// For history that includes the time in which a crowd that has just started gets to know itself.
const turn, historyTurn = 2 * slack, stream.Promise / 2

// heightOf returns how much longer a node's shortest link is than that of its nearest neighbors.
func heightOf(v *gossip.View) time.Duration {
	base := v.Nearest
	for _, p := range v.Peers {
		if p.Distance <= v.Nearest+2*zoneWidth {
			base = min(base, p.Status.Nearest)
		}
	}
	return v.Nearest - base
}

// Far implements gossip.Policy.
func (p *Policy) Far(v *gossip.View, peer *gossip.Peer) bool {
	if v.Zone != 0 && peer.Zone != 0 {
		return v.Zone != peer.Zone
	}
	base := min(v.Nearest-p.height, peer.Status.Nearest-peer.Status.Height)
	return peer.Distance-p.height-peer.Status.Height-base > zoneWidth+base/6
}
