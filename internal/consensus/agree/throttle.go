package agree

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A throttled core keeps open at least leastBytes, and may always grow to idleBytes.
	leastBytes, idleBytes = sequencer.MaxSlotBytes / 8, 4 * sequencer.MaxSlotBytes
	// The window grows slowGrowth times as slowly once commits meet a queue.
	slowGrowth = 8
)

// throttle holds clients back while commits need a link that has a price, so that
// overload queues in the clients and not on the link.
type throttle struct {
	// openBytes is what the core may keep open, or 0 while links have room.
	openBytes float64
	// target is the longest commit time to put up with.
	target time.Duration
	// stalled is how much of a commit time may be a wait for processors.
	stalled  time.Duration
	quickest estimate.Least
	// wasCut says that the window has made a line overflow.
	wasCut bool
}

// committed moves the window by the share by which a commit missed the target, so
// that it reaches the right size within a few commit times.
func (h *throttle) committed(now, took time.Duration, bytes int) {
	if h.openBytes == 0 {
		return
	}
	gain := max(1-float64(took)/float64(h.target), -0.5)
	if queue := took - h.quickest.Add(now, took, stream.DeliveryDeadline); gain > 0 && (queue > 2*leastPrice+h.stalled || h.wasCut) {
		gain /= slowGrowth
	}
	h.openBytes += gain * float64(bytes)
}

// cut answers an overflow.
func (h *throttle) cut() { h.openBytes, h.wasCut = h.openBytes/2, true }

// plan takes the time of a commit without queues. The target adds standsFor. A window
// that is not used stops at half the promise of the core's own rate. A late core starts
// over, since its clients have a backlog to send.
func (h *throttle) plan(thin, late bool, unqueued, stalled time.Duration, bytesPerSecond float64) {
	if !thin {
		*h = throttle{}
		return
	}
	h.target, h.stalled = unqueued+stalled+standsFor, stalled
	most := max(bytesPerSecond*max(stream.DeliveryDeadline/2, 2*h.target).Seconds(), idleBytes)
	switch {
	case late:
		h.openBytes = 2 * leastBytes
	case h.openBytes == 0:
		h.openBytes = most / 2
	}
	h.openBytes = max(min(h.openBytes, most), leastBytes)
}
