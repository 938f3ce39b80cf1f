package relay

// Ticks name the commands that a reader has lately wanted and no core has any more.

import (
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// lossStands is how long word of a loss counts. A core renews it when it is next asked for those commands.
const lossStands = 2 * tickInterval

// loss is such word, as of a time.
type loss struct {
	stream.Indexes
	heardAt time.Time
}

// Lose tells the fleet that no core has some commands. It never blocks.
func (r *Relay) Lose(lost stream.Indexes) {
	now := r.lock()
	defer r.unlock()
	if r.hearLoss(lost); r.source.wasLive && !r.closed {
		r.source.tick(now)
	}
}

// hearLoss takes a core's word, which may be none. The caller holds the mutex.
func (r *Relay) hearLoss(lost stream.Indexes) {
	if lost != (stream.Indexes{}) {
		r.loss.Store(&loss{lost, time.Now()})
		r.signalCursors()
	}
}

// lost returns the commands that are lately said to be lost, if any.
func (r *Relay) lost() stream.Indexes {
	if l := r.loss.Load(); l != nil && time.Since(l.heardAt) < lossStands {
		return l.Indexes
	}
	return stream.Indexes{}
}

// explain takes why a reader has got no block, if anything says why, and puts a loss in its place.
func (c *cursor) explain(at subscribe.Position, err error) error {
	r := c.relay
	lost := r.lost()
	if lost.First == 0 || at.Index < lost.First || at.Index > max(lost.Next, lost.First) {
		return err
	}
	now := r.lock()
	defer r.unlock()
	if admitted, _ := r.admits(at); !admitted {
		return err
	}
	if at.Index >= lost.Next { // It lacks only blocks without commands, if any.
		r.machine.SkipEmpty(now, c.id)
		return err
	}
	c.abandon(at)
	return &subscribe.LostError{Index: at.Index, Next: lost.Next}
}
