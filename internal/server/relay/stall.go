package relay

// A reader may wait for ever for a command that does not exist, and through a partition. It
// does not for one that exists, at a node that hears the cores, whatever keeps that from it.

import (
	"fmt"
	"maps"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// leastStallPatience is how long a reader waits at a node that takes in nothing.
const leastStallPatience = 30 * stream.DeliveryDeadline

// stall is a wait for a command that exists. It belongs to the index and not to a
// cursor, since a caller of Read has a new cursor for each call.
type stall struct {
	since, seenAt time.Duration
	// bytesIn is what the node had taken in when the wait began.
	bytesIn uint64
	// late is set once the wait has broken the promise, and hopeless once its readers are to be ended.
	late, hopeless bool
}

// stallPatience grows with the bytes that a node has taken in meanwhile, since
// they may be the block itself, on the thinnest line.
func stallPatience(bytesIn uint64) time.Duration {
	return leastStallPatience + time.Duration(min(bytesIn, stream.MaxBodyBytes))*subscribe.SlowestBlock/stream.MaxBodyBytes
}

func (r *Relay) watchStalls() {
	for wake.After(r.life, stream.DeliveryDeadline/4) == nil {
		now := r.lock()
		late := r.judgeStalls(now)
		r.unlock()
		if late > 0 {
			r.config.Node.Logger().Warn("a reader waits for a command that the cores have committed", "index", late)
		}
	}
}

// judgeStalls returns an index whose wait has just become late, or 0. The caller holds the mutex.
func (r *Relay) judgeStalls(now time.Duration) (late uint64) {
	if r.outOfTouch(now) {
		clear(r.stalls)
		return 0
	}
	counters := r.counters()
	bytesIn := counters.BytesIn - counters.DuplicateBytes
	for _, c := range r.cursors {
		index := c.awaited.Load()
		if index == 0 || index >= r.nextIndex {
			continue
		}
		s := r.stalls[index]
		if s == nil {
			s = &stall{since: now, bytesIn: bytesIn}
			r.stalls[index] = s
		}
		if s.seenAt = now; !s.late && now-s.since >= stream.DeliveryDeadline {
			s.late, late = true, index
		}
		if s.hopeless = now-s.since >= stallPatience(bytesIn-min(s.bytesIn, bytesIn)); s.hopeless {
			c.givenUp.Store(index)
			c.wake.Raise()
		}
	}
	maps.DeleteFunc(r.stalls, func(_ uint64, s *stall) bool { return s.hopeless || now-s.seenAt > subscriptions.PollerPause })
	return late
}

// stalled reports whether readers have waited for an index for longer than promised, though it exists.
func (r *Relay) stalled(index uint64) bool {
	r.lock()
	defer r.unlock()
	s := r.stalls[index]
	return s != nil && s.late
}

// hopeless returns the error for a reader that has waited too long, or nil.
func (c *cursor) hopeless(at subscribe.Position) error {
	if !c.givenUp.CompareAndSwap(at.Index, 0) {
		return nil
	}
	return fmt.Errorf("index %d: %w", at.Index, subscribe.ErrStalled)
}
