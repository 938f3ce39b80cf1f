package progress

// The roster has room for MaxWorkers of a node. A further one is queued: its node misses it like any other, says that it
// is crowded, and lists it once a retirement has made room. Only a retirement ends a worker's record.

import "fmt"

const (
	// maxQueued bounds the memory that callers can take with names, and the data folder's file of them.
	maxQueued = 1024
	// queuedKey stands for all of them in a status, whose size is bounded too.
	queuedKey = "*"
)

// isMissed reports whether the worker's record outlasts its processes.
func (w *worker) isMissed() bool { return w.listed || w.queued }

// listOrQueue has the node miss the worker, and reports whether it can.
func (w *worker) listOrQueue() bool {
	if b := w.board; !w.list() && !w.queued && b.queued < maxQueued {
		w.queued = true
		b.queued++
		b.overrun = b.overrun || b.queued == maxQueued // and so again after a restart, if nobody has made room
		b.changed.Raise()
	}
	return w.isMissed()
}

func (w *worker) leaveQueue() {
	if w.queued {
		w.queued = false
		w.board.queued--
		w.board.changed.Raise()
	}
}

// Queued returns the rolls of the workers that wait for room, as Rolls does.
func (b *Board) Queued() map[string]Roll {
	return b.rolls(func(w *worker) bool { return w.queued })
}

func (b *Board) crowdWarning() string {
	if b.overrun {
		return fmt.Sprintf("there have been %d workers, so some may not be known: retire those that have gone, and then restart this node", MaxWorkers+maxQueued)
	}
	return fmt.Sprintf("there are over %d workers, so some are not declared: retire those that have gone", MaxWorkers)
}
