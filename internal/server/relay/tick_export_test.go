package relay

import (
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// TickIn returns the tick in a frame, or nil.
func TickIn(frame []byte) *stream.Tick {
	f, _ := parseFrame(frame)
	return f.tick
}

// MissDeadline makes the relay's timer overdue, as a pause of its process does.
func (r *Relay) MissDeadline(by time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timerDue -= by
}

// LastTick returns the newest that the relay has.
func (r *Relay) LastTick() stream.Tick {
	r.lock()
	defer r.unlock()
	return r.tick
}

// Remind hands the relay a tick, as a neighbor would.
func (r *Relay) Remind(t stream.Tick) {
	now := r.lock()
	defer r.unlock()
	r.receiveTick(now, t)
}
