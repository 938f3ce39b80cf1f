package progress

// All who give no instance share one Reader, where a fast worker could speak for a slow one. But a connection
// belongs to one process. So a word replaces only the one before on its connection, and any other counts until
// its sender must have spoken again. That is what a worker with an instance gets when it restarts.

import (
	"slices"
	"time"
)

// Call is one of a subscriber in another process.
type Call struct {
	reader *Reader
	began  moment
	via    *connection // nil if the subscriber has an instance
}

// callers is what a Reader knows of the processes behind it.
type callers struct {
	// connections has those that are in a call or have lately spoken, if there is no instance.
	connections              []*connection
	lastCaller, lastReporter *connection
	// answered is when the last page was given, and pageEnd the index after it.
	answered moment
	pageEnd  uint64
	// strayed says that the last call did not go on from there.
	strayed bool
}

type connection struct {
	address string
	at      Position
	heardAt time.Duration
	open    int
	// turns counts how often it has reported after another, while both were in a call.
	turns int
}

// Call follows Open, with the address that the call comes from, and the same position.
func (r *Reader) Call(address string, from Position, polls bool) *Call {
	now := r.board.lock()
	defer r.board.mu.Unlock()
	r.polls = r.polls || polls
	c := &Call{reader: r, began: r.board.nextMoment(), via: r.hear(now, address, from)}
	if c.via != nil {
		c.via.open++
		r.lastCaller = c.via
		r.strayed = polls && r.pageEnd != 0 && from.Index != r.pageEnd
	}
	return c
}

// Answered says that a caller who still waits gets the page before an index.
func (c *Call) Answered(next uint64) {
	r := c.reader
	now := r.board.lock()
	defer r.board.mu.Unlock()
	if r.answered > c.began { // one worker does not wait for two pages
		r.board.noteCrew(r, 2)
	}
	r.answered, r.pageEnd = r.board.nextMoment(), next
	if c.via != nil {
		c.via.heardAt = now
	}
}

// End ends the call.
func (c *Call) End() {
	c.reader.board.lock()
	defer c.reader.board.mu.Unlock()
	if c.via != nil {
		c.via.open--
	}
}

// hear takes a word of a subscriber without an instance, and returns nil for any other.
func (r *Reader) hear(now time.Duration, address string, at Position) *connection {
	if r.who.Name == "" || r.who.Instance != 0 {
		return nil
	}
	r.connections = slices.DeleteFunc(r.connections, func(c *connection) bool { return c.open == 0 && !c.counts(now) })
	i := slices.IndexFunc(r.connections, func(c *connection) bool { return c.address == address })
	if i < 0 {
		i = len(r.connections)
		r.connections = append(r.connections, &connection{address: address})
	}
	c := r.connections[i]
	c.at, c.heardAt = at, now
	return c
}

func (r *Reader) hearReport(now time.Duration, address string, at Position) {
	c, before := r.hear(now, address, at), r.lastReporter
	r.lastReporter = c
	if before == nil || before == c || before.open == 0 || c.open == 0 {
		return
	}
	// A late report on a broken connection gives the one that replaces it a second turn.
	c.turns++
	if c.turns > 2 {
		r.board.noteCrew(r, 2)
	}
}

func (c *connection) counts(now time.Duration) bool { return now-c.heardAt < missedAfter }

// positions returns where each process behind a reader may be.
func (r *Reader) positions(now time.Duration) []Position {
	all := []Position{r.withEpoch(r.applied.Load())}
	for _, c := range r.connections {
		if c.counts(now) {
			all = append(all, r.withEpoch(c.at))
		}
	}
	return all
}

// seemsShared reports whether the calls of a reader without an instance do not look like those of one worker.
func (r *Reader) seemsShared(now time.Duration) bool {
	besideTheLast := func(c *connection) bool {
		if c == r.lastCaller {
			return c.open > 1
		}
		return c.open > 0 && (r.lastCaller.open > 0 || !c.counts(now))
	}
	return r.strayed || slices.ContainsFunc(r.connections, besideTheLast)
}
