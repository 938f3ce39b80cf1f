package intake

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/consensus/spacing"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// budgetBytes is shared by the holders, and a holder's part by its clients.
	// A client may always have floorBytes waiting, and run over by one request.
	budgetBytes = 16 << 20
	floorBytes  = 32 << 10
	// turnBytes is what a holder, or a line within it, earns in each round.
	turnBytes = 16 << 10
	// registrations is a holder's line of openings.
	registrations stream.ClientID = 0
)

// keys are those of some commands in order, or empty if none of them has one.
type keys []string

func (k keys) at(i int) string {
	if len(k) == 0 {
		return ""
	}
	return k[i]
}

// run is commands with consecutive numbers, from one request. An opening or a group has one empty command
// in its place.
type run struct {
	from     *caller
	firstSeq uint64
	commands [][]byte
	keys     keys
	origin   *sequencer.Origin
	opening  *sequencer.Opening
	group    *group
	// claimed is released when the last command leaves the queue.
	claimed int
}

func (r *run) bytes() int {
	n := 0
	for i := range r.commands {
		n += r.entryBytes(i)
	}
	return n
}

// count returns how many numbers it takes.
func (r *run) count() int {
	if r.group != nil {
		return len(r.group.Commands)
	}
	return len(r.commands)
}

// isLarge reports a run of only large entries.
func (r *run) isLarge() bool {
	if r.group != nil {
		return r.group.bytes > spacing.LargeBytes
	}
	return !slices.ContainsFunc(r.commands, func(data []byte) bool { return len(data) <= spacing.LargeBytes })
}

func (r *run) entryBytes(i int) int {
	if r.group != nil {
		return r.group.bytes
	}
	return len(r.keys.at(i)) + len(r.commands[i]) + sequencer.EntryOverhead
}

// line is what one client has waiting. It exists only while it is not empty.
type line struct {
	holder *holder
	client stream.ClientID
	runs   []run
	bytes  int
	credit int
	// room, if somebody waits on it, is closed when the line gets shorter.
	room chan struct{}
}

// queue serves holders by deficit round robin, and each holder's lines in the
// same way. So no share depends on how much is sent, on the size of the commands,
// or on how many ids another holder uses.
type queue struct {
	memory memory
	round  []*holder // those with lines; the front is served next
	bytes  int
	// shortAt is when the queue was last empty, or left with less than a batch.
	shortAt time.Time
}

// backlog returns for how long the queue has not been short.
func (q *queue) backlog() time.Duration {
	if q.bytes == 0 {
		return 0
	}
	return time.Since(q.shortAt)
}

// crowded returns nil if a client may add to its line, and otherwise a channel
// that is closed when it should ask again.
func (q *queue) crowded(h *holder, client stream.ClientID) <-chan struct{} {
	l := h.lines[client]
	if l == nil || q.admits(l) {
		return nil
	}
	if l.room == nil {
		l.room = make(chan struct{})
	}
	return l.room
}

func (q *queue) admits(l *line) bool {
	return l.bytes < floorBytes || q.bytes < budgetBytes && l.bytes < budgetBytes/len(q.round)/len(l.holder.lines)
}

func (q *queue) add(client stream.ClientID, r run) {
	if q.bytes == 0 {
		q.shortAt = time.Now()
	}
	h := r.from.holder
	if len(h.lines) == 0 {
		h.credit, q.round = turnBytes, append(q.round, h)
	}
	l := h.lines[client]
	if l == nil {
		l = &line{holder: h, client: client, credit: turnBytes}
		h.lines[client], h.round = l, append(h.round, l)
	}
	bytes := r.bytes()
	if r.claimed > 0 { // small commands take more memory than their message did
		q.memory.charge(h, bytes-r.claimed)
		r.claimed = bytes
	}
	l.runs = append(l.runs, r)
	q.resize(l, bytes)
}

// remove takes out, and returns, what a caller has waiting in a client's line.
func (q *queue) remove(client stream.ClientID, from *caller) (removed []run) {
	l := from.holder.lines[client]
	if l == nil {
		return nil
	}
	bytes := 0
	l.runs = slices.DeleteFunc(l.runs, func(r run) bool {
		if r.from == from {
			removed, bytes = append(removed, r), bytes+r.bytes()
			q.memory.release(l.holder, r.claimed)
		}
		return r.from == from
	})
	q.resize(l, -bytes)
	return removed
}

func (q *queue) resize(l *line, by int) {
	l.bytes += by
	q.bytes += by
	if l.room != nil && q.admits(l) {
		close(l.room)
		l.room = nil
	}
	if h := l.holder; l.bytes == 0 {
		delete(h.lines, l.client)
		if h.round = without(h.round, l); len(h.round) == 0 {
			q.round = without(q.round, h)
		}
	}
}

// without removes a member of a round, at no cost if it is the front.
func without[T comparable](round []T, member T) []T {
	if i := slices.Index(round, member); i > 0 {
		return slices.Delete(round, i, i+1)
	}
	clear(round[:1])
	return round[1:]
}

// next returns the line whose turn it is, and the size of its first entry.
func (h *holder) next() (l *line, size int) {
	for {
		l = h.round[0]
		size = l.runs[0].entryBytes(0)
		if size <= l.credit {
			return l, size
		}
		l.credit += turnBytes
		h.round = append(h.round[1:], l)
	}
}

// take removes at least one entry, if any waits, and as many as fit in maxBytes.
func (q *queue) take(maxBytes int, now *applied) (entries []sequencer.Submitted) {
	var origin *sequencer.Origin
	for taken := sequencer.EntryOverhead; len(q.round) > 0; {
		h := q.round[0]
		l, size := h.next()
		if size > h.credit {
			h.credit += turnBytes
			q.round = append(q.round[1:], h)
			continue
		}
		r := &l.runs[0]
		entry := sequencer.Submitted{Origin: r.origin, Seq: r.firstSeq, Data: r.commands[0], Opening: r.opening}
		if len(r.keys) > 0 {
			entry.Key = []byte(r.keys[0])
		}
		if r.group != nil {
			entry.Group = now.stamp(r.group)
		}
		taken += entry.Bytes()
		if r.opening == nil && !r.origin.Continues(origin) {
			origin, taken = r.origin, taken+r.origin.Bytes()
		}
		if len(entries) > 0 && taken > maxBytes {
			break
		}
		entries, l.credit, h.credit = append(entries, entry), l.credit-size, h.credit-size
		r.commands[0], r.keys = nil, r.keys[min(1, len(r.keys)):]
		if r.firstSeq, r.commands = r.firstSeq+1, r.commands[1:]; len(r.commands) == 0 {
			q.memory.release(h, r.claimed)
			l.runs[0] = run{}
			l.runs = l.runs[1:]
		}
		q.resize(l, -size)
	}
	if q.bytes < maxBytes {
		q.shortAt = time.Now()
	}
	return entries
}
