package spread

// A relay on a wide line may run out of processor time first. Its uplink then shows no queue, and invites more children.
//
// Signal: the node is swamped: its timers wait for a processor, and the pieces that it relays wait for the node.
// Action: it affords no more lanes than it feeds then, and ever fewer while that lasts. Otherwise it slowly affords more.
// Bound: it does not go far below its load, so that the children who must leave can do so first, nor below leastLanes.
// It settles because each child that leaves frees time, and they come back a seventh as fast.

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/dissemination/gossip"
)

const (
	// The lanes change by a factor of e: down in hostFallIn, and up in hostRiseIn.
	hostFallIn, hostRiseIn = 1500 * time.Millisecond, 10 * time.Second
	leastLanes, leastKept  = 2, 0.6
	// A node sheds children once it feeds hostLeeway times what it affords.
	hostLeeway = 1.2
)

// host holds the lanes that the node affords as of the time at. They are endless until it has been swamped.
type host struct {
	lanes float64
	at    time.Duration
}

func (h *host) tune(v *gossip.View) float64 {
	if h.lanes == 0 {
		*h = host{math.Inf(1), v.Now}
	}
	elapsed, load := float64(v.Now-h.at), float64(v.Load)/100
	h.at = v.Now
	if v.Swamped {
		fewer := min(h.lanes*math.Exp(-min(elapsed/float64(hostFallIn), 1)), load)
		h.lanes = max(fewer, min(h.lanes, leastKept*load), leastLanes)
	} else {
		h.lanes *= math.Exp(elapsed / float64(hostRiseIn))
	}
	return h.lanes
}
