package relay

import (
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/gossip"
)

// timerResolution is how late the runtime serves a timer on an idle host.
const timerResolution = time.Millisecond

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

// timeHost measures the wait for a processor, as how much longer a sleep takes than it should.
func (r *Relay) timeHost() {
	for asleep := time.Now(); wake.After(r.life, gossip.TimeHostEvery) == nil; asleep = time.Now() {
		r.lock()
		r.machine.NoteHostDelay(max(time.Since(asleep)-gossip.TimeHostEvery-timerResolution, 0))
		r.unlock()
	}
}
