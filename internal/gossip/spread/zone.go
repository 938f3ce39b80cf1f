package spread

// Zones keep all but a few copies of the stream off the links between regions.
//
// Signal: a link's shortest round trip, less what its two ends have on all their links.
// Action: a neighbor is in another zone if that leaves clearly more than the shortest
// links around. Two nodes whose zones an operator has named go by the names.
// A long way to all neighbors may be the node's own line, or a link that a whole zone shares, and
// round trips cannot tell which. Queues can: links that fill together are one link.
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
const turn, historyTurn = 2 * slack, stream.DeliveryDeadline / 2

// heightOf returns how much longer a node's shortest link is than that of its nearest neighbors.
func heightOf(v *gossip.View) time.Duration {
	base := v.Nearest
	for _, p := range v.Peers {
		if amongNearest(v, p) {
			base = min(base, p.Status.Nearest)
		}
	}
	return v.Nearest - base
}

func amongNearest(v *gossip.View, p *gossip.Peer) bool { return p.Distance <= v.Nearest+2*zoneWidth }

// hiddenLink finds a link between zones that the round trips do not show.
type hiddenLink struct {
	// It is taken to exist until then. memory doubles each time that it shows again.
	until, memory time.Duration
}

const (
	// A queue of sharedQueue counts, for sharedFor after it was seen.
	sharedQueue, sharedFor  = streamQueue * 3 / 4, stream.DeliveryDeadline / 4
	leastMemory, mostMemory = time.Minute, time.Hour
)

// watch looks for a queue that holds back the stream from two relays at once, of which neither is full.
// Nodes whose uplinks cannot feed each other gain nothing by being a zone, and would lose their relays.
func (h *hiddenLink) watch(v *gossip.View) {
	const intake = 100 * gossip.Lanes
	queued, spare := 0, 0
	for _, p := range v.Peers {
		stands := p.LiveQueue > sharedQueue && v.Now-p.LiveQueueAt < sharedFor
		able := !p.Weak && p.Status.Load <= p.Status.Most
		switch {
		case p.Far:
		case !unlike(v, p, zoneWidth):
			spare += min(p.Status.Most, 3*intake) - intake
		case stands && able:
			queued++
		}
	}
	if spare < 0 {
		h.until = 0
	} else if queued >= 2 && v.Now >= h.until {
		h.memory = min(max(2*h.memory, leastMemory), mostMemory)
		h.until = v.Now + h.memory
	}
}

// unlike reports that a neighbor's shortest link is not as long as this node's. Those of one zone are.
func unlike(v *gossip.View, p *gossip.Peer, by time.Duration) bool {
	return (p.Status.Nearest - v.Nearest).Abs() > by
}

// Far implements gossip.Policy.
func (p *Policy) Far(v *gossip.View, peer *gossip.Peer) bool {
	if v.Zone != 0 && peer.Zone != 0 {
		return v.Zone != peer.Zone
	}
	base := min(v.Nearest-p.height, peer.Status.Nearest-peer.Status.Height)
	width := zoneWidth + base/6
	if v.Now < p.hidden.until && unlike(v, peer, width) {
		return true
	}
	doubt := p.leastWait(peer)
	if mayShareHub(v, peer) {
		doubt = margin
	}
	return peer.Distance-p.height-peer.Status.Height-base > width+doubt
}

// mayShareHub reports that both nodes may be on slow lines, around one or two that are not. Those have no
// shorter link to tell of, so no height shows.
func mayShareHub(v *gossip.View, peer *gossip.Peer) bool {
	const mostHubs = 2
	if peer.Distance >= v.Nearest+peer.Status.Nearest || unlike(v, peer, zoneWidth) {
		return false
	}
	hubs := 0
	for _, p := range v.Peers {
		if amongNearest(v, p) {
			hubs++
		}
	}
	return hubs <= mostHubs
}

// leastWait returns how long even the shortest of a link's round trips may have waited on busy hosts. That is much
// after the greetings, and soon nothing. If it lasted, such hosts would take regions within a margin for one zone.
func (p *Policy) leastWait(peer *gossip.Peer) time.Duration {
	fewness := gossip.Greetings / float64(max(peer.Samples, gossip.Greetings))
	return time.Duration(float64(min(3*p.hostNoise(), margin)) * fewness * fewness)
}
