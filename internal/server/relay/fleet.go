package relay

import "tidewater.example/tidewater/internal/gossip"

// Fleet returns what the receivers among the node's neighbors say of themselves.
func (r *Relay) Fleet() gossip.Fleet {
	r.lock()
	defer r.unlock()
	return r.machine.Fleet()
}

// Uplink returns the bytes a second that the node takes its own uplink to carry.
func (r *Relay) Uplink() int {
	r.lock()
	defer r.unlock()
	return r.machine.Uplink()
}
