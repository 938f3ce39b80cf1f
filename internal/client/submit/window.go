package submit

import (
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

const (
	// maxWindowBytes is how much a client keeps unanswered before Send waits.
	maxWindowBytes = 16 << 20
	// fullRequestBytes is the size at which a request takes no more commands.
	fullRequestBytes = 128 << 10
)

// command is one submitted command, until its result is handed over.
type command struct {
	key      string
	data     []byte
	done     func(Result)
	queuedAt time.Duration
	// attempts counts the sendings that no core has refused. While it is zero
	// the command is in no log, and cannot get into one.
	attempts int
	answered bool
	result   Result
}

func (c *command) bytes() int { return len(c.key) + len(c.data) }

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
	// answered counts the commands that have left at the front.
	answered, answeredBytes uint64
	// failed says that some command has ended with an error for its caller, who may try it again under a later number.
	failed bool
}

func (w *window) end() uint64 { return w.base + uint64(len(w.commands)) }

func (w *window) full() bool {
	return len(w.commands) >= sequencer.RetryWindow || w.bytes >= maxWindowBytes
}

// startAt numbers the commands, none of which was sent.
func (w *window) startAt(first uint64) {
	w.base, w.cursor = first, first
	for i, c := range w.commands {
		c.result.Seq = first + uint64(i)
	}
}

func (w *window) push(c *command) {
	c.result.Seq = w.end()
	w.commands = append(w.commands, c)
	w.bytes += c.bytes()
}

// span returns those of count commands from first on that the window holds.
func (w *window) span(first, count uint64) []*command {
	clip := func(seq uint64) uint64 { return min(max(seq, w.base), w.end()) - w.base }
	return w.commands[clip(first):clip(max(first+count, first))]
}

// attempt fills a request with unsent commands, and reports whether
// more are left.
func (w *window) attempt(r *v1.PipelineRequest) (more bool) {
	first, end, keyed := w.cursor, w.end(), false
	for bytes := 0; w.cursor < end && bytes < fullRequestBytes; w.cursor++ {
		c := w.commands[w.cursor-w.base]
		c.attempts++
		r.Commands = append(r.Commands, c.data)
		bytes += c.bytes()
		keyed = keyed || c.key != ""
	}
	if keyed {
		for _, c := range w.span(first, w.cursor-first) {
			r.Keys = append(r.Keys, c.key)
		}
	}
	return w.cursor < end
}

// attemptOldest fills a request with the oldest commands, sent or not.
func (w *window) attemptOldest(r *v1.PipelineRequest) {
	cursor := w.cursor
	w.cursor = w.base
	w.attempt(r)
	w.cursor = cursor
}

// shiftAnswered moves the answered commands at the front to a list.
func (w *window) shiftAnswered(to []*command) []*command {
	for len(w.commands) > 0 && w.commands[0].answered {
		to = append(to, w.commands[0])
		w.answered++
		w.answeredBytes += uint64(w.commands[0].bytes())
		w.bytes -= w.commands[0].bytes()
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

// moveLast moves the unlogged command that is n from the back to the back, and gives
// each of those behind it the number before.
func (w *window) moveLast(n int) {
	i := len(w.commands) - n
	c := w.commands[i]
	w.cursor = min(w.cursor, c.result.Seq)
	for ; i+1 < len(w.commands); i++ {
		next := w.commands[i+1]
		next.result.Seq, c.result.Seq = c.result.Seq, next.result.Seq
		w.commands[i], w.commands[i+1] = next, c
	}
}

// refuse moves the last n commands, which must be unlogged, to a list. Later
// commands get their numbers.
func (w *window) refuse(n int, cause error, at time.Time, to []*command) []*command {
	keep, err := len(w.commands)-n, refusal(cause)
	for _, c := range w.commands[keep:] {
		w.failed = true
		c.answered, c.result = true, Result{At: at, Err: err}
		w.bytes -= c.bytes()
		to, c.data = append(to, c), nil
	}
	clear(w.commands[keep:])
	w.commands = w.commands[:keep]
	w.cursor = min(w.cursor, w.end())
	return to
}
