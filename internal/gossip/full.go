package gossip

// A node with guests is full if it has no place for another link, or feeds them all that it can.
// It then names others to those who call, and says so in its Report.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip/membership"
)

// fullFor is how long a node must be full before it says so. Children take some seconds to spread out.
const fullFor = 10 * time.Second

// linksPerProcessor take about a tenth of it with their heartbeats.
const linksPerProcessor = 1024

// placesFor returns how many lasting links a node has room for. Each may need a second socket, for a strand or a call.
func placesFor(processors, sockets int) int { return min(processors*linksPerProcessor, sockets/2) }

// Shortage is what a node lacks to serve more receivers.
type Shortage int

// The shortages.
const (
	NoShortage Shortage = iota
	// ShortOfLinks goes by placesFor.
	ShortOfLinks
	// ShortOfLanes goes by Tuning.Most.
	ShortOfLanes
)

func (m *Machine) shortage() Shortage {
	hasNoChoice := func(p *Peer) bool { return p.Children > 0 && p.Reach == membership.Unreachable }
	switch {
	case !m.HasGuests:
	case m.overlay.Full():
		return ShortOfLinks
	case m.Load > m.tuning.Most*9/10 && slices.ContainsFunc(m.Peers, hasNoChoice):
		return ShortOfLanes
	}
	return NoShortage
}

func (m *Machine) watchRoom() {
	if m.shortage() == NoShortage {
		m.hadRoomAt = m.Now
	}
}

// lastingShortage returns the one that is worth an operator's notice.
func (m *Machine) lastingShortage() Shortage {
	if m.Now-m.hadRoomAt < fullFor {
		return NoShortage
	}
	return m.shortage()
}

// nameOthers refers a caller that will have no lasting place here to relays with room.
func (m *Machine) nameOthers(caller *Peer) {
	if m.HasGuests && m.overlay.Full() && caller.Dialed == "" && !caller.Source {
		m.onRefer(caller, &Refer{From: at(m.head, 0)})
	}
}
