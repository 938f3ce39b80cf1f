package submit

import (
	"fmt"
	"slices"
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
//     all later commands would be off by one, and the last be committed twice. Or a
//     Submit of the predecessor's timed out and was committed, as were later commands.
//     An application that counts its commits then resumes one number too low.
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
	// matched holds the numbers whose commands were recognized.
	matched map[uint64]bool
	// joined says that a command which this client sent has been committed.
	joined bool
	// looksBack says that a command was not under its number. Only then are those before at asked for, which take 100 KB.
	looksBack bool
}

func (r *resumption) recallFrom() uint64 {
	if r.looksBack {
		return 1
	}
	return r.at
}

// lacksEarlier reports whether the cores may remember numbers before those that are recalled.
func (c *Client) lacksEarlier() bool {
	first := c.recalled.GetFirstSeq()
	return first == c.resumed.at && first > 1 && len(c.recalled.GetIndexes()) < sequencer.RetryWindow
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
		if !r.joined {
			c.window.alone, c.window.inherited = next, next+sequencer.RetryWindow
		}
		c.policy.Answered(time.Since(c.started), 0)
		c.wakeWriter()
	}
}

// probeAgain has a resumed client learn anew what is committed. Its predecessor's attempts may
// be ordered long after the first probe, and ahead of its own. So its first command goes
// alone, and it sends no other until it has seen what came before that one.
func (c *Client) probeAgain() {
	r, w := &c.resumed, &c.window
	r.next, r.probe, r.probing = 0, NewProbe(), true
	w.alone, w.attempted, w.cursor = 0, false, w.base
	c.wakeWriter()
}

// passAlone probes again once the number of the command that goes alone is used.
func (c *Client) passAlone() {
	if w := &c.window; w.alone != 0 && w.base > w.alone {
		c.resumed.joined = w.attempted
		c.probeAgain()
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
	if end, known := recalledEnd(recalled), recalledEnd(c.recalled); end > known || end == known && recalled.GetFirstSeq() < c.recalled.GetFirstSeq() {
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
			c.match(cmd, w.base, at)
		case w.attempted:
			c.conflict(cmd, at)
			return
		case c.resuming() && c.lacksEarlier():
			c.resumed.looksBack = true
			return
		default:
			c.settleMisplaced(cmd, at)
		}
		c.finish(w.shiftAnswered(c.finished))
	}
}

// match ends a command as the one that is committed under a recalled number.
func (c *Client) match(cmd *command, seq uint64, at time.Time) {
	if c.resuming() {
		c.resumed.matched[seq] = true
	}
	cmd.result.Seq = seq
	cmd.end(c.recalled.GetIndexes()[seq-c.recalled.GetFirstSeq()], nil, at)
}

// settleMisplaced ends the oldest command, which is not the one that is committed under its number.
// If an earlier number has its bytes, the application has not counted that one. The number here is then
// of a command that it has counted, and is passed over. Otherwise the number goes to the next command.
func (c *Client) settleMisplaced(cmd *command, at time.Time) {
	w, first := &c.window, c.recalled.GetFirstSeq()
	digest, whole := sequencer.DigestOf(cmd.data), first == 1
	for i, d := range slices.Backward(c.recalled.GetDigests()[:w.base-first]) {
		seq := first + uint64(i)
		if c.resuming() && sequencer.Digest(d) == digest && !c.resumed.matched[seq] {
			c.match(cmd, seq, at)
			return
		}
		whole = whole && sequencer.Digest(d).Known()
	}
	w.rotate(0)
	c.finish(w.refuse(1, ErrConflict, at, c.finished))
	if c.resuming() && !whole { // it may have a number that is no longer remembered
		cmd.result.Err = &UnknownError{Client: c.id, Cause: ErrConflict}
	}
}

func recalledEnd(r *v1.Recalled) uint64 {
	return r.GetFirstSeq() + uint64(min(len(r.GetIndexes()), len(r.GetDigests())))
}

// conflict ends a client whose id another process is using too, unless that may be its predecessor.
func (c *Client) conflict(cmd *command, at time.Time) {
	if c.resumed.at != 0 && !c.resumed.joined {
		c.probeAgain()
		return
	}
	cmd.answered, cmd.result = true, Result{At: at, Err: refusal(ErrConflict)}
	c.fail(ErrConflict)
}
