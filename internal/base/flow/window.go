// Package flow estimates one direction of one link: how much may be under way on
// it, and how long an answer may take. It is pure: the caller passes in the time.
package flow

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

// standingFor is how long, beyond a round trip, a queue must last to count as
// standing. A burst or a lost packet passes sooner.
const standingFor = 50 * time.Millisecond

// Window bounds the bytes under way, so that the queue which they meet stays near
// a target. The zero value allows nothing beyond the caller's own floor.
//
// Signal: the queueing delay that an acknowledged message met. Action: above the
// target, the window shrinks to what would have met just the target; below it,
// the window may double. It settles because each step starts from the bytes that
// were under way when that message left, so late news is never acted on twice.
type Window struct {
	bytes    int
	queues   estimate.Least
	standing time.Duration
	shrunkAt time.Duration
}

// WindowOf returns a Window that starts at so many bytes.
func WindowOf(bytes int) Window { return Window{bytes: bytes} }

// Sample is what one acknowledgment tells.
type Sample struct {
	// FlightBytes were under way once the acknowledged message had been sent.
	FlightBytes int
	// Queue is how much longer it took than on an empty path.
	Queue time.Duration
	// RoundTrip is that of the empty path.
	RoundTrip time.Duration
}

// Acked adjusts the window.
func (w *Window) Acked(now time.Duration, s Sample, target time.Duration) {
	w.standing = w.queues.Add(now, s.Queue, s.RoundTrip+standingFor)
	flight := float64(s.FlightBytes)
	if w.standing > target {
		w.shrunkAt = now
		w.bytes = int(flight * float64(s.RoundTrip+target) / float64(s.RoundTrip+w.standing))
	} else if s.Queue < target {
		w.bytes = max(w.bytes, int(flight*(2-float64(s.Queue)/float64(target))))
	}
}

// Bytes returns how much may be under way.
func (w *Window) Bytes() int { return w.bytes }

// ShrunkAt returns when a standing queue last made it shrink, or 0.
func (w *Window) ShrunkAt() time.Duration { return w.shrunkAt }

// Standing returns the least queueing delay of late.
func (w *Window) Standing() time.Duration { return w.standing }
