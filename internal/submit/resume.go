package submit

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/sequencer"
)

// An application resumes with the count of the commits that it has stored, and sends again
// the commands of which it has stored no end. So for each used number from there on, one of
// those commands is committed, and the others before the last of them were refused. The client
// sends nothing until it has found them all, and has shut its predecessors out.
//
// As a rule a command is under the number that it gets. If not, either it was refused, and its
// number went to the next; or it is under an earlier number, which the application did not count
// because its Submit timed out. To take one for the other would repeat a command or lose one. The
// bytes and the predecessors' trail rule out one of the two, or else the client ends.
//
// A refused command may have a twin before it, or a retry after it. Then it is found under the retry's
// number, which does no harm, and the retry is the one left over. A later process sees that
// one's own number as a twin, and every number from there to its place is in a run of retries.
//
// All that holds only for what predecessors have committed. So a client probes once before it is
// ready, and ranks above the block of that probe. A process that began after it ranks higher, and if
// such a one has taken over, the client ends. While the cores refuse probes, it goes by the process
// that they recall, and takes its rank from the first probe that is ordered.
//
// Everything in this file runs with Client.mu held.

// resumption is what a resumed client must learn before it sends a command.
type resumption struct {
	// at is the sequence number that the client began with.
	at uint64
	// next is the one that the cores expected of the probe, or 0 before its verdict.
	next  uint64
	probe Probe
	// probing says that the probe is to be sent.
	probing bool
	// before is the highest process that counts as a predecessor, or 0 until the cores have
	// answered. ranked says that a probe was ordered, so that the client's own is the next.
	before uint64
	ranked bool
	// unmoved is the number that the cores expected of the first probe, if they are of a release that names
	// no block. A dead predecessor's late takeover looks like a successor there, so only one that has committed counts.
	unmoved uint64
	// matched holds the numbers whose commands were recognized.
	matched map[uint64]bool
	// looksBack says that a command was not under its number. Only then are the earlier ones asked for.
	looksBack bool
}

// resuming reports whether the oldest number in the window may be a predecessor's.
func (c *Client) resuming() bool {
	return c.resumed.at != 0 && (c.window.trail.Process == 0 || c.resumed.next == 0 || c.window.base < c.resumed.next)
}

// meet takes in the latest process that a core knows of, and ends the client if that is a successor.
func (c *Client) meet(process uint64) {
	if r := &c.resumed; r.before == 0 {
		r.before = max(process, 1) // the cores may have yet to hear from the first
		c.policy.Answered(time.Since(c.started), 0)
		c.broadcast()
	} else if process > max(r.before, c.window.trail.Process) {
		c.fail(errSuperseded)
	}
}

// probeAgain leaves the question to a new probe, which goes with the next command.
func (r *resumption) probeAgain() { r.next, r.probe, r.probing = 0, NewProbe(), true }

// disowned ends a client whose id the cores do not accept. Its commands are to hear of that, and not Ready.
func (c *Client) disowned(cause error) {
	if c.known() || len(c.window.commands) > 0 {
		c.fail(cause)
		return
	}
	c.meet(0)
	c.resumed.probeAgain()
}

func (c *Client) probed(next, process, block uint64) {
	r, w := &c.resumed, &c.window
	if r.next != 0 {
		return
	}
	if next == r.unmoved && w.trail.Process == 0 {
		r.before = max(r.before, process)
	}
	if c.meet(process); !r.ranked {
		if r.before, r.ranked = max(r.before, block), true; block == 0 {
			r.unmoved = next
		}
	}
	switch {
	case c.failure != nil:
	case len(w.commands) == 0 && w.base == r.at:
		r.probeAgain()
	case next < r.at:
		c.fail(fmt.Errorf("%w: it resumed at %d, and the cores expect %d", ErrSequenceGap, r.at, next))
	default:
		r.next, c.recallAt, w.inherited = next, 0, next+sequencer.RetryWindow
		w.trail.inherited = next - 1
		c.policy.Answered(time.Since(c.started), 0)
		c.wakeWriter()
	}
}

// takeOver probes again as the next process, once the client has a command that is not
// committed. The predecessors' attempts may be ordered at any time, but count only up to that probe.
func (c *Client) takeOver() {
	r, w := &c.resumed, &c.window
	if w.trail.Process == 0 && r.next != 0 && w.base >= r.next && len(w.commands) > 0 {
		w.trail.Process = r.before + 1
		r.probeAgain()
	}
}

// settleMisplaced ends the oldest command, which is not the one that is committed under its number.
// If it was refused, that number goes to the next command. If it is under an earlier
// one, the number here is of a command that the application has counted, and is passed over.
func (c *Client) settleMisplaced(cmd *command, at time.Time) {
	w, known := &c.window, &c.recalled
	left := known.sender
	if left.Process == 0 {
		left = sequencer.AnySender(known.end() - 1)
	}
	var twins int
	var twin, forgotten uint64 = 0, known.first - 1
	for i, command := range known.commands[:w.base-known.first] {
		if seq := known.first + uint64(i); !command.Digest.Known() {
			forgotten = seq
		} else if command.Digest == cmd.digest && !c.resumed.matched[seq] {
			twins, twin = twins+1, seq
		}
	}
	mayBeForgotten := left.TimedOutBy(forgotten)
	mayBeCommitted, mayBeRefused := twins > 0 || mayBeForgotten, left.RefusedAt > forgotten
	if twins > 0 {
		mayBeRefused = twin <= left.TwinAt || left.Retried.MayHold(twin, w.base-1)
	}
	switch {
	case mayBeCommitted && mayBeRefused:
		c.fail(errAmbiguous)
	case twins == 1 && !mayBeForgotten:
		c.match(cmd, twin, at)
	case mayBeCommitted:
		cmd.end(0, ErrExpired, at)
	case cmd.abandoned:
		c.fail(errRefusedUnheard)
	default:
		w.rotate(0)
		if c.finish(w.refuse(1, ErrConflict, at, c.finished)); forgotten != 0 {
			cmd.result.Err = &UnknownError{Client: c.id, Cause: ErrConflict}
		}
	}
}
