package agree

import (
	"time"

	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// throttle acts while links are thin: no majority can be had without one that has
// a price. It holds clients back, so that the queues on them stay short.
type throttle struct {
	// openBytes is what the core may keep open, or 0 while links have room.
	openBytes float64
	// target is the commit time to aim for.
	target time.Duration
}

// committed moves the window by the share by which a commit missed the target, so
// that it reaches the right size within a few commit times.
func (h *throttle) committed(took time.Duration, bytes int) {
	if h.openBytes > 0 {
		h.openBytes += float64(bytes) * max(1-float64(took)/float64(h.target), -0.5)
	}
}

// plan takes the time of a commit without queues. The target adds standsFor. A window
// that is not used stops at half the promise of the core's own rate, or a few batches.
func (h *throttle) plan(thin bool, unqueued time.Duration, bytesPerSecond float64) {
	if !thin {
		*h = throttle{}
		return
	}
	const leastBytes, idleBytes = sequencer.MaxSlotBytes / 8, 4 * sequencer.MaxSlotBytes
	h.target = unqueued + standsFor
	most := max(bytesPerSecond*max(stream.Promise/2, 2*h.target).Seconds(), idleBytes)
	if h.openBytes == 0 {
		h.openBytes = most / 2
	}
	h.openBytes = max(min(h.openBytes, most), leastBytes)
}
