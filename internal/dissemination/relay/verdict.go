package relay

// A verdict ends a reader, and makes it skip or undo commands. A restore can overturn any, so only
// a node that hears the cores gives one. It shows the tick that the verdict rests on.

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// hear notes word from the cores. The caller holds the mutex.
func (r *Relay) hear(now time.Duration) {
	if r.source == nil && r.heardAt != 0 && r.outOfTouch(now) {
		r.sureAt = now + rivalPatience // What ends a silence may be as old as that.
	}
	r.heardAt = now
}

// withholds reports whether an error is a verdict that the node cannot vouch for now.
func (r *Relay) withholds(at subscribe.Position, err error) bool {
	if err == nil || stream.IsChunk(at.Index) || !subscribe.IsVerdict(err) {
		return false
	}
	now := r.lock()
	defer r.unlock()
	_, undo := errors.AsType[*subscribe.EpochError](err) // Every restore ends a silence, and its readers must hear at once.
	return r.outOfTouch(now) || now < r.sureAt && !undo
}

// evidence returns the tick that bears a verdict out, if any does.
func (r *Relay) evidence(verdict error) stream.Tick {
	r.lock()
	defer r.unlock()
	if _, is := errors.AsType[*subscribe.TrimmedError](verdict); is {
		return r.trimTick
	}
	if _, is := errors.AsType[*subscribe.LostError](verdict); is {
		return r.lossTick
	}
	if r.tick.Branch != r.branch { // a block has told of the branch first
		return stream.Tick{}
	}
	return r.tick
}
