package core

// A core is judged by its progress, since a disk that hangs gives no error and a core that gets
// nothing decided still answers. The verdict is for operators. It sends no client away: where all
// disks or links are merely slow, there is no better core to go to.

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/stream"
)

// stallAfter is how long work may stand still before the core says so.
const stallAfter = stream.DeliveryDeadline

// work follows something that is done in order.
type work struct {
	done    uint64
	movedAt time.Duration
	stalled bool
}

func (w *work) note(now time.Duration, done, due uint64) {
	if done >= due || done != w.done {
		w.done, w.movedAt = done, now
	}
	w.stalled = now-w.movedAt > stallAfter
}

// stalls has the state of the disk, the leader's slots, and the core's own batches.
type stalls struct {
	hung           bool
	slots, batches work
}

func (s *stalls) note(v *paxos.View) {
	leader, _ := v.Leader()
	s.hung = v.Me().Hung
	s.slots.note(v.Now, v.Me().Applied, v.Peers[leader].Proposed)
	s.batches.note(v.Now, v.Me().Closed, v.Me().Have[v.Self])
}

const catchingUp = "catching up with the other cores"

// isBehind reports whether this core lacks too much of the log to add a vote soon.
func isBehind(v *paxos.View) bool { return v.Me().Opinion.Parent != 0 || v.Lag > 2*lostFor }

// whyStalled returns "" if all work moves.
func (c *Core) whyStalled(v *paxos.View) string {
	s := &c.standing.stalls
	switch {
	case s.hung:
		return "the disk hangs or is far too slow: a write has waited for over 2 s, and the core's votes wait with it; check the disk"
	case isBehind(v):
		return catchingUp
	case !s.slots.stalled && !s.batches.stalled:
		return ""
	case v.Missed() != 0:
		return "commits wait for cores that are catching up: " + c.list(v.Missed()) + "; to end that sooner, bring back a core that is down"
	}
	return "commands have waited for over 2 s with none decided; check the other cores' disks, and the links between the cores"
}
