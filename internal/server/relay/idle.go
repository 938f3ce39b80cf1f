package relay

// Empty blocks carry the time of an idle stream. Only the newest is of use, so a
// subscriber gets that one, however many lie between two commands.

import (
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// noteIdle takes each signed block of the relay's epoch. The caller holds the mutex.
func (r *Relay) noteIdle(block *stream.Signed) {
	if block.Number >= r.head {
		r.progress.SetTime(block.Time)
	}
	if block.Count > 0 || block.Parts > 1 || block.Time == 0 || r.idle != nil && r.idle.Epoch == block.Epoch && r.idle.Number >= block.Number {
		return
	}
	r.idle = block.Clone() // Its body has requests to register.
	r.signalCursors()
}

// idle returns the newest empty block, once, if the subscriber has all before it.
func (c *cursor) idle(at subscribe.Position) *stream.Signed {
	r := c.relay
	r.lock()
	defer r.unlock()
	block := r.idle
	if ok, _ := r.admits(at); !ok || block == nil || block == c.idled || block.Epoch != r.epoch || block.FirstIndex != at.Index {
		return nil
	}
	c.idled = block
	return block
}
