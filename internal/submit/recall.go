package submit

import (
	"slices"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/tune/route"
)

// A client has two reasons to ask the cores what is committed under its numbers,
// rather than to send its commands and see: they refuse every attempt, and some
// earlier one may have been logged; or it has resumed.
//
// Everything in this file runs with Client.mu held.

const (
	// recallEvery is how often a client asks for news, and recallPatience how long it waits for an answer.
	recallEvery    = stream.Promise / 20
	recallPatience = stream.Promise / 2
	// recallPage is how many commands it asks for at a time. They take 3 KB, so that no pong waits long behind them.
	recallPage = 256
)

// recollection holds committed commands with consecutive numbers.
type recollection struct {
	first    uint64
	commands []sequencer.Remembered
	// oldest is the first number that the cores remember.
	oldest uint64
	sender sequencer.Sender
}

func (r *recollection) end() uint64 { return r.first + uint64(len(r.commands)) }

// add takes in a page, and reports whether it had news. A later one that does not join on replaces all.
func (r *recollection) add(page recollection) (news bool) {
	first, end := r.first, r.end()
	r.oldest, r.sender = max(r.oldest, page.oldest), r.sender.Join(page.sender)
	switch {
	case len(page.commands) == 0 || page.end() < first:
		return false
	case page.first > end:
		r.first, r.commands = page.first, page.commands
		return true
	}
	if page.end() > end {
		r.commands = append(r.commands, page.commands[end-page.first:]...)
	}
	if page.first < first {
		r.first, r.commands = page.first, slices.Concat(page.commands[:first-page.first], r.commands)
	}
	return r.first < first || r.end() > end
}

func readPage(r *v1.Recalled) recollection {
	page := recollection{first: r.GetFirstSeq(), oldest: r.GetOldestSeq(), sender: DecodeSender(r.GetSender())}
	for i := range min(len(r.GetIndexes()), len(r.GetDigests())) {
		page.commands = append(page.commands, sequencer.Remembered{Index: r.GetIndexes()[i], Digest: sequencer.Digest(r.GetDigests()[i])})
	}
	return page
}

// lacksEarlier reports whether the cores remember numbers before those that are recalled.
func (r *recollection) lacksEarlier() bool { return r.oldest != 0 && r.first > r.oldest }

// recallFrom returns the number at which the next page begins.
func (c *Client) recallFrom() uint64 {
	if known := &c.recalled; c.resumed.looksBack && known.lacksEarlier() {
		return known.first - min(recallPage, known.first-known.oldest)
	}
	return c.window.base
}

// askToRecall asks if that is called for, and returns when to call it again at the latest.
func (c *Client) askToRecall(now time.Duration, plan route.Plan) (wake time.Duration) {
	if c.id == 0 || c.known() && len(c.window.commands) == 0 || !plan.Refuse && c.window.base >= c.resumed.next {
		return plan.Wake
	}
	if now >= c.recallAt {
		c.recallAt = now + recallPatience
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
	page, now := readPage(recalled), at.Sub(c.started)
	if c.resuming() && page.end() > c.resumed.unmoved {
		c.meet(page.sender.Process)
	}
	last := len(page.commands) < recallPage
	if c.recalled.add(page) {
		if c.recallAt = 0; c.resuming() {
			c.policy.Answered(now, 0)
		}
	} else if last {
		c.recallAt = min(c.recallAt, now+recallEvery)
	}
	if last && page.end() < c.resumed.next { // the core lags, or the client has been forgotten since
		c.resumed.probing = true
	}
	c.settleRecalled(at)
	c.wakeWriter()
}

// settleRecalled ends the oldest commands, as far as their numbers are known to be used.
func (c *Client) settleRecalled(at time.Time) {
	w, known := &c.window, &c.recalled
	for len(w.commands) > 0 && c.failure == nil && w.base < known.end() {
		cmd := w.commands[0]
		var committed sequencer.Remembered
		if w.base >= known.first {
			committed = known.commands[w.base-known.first]
		}
		switch {
		case cmd.answered:
		case committed.Digest == cmd.digest:
			c.match(cmd, w.base, at)
		case !committed.Digest.Known():
			cmd.end(0, ErrExpired, at)
		case !c.resuming():
			c.conflict(cmd, at)
		case known.lacksEarlier():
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
	cmd.end(c.recalled.commands[seq-c.recalled.first].Index, nil, at)
}

// conflict ends a client whose id another process is using too.
func (c *Client) conflict(cmd *command, at time.Time) {
	cmd.answered, cmd.result = true, Result{At: at, Err: refusal(ErrConflict)}
	c.fail(ErrConflict)
}
