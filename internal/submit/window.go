package submit

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/sequencer"
)

const (
	// maxWindowBytes is how much a client keeps unanswered before Send waits.
	maxWindowBytes = 16 << 20
	// fullRequestBytes is the size at which a request takes no more commands.
	fullRequestBytes = 128 << 10
)

// command is one submitted command, until its result is handed over.
type command struct {
	data     []byte
	digest   sequencer.Digest
	done     func(Result)
	queuedAt time.Duration
	// attempts counts the sendings that no core has refused. While it is zero
	// the command is in no log, and cannot get into one.
	attempts int
	// abandoned says that the caller has stopped waiting, and will count the command as committed once a later one is.
	abandoned bool
	answered  bool
	result    Result
}

func (c *command) end(index uint64, err error, at time.Time) {
	if !c.answered {
		c.answered, c.result.Index, c.result.Err, c.result.At = true, index, err, at
	}
}

// window holds a client's unanswered commands, whose sequence numbers run from
// base without a hole.
type window struct {
	commands []*command
	bytes    int
	base     uint64
	// cursor is the next to send to the core in use, from base to end.
	cursor uint64
	// inherited is the end of the numbers that an earlier process may have sent.
	inherited uint64
	// trail is what a successor must know of how the commands got their numbers.
	trail trail
	// refused says that some command was refused after it was queued.
	refused bool
	// unreported counts the refusals that the application has yet to hear of. Until it
	// has, no command is sent under their numbers, which start at reusedFrom, if not 0: else a
	// crash could leave it with a numbering that it cannot know.
	unreported int
	reusedFrom uint64
}

func (w *window) end() uint64 { return w.base + uint64(len(w.commands)) }

func (w *window) full() bool {
	return len(w.commands) >= sequencer.RetryWindow || w.bytes >= maxWindowBytes
}

// inherits reports whether an earlier process may have sent the next command.
func (w *window) inherits() bool { return w.end() < w.inherited }

func (w *window) push(c *command) {
	c.result.Seq = w.end()
	if w.inherits() {
		c.attempts = 1
	}
	w.commands = append(w.commands, c)
	w.bytes += len(c.data)
}

// span returns those of count commands from first on that the window holds.
func (w *window) span(first, count uint64) []*command {
	clip := func(seq uint64) uint64 { return min(max(seq, w.base), w.end()) - w.base }
	return w.commands[clip(first):clip(max(first+count, first))]
}

// attempt appends a request's worth of unsent commands, and reports whether
// more are left.
func (w *window) attempt(to [][]byte) (commands [][]byte, more bool) {
	end := w.end()
	if w.reusedFrom != 0 {
		end = min(end, w.reusedFrom)
	}
	for bytes := 0; w.cursor < end && bytes < fullRequestBytes; w.cursor++ {
		c := w.commands[w.cursor-w.base]
		c.attempts++
		w.trail.attempt(c.digest, w.cursor)
		to, bytes = append(to, c.data), bytes+len(c.data)
	}
	return to, w.cursor < end
}

// shiftAnswered moves the answered commands at the front to a list.
func (w *window) shiftAnswered(to []*command) []*command {
	for len(w.commands) > 0 && w.commands[0].answered {
		to = append(to, w.commands[0])
		w.trail.pass(w.commands[0].digest, w.base)
		w.bytes -= len(w.commands[0].data)
		w.commands[0].data = nil
		w.commands[0] = nil
		w.commands = w.commands[1:]
		w.base++
	}
	w.cursor = max(w.cursor, w.base)
	return to
}

// unlogged returns the commands at the back that cannot have been logged. Only
// those can be refused: one further ahead would leave a hole, and giving its
// number to another command would let the ones behind it overtake.
func (w *window) unlogged() []*command {
	n := len(w.commands)
	for n > 0 && w.commands[n-1].attempts == 0 && !w.commands[n-1].answered {
		n--
	}
	return w.commands[n:]
}

// moveLast moves a command to the back if it is unlogged, and reports whether it is.
func (w *window) moveLast(c *command) bool {
	unlogged := w.unlogged()
	i := slices.Index(unlogged, c)
	if i < 0 {
		return false
	}
	w.rotate(len(w.commands) - len(unlogged) + i)
	return true
}

// rotate moves a command to the back, and gives each of those behind it the number before.
func (w *window) rotate(i int) {
	c := w.commands[i]
	w.reuse(c.result.Seq)
	w.cursor = min(w.cursor, c.result.Seq)
	for ; i+1 < len(w.commands); i++ {
		next := w.commands[i+1]
		next.result.Seq, c.result.Seq = c.result.Seq, next.result.Seq
		w.commands[i], w.commands[i+1] = next, c
	}
}

func (w *window) reuse(seq uint64) {
	if w.reusedFrom == 0 || seq < w.reusedFrom {
		w.reusedFrom = seq
	}
}

// reported notes that the application has heard of some results, and reports
// whether that frees any numbers.
func (w *window) reported(commands []*command) bool {
	for _, c := range commands {
		if c.result.Seq == 0 {
			w.unreported--
		}
	}
	freed := w.unreported == 0 && w.reusedFrom != 0
	if freed {
		w.reusedFrom = 0
	}
	return freed
}

// refuse moves the last n commands, which must be unlogged, to a list. Later
// commands get their numbers.
func (w *window) refuse(n int, cause error, at time.Time, to []*command) []*command {
	keep, err := len(w.commands)-n, refusal(cause)
	for _, c := range w.commands[keep:] {
		w.reuse(c.result.Seq)
		w.trail.skip(c.digest, c.result.Seq)
		w.unreported, w.refused = w.unreported+1, true
		c.answered, c.result = true, Result{At: at, Err: err}
		w.bytes -= len(c.data)
		to, c.data = append(to, c), nil
	}
	clear(w.commands[keep:])
	w.commands = w.commands[:keep]
	w.cursor = min(w.cursor, w.end())
	return to
}
