package submit

import (
	"cmp"
	"slices"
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

// command is one submitted command, or a group, until its result is handed over.
type command struct {
	key  string
	data []byte
	// group is nil for a plain command.
	group    *held
	done     func(Result)
	queuedAt time.Duration
	// attempts counts the sendings that no core has refused. While it is zero
	// the command is in no log, and cannot get into one.
	attempts int32
	answered bool
	result   Result
}

func (c *command) bytes() int {
	if c.group != nil {
		return c.group.bytes
	}
	return len(c.key) + len(c.data)
}

// count returns how many numbers it takes.
func (c *command) count() uint64 {
	if c.group != nil {
		return uint64(len(c.group.Commands))
	}
	return 1
}

// keys returns those that it writes.
func (c *command) keys() []string {
	if c.group == nil {
		return []string{c.key}
	}
	var keys []string
	for _, keyed := range c.group.GetCommands() {
		keys = append(keys, keyed.GetKey())
	}
	return keys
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
	// groups counts those among them, and numbers their commands.
	bytes, groups int
	base, numbers uint64
	// cursor is the next to send to the core in use, from base to end.
	cursor uint64
	// answered counts the commands that have left at the front.
	answered, answeredBytes uint64
	// failed says that some command has ended with an error for its caller, who may try it again under a later number.
	failed bool
}

func (w *window) end() uint64 { return w.base + w.numbers }

// full reports whether an entry of some commands has to wait.
func (w *window) full(count uint64) bool {
	return w.numbers+count > sequencer.RetryWindow || w.bytes >= maxWindowBytes
}

// startAt numbers the commands, none of which was sent.
func (w *window) startAt(first uint64) {
	w.base, w.cursor = first, first
	renumber(w.commands, first)
}

func renumber(commands []*command, seq uint64) {
	for _, c := range commands {
		c.result.Seq = seq
		seq += c.count()
	}
}

func (w *window) push(c *command) {
	c.result.Seq = w.end()
	w.commands = append(w.commands, c)
	w.bytes, w.numbers = w.bytes+c.bytes(), w.numbers+c.count()
	if c.group != nil {
		w.groups++
	}
}

// forget frees what an entry holds, as it leaves.
func (w *window) forget(c *command) {
	w.bytes, w.numbers = w.bytes-c.bytes(), w.numbers-c.count()
	if c.group != nil {
		w.groups--
	}
	c.data, c.group = nil, nil
}

// place returns that of the first entry that begins at a number or after it.
func (w *window) place(seq uint64) int {
	if w.groups == 0 {
		return int(min(max(seq, w.base), w.end()) - w.base)
	}
	i, _ := slices.BinarySearchFunc(w.commands, seq, func(c *command, seq uint64) int { return cmp.Compare(c.result.Seq, seq) })
	return i
}

// span returns the entries that begin among count numbers from first on.
func (w *window) span(first, count uint64) []*command {
	return w.commands[w.place(first):w.place(max(first+count, first))]
}

// attempt fills a request with unsent commands, and then with groups if the core takes those. It reports whether
// more are left.
func (w *window) attempt(r *v1.PipelineRequest, takesGroups bool) (more bool) {
	unsent, keyed, bytes := w.commands[w.place(w.cursor):], false, 0
	for _, c := range unsent {
		if bytes >= fullRequestBytes || c.group == nil && len(r.Groups) > 0 || c.group != nil && !takesGroups {
			break
		}
		if c.group != nil {
			r.Groups = append(r.Groups, &c.group.SubmitGroupRequest)
		} else {
			r.Commands = append(r.Commands, c.data)
		}
		c.attempts++
		w.cursor, bytes, keyed = w.cursor+c.count(), bytes+c.bytes(), keyed || c.key != ""
	}
	if keyed {
		for _, c := range unsent[:len(r.Commands)] {
			r.Keys = append(r.Keys, c.key)
		}
	}
	return w.cursor < w.end()
}

// attemptOldest fills a request with the oldest commands, sent or not.
func (w *window) attemptOldest(r *v1.PipelineRequest, takesGroups bool) {
	cursor := w.cursor
	w.cursor = w.base
	w.attempt(r, takesGroups)
	w.cursor = cursor
}

// shiftAnswered moves the answered commands at the front to a list.
func (w *window) shiftAnswered(to []*command) []*command {
	for len(w.commands) > 0 && w.commands[0].answered {
		c := w.commands[0]
		to = append(to, c)
		w.answered++
		w.answeredBytes += uint64(c.bytes())
		w.base += c.count()
		w.forget(c)
		w.commands[0] = nil
		w.commands = w.commands[1:]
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
// those behind it the numbers from its own on.
func (w *window) moveLast(n int) {
	tail := w.commands[len(w.commands)-n:]
	c := tail[0]
	w.cursor = min(w.cursor, c.result.Seq)
	copy(tail, tail[1:])
	tail[n-1] = c
	renumber(tail, c.result.Seq)
}

// refuse moves the last n commands, which must be unlogged, to a list. Later
// commands get their numbers.
func (w *window) refuse(n int, cause error, at time.Time, to []*command) []*command {
	keep, err := len(w.commands)-n, refusal(cause)
	for _, c := range w.commands[keep:] {
		w.failed = true
		c.answered, c.result = true, Result{At: at, Err: err}
		w.forget(c)
		to = append(to, c)
	}
	clear(w.commands[keep:])
	w.commands = w.commands[:keep]
	w.cursor = min(w.cursor, w.end())
	return to
}
