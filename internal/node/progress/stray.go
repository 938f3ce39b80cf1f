package progress

// A stray is a guest that is not known to be declared at its own node. The node that serves it has it declared as
// a worker, under an id of that one process. It releases the stray only on its word that its own node has told it
// otherwise. One that ends before that is missed here until an operator retires it.

import (
	"fmt"
	"hash/fnv"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

const maxHeardGuests = 4096

func (who Subscriber) isStray() bool { return who.Name != "" && who.Guest && who.Unheard }

// strayID returns the id that a guest has at its standby. Its own id may be in use there, or at another stray's depot.
func (who Subscriber) strayID() string {
	sum := fnv.New64a()
	_, _ = fmt.Fprintf(sum, "%s/%s/%d", who.Holder, who.Worker, who.Instance) // a hash never fails
	return fmt.Sprintf("%s%016x", metadata.StrayMark, sum.Sum64())
}

// release takes a guest's word that it is declared at its own node.
func (b *Board) release(now time.Duration, who Subscriber) {
	if who.Name == "" || !who.Guest || who.Unheard {
		return
	}
	id := who.strayID()
	b.noteHeard(who.Name, id)
	if w := b.workers[who.Name][id]; w != nil {
		w.release(now)
	}
}

// noteHeard keeps that word. The guest gives it only once, and the board may learn of the stray later:
// from a call that was overtaken, or from the roster after a restart. To forget one only errs towards no.
func (b *Board) noteHeard(name, id string) {
	if !b.wasHeard(name, id) && len(b.heardGuests) >= maxHeardGuests {
		clear(b.heardGuests)
	}
	b.heardGuests[name+"/"+id] = struct{}{}
}

// wasHeard reports whether a guest has given that word.
func (b *Board) wasHeard(name, id string) bool {
	_, heard := b.heardGuests[name+"/"+id]
	w := b.workers[name][id]
	return heard || (w != nil && w.Released)
}

// release stops missing a stray. The record stays until the roster has retired it.
func (w *worker) release(now time.Duration) {
	if w.Released {
		return
	}
	for r := range w.processes {
		r.worker = nil
		if r.open == 0 {
			w.board.drop(r)
		}
	}
	clear(w.processes)
	w.Released = true
	if w.Generation == 0 {
		w.leaveQueue()
	}
	w.sweep(now)
	w.board.announce()
}
