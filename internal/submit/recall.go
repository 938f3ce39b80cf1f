package submit

import (
	"fmt"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/tune/route"
)

// A client has two reasons to ask the cores what is committed under its numbers,
// rather than to send its commands and see:
//
//   - They refuse every attempt, and some earlier one may have been logged.
//   - It has resumed. Its predecessor may have given the number of a refused command
//     to the next, and crashed before it had stored that refusal. Sent as they come,
//     all later commands would be off by one, and the last be committed twice.
//
// Everything in this file runs with Client.mu held.

// recallEvery is how often a client asks again.
const recallEvery = stream.Promise / 20

// resumption is what a resumed client must learn before it sends a command.
type resumption struct {
	// at is the sequence number that the client began with.
	at uint64
	// next is the one that the cores expected of the probe, or 0 before its verdict.
	next  uint64
	probe Probe
	// probing says that the probe is to be sent.
	probing bool
}

// resuming reports whether the oldest number in the window may be a predecessor's.
func (c *Client) resuming() bool {
	return c.resumed.at != 0 && (c.resumed.next == 0 || c.window.base < c.resumed.next)
}

func (c *Client) probed(next uint64) {
	switch r := &c.resumed; {
	case r.next != 0:
	case next < r.at:
		c.fail(fmt.Errorf("%w: it resumed at %d, and the cores expect %d", ErrSequenceGap, r.at, next))
	default:
		r.next, c.recallAt = next, 0
		c.policy.Answered(time.Since(c.started), 0)
		c.wakeWriter()
	}
}

// askToRecall asks if that is called for, and returns when to call it again at the latest.
func (c *Client) askToRecall(now time.Duration, plan route.Plan) (wake time.Duration) {
	if c.id == 0 || len(c.window.commands) == 0 || !plan.Refuse && c.window.base >= c.resumed.next {
		return plan.Wake
	}
	if now >= c.recallAt {
		c.recallAt = now + recallEvery
		for _, l := range c.links {
			if l.place == c.use || l.state == route.Refusing {
				l.recall = true
				l.wake.Raise()
			}
		}
	}
	return min(plan.Wake, c.recallAt)
}

// learn takes in what a core recalls.
func (c *Client) learn(recalled *v1.Recalled, at time.Time) {
	if recalledEnd(recalled) > recalledEnd(c.recalled) {
		c.recalled = recalled
	}
	if recalledEnd(c.recalled) < c.resumed.next { // the core lags, or the client has been forgotten since
		c.resumed.probing = true
		c.wakeWriter()
	}
	c.settleRecalled(at)
}

// settleRecalled ends the oldest commands, as far as their numbers are known to be used.
func (c *Client) settleRecalled(at time.Time) {
	w, known := &c.window, c.recalled
	for len(w.commands) > 0 && c.failure == nil && w.base < recalledEnd(known) {
		cmd, i := w.commands[0], w.base-known.GetFirstSeq()
		switch {
		case cmd.answered:
		case w.base < known.GetFirstSeq() || !sequencer.Digest(known.GetDigests()[i]).Known():
			cmd.end(0, ErrExpired, at)
		case sequencer.Digest(known.GetDigests()[i]) == sequencer.DigestOf(cmd.data):
			cmd.end(known.GetIndexes()[i], nil, at)
		case !w.attempted:
			w.rotate(0)
			c.finish(w.refuse(1, ErrConflict, at, c.finished))
			continue
		default:
			c.conflict(cmd, at)
			return
		}
		c.finish(w.shiftAnswered(c.finished))
	}
}

func recalledEnd(r *v1.Recalled) uint64 {
	return r.GetFirstSeq() + uint64(min(len(r.GetIndexes()), len(r.GetDigests())))
}

// conflict ends a client whose id another process is using too.
func (c *Client) conflict(cmd *command, at time.Time) {
	cmd.answered, cmd.result = true, Result{At: at, Err: refusal(ErrConflict)}
	c.fail(ErrConflict)
}
