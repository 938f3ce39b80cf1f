package gossip

// What a source's driver needs to know before it compresses.

import "slices"

// KnowsReceivers reports whether any neighbor is no source.
func (m *Machine) KnowsReceivers() bool {
	return slices.ContainsFunc(m.Peers, func(p *Peer) bool { return !p.Source })
}

// Uplink returns the node's own Tuning.Capacity.
func (m *Machine) Uplink() int { return m.tuning.Capacity }
