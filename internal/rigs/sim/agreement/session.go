package agreement

// In a run with faults, half of the clients are applications with a session, which crash. The next process gives
// other bytes to the numbers that it is told are free, while its predecessor's attempts and
// openings are still under way. So whatever gets past a turn shows as a wrong command.

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/sequencer"
)

// crash ends an application's process. Only its name and its id are left, and it sends all once more, some time later.
func (c *client) crash() {
	w, last := c.w, c.unanswered()
	w.After(w.upTo(2*time.Second), func() { c.travel(c.deliverTo(pick(w.rng, w.cores...), last)) })
	c.origin, c.open = nil, nil
	c.askToReplace(0)
}

func (c *client) askToReplace(turn uint64) {
	c.opening = &sequencer.Opening{Request: c.w.rng.Uint64(), Name: c.name, Client: c.id, Replaces: turn}
	c.resend()
}

// hearOpening takes the verdict on the client's latest opening.
func (c *client) hearOpening(o sequencer.Outcome) {
	switch {
	case o.Verdict == sequencer.Forgotten && c.id == 0 && c.w.check.rolledBack: // It accepts the restore.
		c.id = o.Client
		c.askToReplace(o.Turn)
	case o.Verdict == sequencer.Superseded:
		c.askToReplace(o.Turn)
	case o.Verdict == sequencer.Registered:
		c.checkLastSeq(o)
		c.origin = &sequencer.Origin{Client: o.Client, Turn: o.Turn, Call: o.Seq}
		c.id, c.lastSeq = o.Client, o.Index
	default:
		c.w.fail(ExactlyOnce, "the session of client %d cannot be opened: %+v", c.id, o)
	}
}

// checkLastSeq requires that a process is told exactly what its predecessors have used.
func (c *client) checkLastSeq(o sequencer.Outcome) {
	if o.Index > 0 && c.id != o.Client {
		c.w.fail(OneHistory, "client %d goes on in the session %d of another history, and is not told", c.id, o.Client)
	}
	if c.w.check.rolledBack {
		return
	}
	used := func(seq uint64) bool {
		cmd := c.w.check.commands[commandName{o.Client, seq}]
		return cmd != nil && cmd.used()
	}
	if (o.Index > 0 && !used(o.Index)) || used(o.Index+1) {
		c.w.fail(ExactlyOnce, "client %d is told %d, which is not its last number", o.Client, o.Index)
	}
	if o.Index > 0 {
		c.w.result.Reopened++
	}
}
