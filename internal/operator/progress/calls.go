package progress

// Workers may give one instance, or none. So a call joins a Reader only if that Reader's worker could have made it:
// one worker is in one call at a time, and goes on from its last page. Any other call gets a Reader of its own.

import (
	"context"
	"slices"
	"time"
)

// Line is a connection from another process. It belongs to one process, and ends with it.
type Line interface {
	// Unanswered returns the time since the other machine last answered on it.
	Unanswered() (since time.Duration, open bool)
}

// Call is one of a subscriber in another process.
type Call struct {
	// Life ends when the caller leaves.
	Life context.Context
	Line Line
	// Keys are the prefixes that it reads, in order.
	Keys []string
}

// calls is what a Reader knows of its worker's.
type calls struct {
	// call is the last one. In the node's own process it has only keys.
	call Call
	// keepsLine says that its line has carried the one before too, so that the line's end is the worker's.
	keepsLine bool
	// pageEnd is the index after its page, or 0 unless it was given one. From skipped on, the page had only other keys.
	skipped, pageEnd uint64
	// succeeded says that a worker with its keys has begun since.
	succeeded bool
	// earlier has, for a caller without an instance, what it said on other lines. That may have been another
	// worker, whose page happens to end where this one began. So it counts until that one must have called again.
	earlier []word
}

type word struct {
	at      Position
	heardAt time.Duration
}

// Answered says that a caller who still waits gets the page before next, which has no command from skipped on.
func (r *Reader) Answered(skipped, next uint64) {
	b := r.board
	now := b.lock()
	defer b.mu.Unlock()
	r.skipped, r.pageEnd = skipped, next
	if len(b.alike(r.who)) > 1 { // one worker does not wait for two pages
		r.life.until = b.moment(now)
		b.count(now, r.who.Name)
	}
}

// isUnique reports whether a subscriber needs no telling apart. One that reads
// blocks itself is this module's Subscriber, which draws an instance for each subscription.
func (who Subscriber) isUnique() bool {
	return who.Name == "" || who.Guest || (who.Instance != 0 && (who.Holder == "" || who.ReadsFormat != 0))
}

// alike returns the readers of a subscriber, the youngest first.
func (b *Board) alike(who Subscriber) (readers []*Reader) {
	for _, r := range slices.Backward(b.readers) {
		if r.who == who {
			readers = append(readers, r)
		}
	}
	return readers
}

// caller returns the reader that a call belongs to, or nil if it may be a new worker's.
func (b *Board) caller(now time.Duration, who Subscriber, from Position, call Call) *Reader {
	readers := b.alike(who)
	if len(readers) > 0 && (who.isUnique() || call.Line == nil) {
		return readers[0]
	}
	readers = slices.DeleteFunc(readers, func(r *Reader) bool { return r.open > 0 })
	follows := func(r *Reader) bool { return r.skipped <= from.Index && from.Index <= r.pageEnd }
	goesOn := func(r *Reader) bool { return follows(r) && slices.Equal(r.call.Keys, call.Keys) }
	sameProcess := func(r *Reader) bool {
		return r.call.Line == call.Line && (slices.Equal(r.call.Keys, call.Keys) || follows(r))
	}
	for _, fits := range []func(*Reader) bool{
		func(r *Reader) bool { return goesOn(r) && sameProcess(r) },
		sameProcess,
		goesOn,
		func(r *Reader) bool { return r.pageEnd == 0 && !r.mayRunBeside(now, who, call) },
	} {
		if i := slices.IndexFunc(readers, fits); i >= 0 {
			return readers[i]
		}
	}
	return nil
}

// reporters returns the readers that a report may belong to.
func (b *Board) reporters(who Subscriber, line Line) []*Reader {
	readers := b.alike(who)
	if who.isUnique() {
		return readers[:min(len(readers), 1)]
	}
	for _, unlikely := range []func(*Reader) bool{
		func(r *Reader) bool { return r.call.Line != line },
		func(r *Reader) bool { return r.ended },
	} {
		if likely := slices.DeleteFunc(slices.Clone(readers), unlikely); len(likely) > 0 {
			readers = likely
		}
	}
	if !slices.ContainsFunc(readers, func(r *Reader) bool { return !r.ended }) {
		return readers[:min(len(readers), 1)] // one worker has dialed again, or else the others are missed
	}
	return readers
}

// begin takes a call's start, before its position.
func (r *Reader) begin(now time.Duration, call Call) {
	r.earlier = slices.DeleteFunc(r.earlier, func(w word) bool { return now-w.heardAt >= MissedAfter })
	if r.who.Instance == 0 && r.pageEnd != 0 && r.call.Line != call.Line {
		r.earlier = append(r.earlier, word{r.applied.Load(), r.heardAt})
	}
	r.duty, r.reportLine, r.reportsSince, r.done = dutyOf(call.Keys), nil, 0, false
	r.takeLine(call.Line)
	r.call, r.keepsLine, r.pageEnd, r.succeeded = call, r.call.Line == call.Line, 0, false
}

// mayRunBeside reports whether a silent worker must be taken to run on when another makes its first call.
// That is so if nothing shows its end, and the call does not look like its restart.
func (r *Reader) mayRunBeside(now time.Duration, who Subscriber, call Call) bool {
	if r.pageEnd == 0 && !r.unresponsive {
		return false
	}
	if !slices.Equal(r.call.Keys, call.Keys) {
		return !r.succeeded
	}
	return r.who == who && r.pageEnd != 0 && !r.keepsLine && now-r.heardAt < MissedAfter
}

// positions returns where the worker may be.
func (r *Reader) positions(now time.Duration) []Position {
	all := []Position{r.withEpoch(r.applied.Load())}
	for _, w := range r.earlier {
		if now-w.heardAt < MissedAfter {
			all = append(all, r.withEpoch(w.at))
		}
	}
	return all
}
