package gossip

// A node that has had a call can be dialed. One that has had none takes the same for granted, until most of its own calls
// fail or a neighbor has guests, which are nodes that cannot be dialed. Then it asks a neighbor to call back, and asks ever
// more rarely while no call comes. So a fleet without firewalls spends nothing on this, and has no hubs.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip/membership"
)

const (
	// The wait for a call grows callWaitGrowth times with each request, from firstCallWait up to longestCallWait.
	firstCallWait, longestCallWait, callWaitGrowth = 2 * time.Second, 10 * time.Minute, 4
	// callBackEvery is the least time between two calls back to one neighbor.
	callBackEvery = deadAfter
)

// tendReach asks for a call if that is due. Any neighbor may do, since firewalls differ, and so do releases.
func (m *Machine) tendReach() {
	if m.called || m.Source || len(m.Peers) == 0 || m.Now < m.callRequests.at {
		return
	}
	hadTime := m.linkedAt > 0 && m.Now-m.linkedAt >= firstCallWait // to be called without asking
	switch {
	case m.Reach != membership.Reached:
		m.setReach(membership.Unreachable)
	case hadTime && m.overlay.MostCallsFail() || slices.ContainsFunc(m.Peers, func(p *Peer) bool { return p.Status.HasGuests }):
		m.setReach(membership.Untried)
	default:
		return
	}
	wait := clamp(callWaitGrowth*m.callRequests.wait, firstCallWait, longestCallWait)
	m.callRequests = backoff{at: m.Now + wait, wait: wait}
	m.out.Send(m.Peers[m.random.IntN(len(m.Peers))].conn, &CallBack{})
}

// watchGuests gives a node that has some all the places that it can afford, since they have few others to turn to.
func (m *Machine) watchGuests() {
	m.HasGuests = slices.ContainsFunc(m.Peers, func(p *Peer) bool { return p.Reach == membership.Unreachable })
	places := membership.LeastPlaces
	if m.HasGuests {
		places = placesFor(m.Processors, m.sockets)
	}
	m.overlay.SetPlaces(places)
}

func (m *Machine) setReach(reach membership.Reach) {
	if m.Reach == reach {
		return
	}
	m.Reach = reach
	for _, p := range m.Peers {
		m.tell(p)
	}
}

func (m *Machine) onCallBack(p *Peer) {
	if p.Address != "" && m.Now >= p.callBackAt {
		p.callBackAt = m.Now + callBackEvery
		m.out.Dial(p.Address)
	}
}

// callsBack reports an address that only a call back would dial.
func (m *Machine) callsBack(address string) bool {
	return slices.ContainsFunc(m.Peers, func(p *Peer) bool { return p.Address == address && p.callBackAt > 0 && p.Reach != membership.Reached })
}

// DialedRelays returns the addresses at which the node has reached the receivers among its neighbors.
func (m *Machine) DialedRelays() (addresses []string) {
	for _, p := range m.Peers {
		if !p.Source && p.Dialed != "" {
			addresses = append(addresses, p.Dialed)
		}
	}
	return addresses
}

// MayBeSource reports the address of a seed, or one that is said to be a source's.
func (m *Machine) MayBeSource(address string) bool { return m.overlay.MayBeSource(address) }
