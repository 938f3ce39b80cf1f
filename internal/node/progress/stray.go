package progress

// A stray is a guest that its own node has never answered, so that no node may know of it. The node that serves it
// has it declared as a worker, under an id of that one process. It releases the stray only on its word that its own
// node has answered. One that ends before that is missed here until an operator retires it.

import (
	"fmt"
	"hash/fnv"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

func (who Subscriber) isStray() bool { return who.Name != "" && who.Guest && who.Unheard }

// strayID returns the id that a guest has at its standby. Its own id may be in use there, or at another stray's depot.
func (who Subscriber) strayID() string {
	sum := fnv.New64a()
	_, _ = fmt.Fprintf(sum, "%s/%s/%d", who.Holder, who.Worker, who.Instance) // a hash never fails
	return fmt.Sprintf("%s%016x", metadata.StrayMark, sum.Sum64())
}

// release stops missing a guest that its own node has answered. The record stays until the roster has retired it.
func (b *Board) release(now time.Duration, who Subscriber) {
	if !who.Guest || who.Unheard {
		return
	}
	w := b.workers[who.Name][who.strayID()]
	if w == nil || w.Released {
		return
	}
	for r := range w.processes {
		r.worker = nil
		if r.open == 0 {
			b.drop(r)
		}
	}
	clear(w.processes)
	w.Released = true
	w.sweep(now)
	b.announce()
}
