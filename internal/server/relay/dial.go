package relay

// Only cores have all of the past. A receiver that cannot dial them fetches it through a tunnel, for as long as it is
// behind. The live stream comes from neighbors: a hub sends that once for each depot either way, and the cores would too.

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/tunnel"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// reachWithin is how long a dial waits for a machine that does not answer.
	reachWithin = 2 * stream.DeliveryDeadline
	// tunnelLingers outlasts the pauses of a reader that polls.
	tunnelLingers = 2 * stream.DeliveryDeadline
)

// Carriers returns the addresses at which the node has dialed the receivers among its neighbors.
func (r *Relay) Carriers() []string {
	r.lock()
	defer r.unlock()
	return r.machine.DialedRelays()
}

// dialContext says how to dial an address. The caller holds the mutex.
func (r *Relay) dialContext(address string) context.Context {
	ctx := transport.ReachWithin(r.life, reachWithin)
	if r.config.ToCores != nil && r.machine.MayBeSource(address) && r.machine.ReadsThePast() {
		return transport.Over(ctx, r.config.ToCores)
	}
	return ctx
}

// endOnceLevel closes a link through a tunnel once the node has had no use for it for a while.
func (r *Relay) endOnceLevel(conn *transport.Conn) {
	if !tunnel.IsCarried(conn.RemoteAddr()) {
		return
	}
	r.tasks.Go(func() {
		defer conn.Close()
		for usedAt := time.Now(); time.Since(usedAt) < tunnelLingers; {
			select {
			case <-conn.Done():
				return
			case <-time.After(tunnelLingers / 16):
			}
			r.lock()
			if r.machine.ReadsThePast() {
				usedAt = time.Now()
			}
			r.unlock()
		}
	})
}
