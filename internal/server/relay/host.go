package relay

import (
	"math/rand/v2"
	"runtime"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/gossip"
)

// timerResolution is how late the runtime serves a timer on an idle host.
const timerResolution = time.Millisecond

// timeHost measures the wait for a processor, as how much longer a sleep takes than it should.
func (r *Relay) timeHost() {
	for {
		sleep := gossip.TimeHostEvery/2 + rand.N(gossip.TimeHostEvery)
		due := time.Now().Add(sleep)
		if wake.After(r.life, sleep) != nil {
			return
		}
		// The runtime runs whatever a timer wakes before all else, so a node's backlog would not show.
		runtime.Gosched()
		r.noteHostDelay(max(time.Since(due)-timerResolution, 0))
	}
}

// noteHostDelay tells the machine, and lets the sockets take what keeps the line busy through such waits.
func (r *Relay) noteHostDelay(wait time.Duration) {
	r.lock()
	defer r.unlock()
	r.machine.NoteHostDelay(wait)
	bytes := r.machine.StallBytes()
	for _, l := range r.links {
		l.HoldUnsent(bytes)
	}
}
