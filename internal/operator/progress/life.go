package progress

// A worker is known to run while it speaks, and while its machine answers on a line that it holds. An open
// call alone shows nothing: it outlasts a machine that was switched off, whose worker may run again elsewhere.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// endTakes is how long word of a worker's end may take. An answer on its line shows life only until so much earlier.
const endTakes = stream.Promise / 2

// life is when a worker is known to have run. It is zero for a name that is only expected.
type life struct {
	from, until, lastWord time.Duration
	// assumed is until when it may have run. That can make a worker missed, and never stands in for one.
	assumed time.Duration
}

// moment returns the time, made later than any before, since a clock could give two events one time.
func (b *Board) moment(now time.Duration) time.Duration {
	b.lastMoment = max(now, b.lastMoment+1)
	return b.lastMoment
}

// noteCall takes the start of a reader's call.
func (b *Board) noteCall(now time.Duration, r *Reader) {
	at, first := b.moment(now), r.life.from == 0
	for _, other := range b.workers(r.who.Name) {
		if other == r || !r.isWorker() {
			continue
		}
		other.succeeded = other.succeeded || (first && slices.Equal(other.call.Keys, r.call.Keys))
		switch {
		case first && other.mayRunBeside(now, r.who, r.call):
			other.life.assumed = at
		case other.open == 0 && other.who != r.who && other.call.Line == r.call.Line:
			other.call.Line = nil // it now shows the life of another
		}
	}
	r.life.until = at
	r.life.hear(at)
}

// noteReport takes a report to show only that its sender outlived the word before.
// The last one of a worker may arrive after the first call of its successor.
func (b *Board) noteReport(now time.Duration, r *Reader) {
	r.life.until = max(r.life.until, r.life.lastWord)
	r.life.hear(b.moment(now))
}

func (l *life) hear(at time.Duration) {
	if l.from == 0 {
		l.from, l.until = at, at
	}
	l.lastWord = at
}

// probe looks for life that takes no word, and reports whether there has lately been any.
func (r *Reader) probe(now time.Duration) bool {
	if r.who.Holder == "" && r.open > 0 && !r.forgotten { // it is in this process
		r.life.until = r.board.moment(now)
		return true
	}
	line := r.reportLine
	if line == nil {
		if line = r.call.Line; line == nil || r.ended || (r.open > 0 && r.call.Life.Err() != nil) {
			return false
		}
	}
	since, open := line.Unanswered()
	if open {
		r.life.until = max(r.life.until, now-since-endTakes)
	} else if r.open == 0 {
		r.call.Line, r.call.Life, r.reportLine = nil, nil, nil // or they would pin the connection's buffers
	}
	return open && since < MissedAfter
}

// atOnce returns the most lives that share a moment.
func atOnce(lives []life) (most uint32) {
	starts, ends := make([]time.Duration, len(lives)), make([]time.Duration, len(lives))
	for i, l := range lives {
		starts[i], ends[i] = l.from, l.until
	}
	slices.Sort(starts)
	slices.Sort(ends)
	for i, start := range starts {
		over, _ := slices.BinarySearch(ends, start)
		most = max(most, uint32(i+1-over))
	}
	return most
}

// Running returns how many workers of a name have shown life since a time, and whether others may yet.
func (b *Board) Running(name string, since time.Time) (running uint32, unsure bool) {
	now := b.lock()
	defer b.mu.Unlock()
	asked := since.Sub(b.started)
	b.beginRecount(name, asked)
	for _, r := range b.readers {
		if r.who.Name != name || r.who.Guest || r.left || (!r.probe(now) && !r.present(now)) {
			continue
		}
		if r.ranSince(asked) {
			running++
		} else {
			unsure = true
		}
	}
	return running, unsure
}

// ranSince reports whether a worker has shown life since a time. A line that it has
// only reported on does not count, so that an operator can retire one that has left it open.
func (r *Reader) ranSince(at time.Duration) bool {
	return r.life.lastWord >= at || r.life.until >= at && r.reportsSince == 0
}
