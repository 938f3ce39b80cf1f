package relay

// A verdict ends a reader, and makes it skip or undo commands. A restore can overturn any, so only
// a node that hears the cores gives one. It shows the tick that the verdict rests on.

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// trust is what a receiver's word from the cores is worth. The first may be any node's last, however
// old, and so may what ends a silence. So more must keep coming until sureAt.
type trust struct {
	heard  bool
	sureAt time.Duration
	// starting says that there has been no silence since the first.
	starting bool
	// lead is how far the ticks' stamps were ahead of the node's own timer, before the last silence.
	lead time.Duration
}

// noteStamp follows hear, for a tick.
func (t *trust) noteStamp(now time.Duration, stamp uint64) {
	if t.starting || now >= t.sureAt {
		t.lead = time.Duration(stamp) - now
	}
}

// isRecent reports whether a stamp has moved on by as much time as has passed. That of a tick which has waited out a silence has not.
func (t *trust) isRecent(now time.Duration, stamp uint64) bool {
	return now+t.lead-time.Duration(stamp) <= stream.DeliveryDeadline
}

// hear notes word from the cores. The caller holds the mutex.
func (r *Relay) hear(now time.Duration) {
	switch t := &r.trust; {
	case r.source != nil:
	case !t.heard:
		*t = trust{heard: true, sureAt: now + rivalPatience, starting: true}
	case r.outOfTouch(now):
		t.sureAt, t.starting = now+rivalPatience, false
	}
	r.heardAt = now
}

// hasOnlyFirstWord reports whether nothing has borne out a receiver's first.
func (r *Relay) hasOnlyFirstWord() bool {
	t := r.trust
	return t.starting && t.sureAt != 0 && r.heardAt-(t.sureAt-rivalPatience) < tickInterval/2
}

// hearCore takes a core's Status, which follows its tick. That of a core in touch is no older than the receiver.
func (t *trust) hearCore(s *gossip.Status) {
	if t.starting && isInTouch(s) {
		t.sureAt = 0
	}
}

func isInTouch(core *gossip.Status) bool { return len(core.Offers) > 0 && core.Offers[0][0].Fed }

// withholds reports whether an error is a verdict that the node cannot vouch for now.
func (r *Relay) withholds(at subscribe.Position, err error) bool {
	if err == nil || stream.IsChunk(at.Index) || !subscribe.IsVerdict(err) {
		return false
	}
	now := r.lock()
	defer r.unlock()
	// Every restore ends a silence, and its readers must hear at once.
	urgent := history.Refuses(err) && !r.trust.starting && r.trust.isRecent(now, r.tick.Stamp)
	return r.outOfTouch(now) || r.source == nil && !r.trust.heard || now < r.trust.sureAt && !urgent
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
