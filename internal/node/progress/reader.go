package progress

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// memory is how far back a reader's waiting counts toward the cause of its lag.
	memory = stream.DeliveryDeadline
	// looksFor is for how long after an outage a caller may be here only because its own node was cut off.
	looksFor = 3 * MissedAfter
)

// Reader is one subscriber's entry on a board. The board's mutex guards it.
type Reader struct {
	board *Board
	who   Subscriber
	// worker is nil unless the subscriber is one of its processes.
	worker *worker
	// replaced ends when a later process gives the worker's id. It is nil without an id, and for a guest without a home.
	replaced context.Context
	replace  context.CancelFunc
	// follows is the guest without an id that came before it from the same home, until it is served.
	follows *Reader
	// cameAt is when it came on the board.
	cameAt time.Duration
	// startedAt is when its process began, if that has told its age.
	startedAt time.Duration
	// keys are the last that it has told, as fewestPrefixes returns them. They are nil if it has told none.
	keys []string
	// open counts its calls in progress, and heardAt is when it last showed life.
	open    int
	heardAt time.Duration
	// reports says that it is known to report, and unresponsive that it stopped long before the call ended.
	reports, unresponsive bool
	// answered says that its call ends with a page, after which it will call again. left says that it has ended otherwise.
	answered, left bool
	// trail is kept only if it picks its own instance. With an id, it gets no positions: those are one worker's in any case.
	trail trail
	// works says that it has been served here, and noted that its worker knows that.
	works, noted bool
	// looksUntil is some time after it was told that the node is cut off.
	looksUntil time.Duration
	// replays says that it has no name, is in another process, began with old commands and has yet to
	// catch up, as a tail from the start. Its lag is of its own choosing, and is not the node's.
	replays bool
	// applied is how far the application has got, and handed the first
	// index that the node has not passed on, after the block with this number.
	applied       Latest
	handed, block uint64
	// lastHanded is the index after that block, also in an earlier call, and lineage is that block's.
	lastHanded uint64
	lineage    history.Lineage
	// sent says when it was handed each command, and backlog has the stream's times of the inherited ones.
	sent, backlog timeline

	// waiting says whether it has been waiting for the node since changedAt. waited
	// and worked share out the time before that, in which older times count less.
	waiting        bool
	changedAt      time.Duration
	waited, worked float64
}

// Waiting says that the subscriber asks for a block.
func (r *Reader) Waiting() {
	now := r.board.lock()
	defer r.board.mu.Unlock()
	r.turn(now, true)
}

// Handed ends the wait, with a block or with nil.
func (r *Reader) Handed(block *stream.Signed) {
	now := r.board.lock()
	defer r.board.mu.Unlock()
	r.turn(now, false)
	if block != nil {
		r.handed, r.block = block.NextIndex(), block.Number
		r.lastHanded, r.lineage = r.handed, history.Of(block)
		r.sent.add(now, r.handed)
		r.date(block.Header)
	}
	if block != nil && block.Count > 0 {
		r.serve(now)
	}
}

// HandedChunk says that the subscriber has got a part of a snapshot.
func (r *Reader) HandedChunk() {
	now := r.board.lock()
	defer r.board.mu.Unlock()
	r.serve(now)
}

// Told says that the subscriber is told of all that the node has, and whether the node may lack something.
func (r *Reader) Told(stale bool) {
	now := r.board.lock()
	defer r.board.mu.Unlock()
	if stale {
		r.looksUntil = now + looksFor
	}
	if now >= r.looksUntil {
		r.serve(now)
	}
}

func (r *Reader) serve(now time.Duration) {
	if !r.works {
		r.works = true
		r.worker.hear(now, r)
		r.succeed(now)
	}
}

// hear takes a call or a report, with the position that it gives.
func (r *Reader) hear(now time.Duration, next Position) {
	was := r.applied.Load()
	r.applied.Store(next)
	r.works = r.works || (was.Index > 0 && next.Index > was.Index)
	r.heardAt, r.unresponsive, r.left = now, false, false
	r.worker.hear(now, r)
}

// Replaced returns a context that ends when a later process gives the worker's id, or nil if there is no id.
func (r *Reader) Replaced() context.Context { return r.replaced }

// Answered says that a caller who still waits gets a page that ends before an index, or 0 for a piece of a snapshot.
// commandsEnd is the index after the page's last command, or 0 if it has none.
func (r *Reader) Answered(end, commandsEnd uint64) {
	now := r.board.lock()
	defer r.board.mu.Unlock()
	r.answered = true
	if r.who.Worker == "" {
		r.trail.page(now, end, commandsEnd)
	}
}

// Date takes the header of a block that the subscriber has got from elsewhere.
func (r *Reader) Date(block stream.Header) {
	r.board.lock()
	defer r.board.mu.Unlock()
	r.date(block)
}

func (r *Reader) date(block stream.Header) {
	if block.FirstIndex < r.board.inherited {
		r.backlog.add(sinceUnixEpoch(block.Time), block.NextIndex())
	}
}

// Applied says that the application is done with all before a position.
func (r *Reader) Applied(next Position) { r.applied.Store(next) }

// withEpoch takes an application that gives no epoch to be in the history of what it was handed.
func (r *Reader) withEpoch(at Position) Position {
	if at.Epoch == 0 && at.Index <= r.lastHanded {
		at.Epoch = r.lineage.Epoch.NumberBefore(r.lineage.Branch, at.Index)
	}
	return at
}

// Close ends the call that Open began.
func (r *Reader) Close() {
	b := r.board
	now := b.lock()
	defer b.mu.Unlock()
	// A page may go to a caller that has ended. Any other call lasts while its caller may be there: a dead machine looks like a frozen one.
	if r.worker != nil && !r.isInside() && !r.answered {
		r.worker.noteEnd(now, r)
	}
	if r.picksInstance() {
		r.trail.end(now, r.open, r.answered, r.who.Instance != 0)
		r.heedTrail()
	}
	r.open--
	r.left = r.left || (r.open == 0 && !r.answered)
	r.heardAt, r.unresponsive = now, r.reports && now-r.heardAt > givenUpAfter
	if r.worker == nil && r.open == 0 && (!r.who.isGuestWorker() || r.left) { // Describe drops one that does not call again.
		b.drop(r)
	}
}

func (r *Reader) turn(now time.Duration, waiting bool) {
	span := float64(now - r.changedAt)
	if r.waiting {
		r.waited += span
	} else {
		r.worked += span
	}
	if scale := float64(memory) / (r.waited + r.worked); scale < 1 {
		r.waited, r.worked = r.waited*scale, r.worked*scale
	}
	r.waiting, r.changedAt = waiting, now
}

// starved reports whether the subscriber has lately spent most of its time waiting for the node.
func (r *Reader) starved(now time.Duration) bool {
	r.turn(now, r.waiting)
	return r.waited > r.worked
}

// sitsOn reports whether the subscriber has had a command for too long. One in
// another process may seem to wait for more, while commands pile up in its buffers.
func (r *Reader) sitsOn(now time.Duration, index uint64) bool {
	at, sent := r.sent.find(index)
	return sent && now-at > stream.DeliveryDeadline
}

// present reports whether the application is there, or was just now.
func (r *Reader) present(now time.Duration) bool {
	return r.open > 0 || now-r.heardAt < MissedAfter
}

// runs is present, but for one that is known to have ended.
func (r *Reader) runs(now time.Duration) bool { return r.open > 0 || (r.present(now) && !r.left) }

// lingers reports whether it is a worker's process without an id that may be stuck in its last page:
// its connection is open, and no successor has called on that.
func (r *Reader) lingers() bool {
	line := r.trail.line
	if !r.noted || !r.answered || r.left || line == nil || line.Ended() {
		return false
	}
	for other := range r.worker.processes {
		if other != r && other.trail.line == line && other.cameAt >= r.cameAt {
			return false
		}
	}
	return true
}

// showsLife is runs, but for one that has stopped reporting. Its call outlasts a machine that was switched off.
func (r *Reader) showsLife(now time.Duration) bool {
	return r.runs(now) && (!r.reports || now-r.heardAt < MissedAfter)
}

// picksInstance reports whether several processes may give its instance. A program in Go draws one for each subscription.
func (r *Reader) picksInstance() bool { return r.who.ReadsFormat == 0 && !r.isInside() }

// isAmbiguous reports whether its words may be those of two processes that give one instance, or none.
func (r *Reader) isAmbiguous(now time.Duration) bool {
	sideBySide := r.open > 1 && r.who.Worker == ""
	return r.picksInstance() && (sideBySide || now < r.trail.overlapUntil)
}

// heedTrail shares its worker if the last call has shown two processes. After a retirement that takes new evidence.
func (r *Reader) heedTrail() {
	if r.trail.two && r.worker != nil {
		r.worker.share()
	}
	r.trail.two = false
}

// isInside reports whether it reads in the node's own process.
func (r *Reader) isInside() bool { return r.who.Holder == "" }
