package progress

// The board's part of the roster: what it tells the cores of its workers, and what they and its data folder tell it.

import (
	"strings"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
)

// Roll is what outlasts a node's process of a worker.
type Roll struct {
	// Generation is the worker's in the roster, or 0 until a core has told it.
	Generation uint64
	// Processes is 0 until it has run, and more than 1 if it is shared.
	Processes uint32
	// Holder is the name in its credentials, folded, if Held says that it is known.
	Holder string
	Held   bool
	// Released says of a stray that it is declared at its own node, so that the roster should retire it here.
	Released bool
}

// Shared reports whether several processes have worked as this worker at once.
func (r Roll) Shared() bool { return r.Processes > 1 }

// IsNew reports whether the worker has run, and no core has told of its declaration. No retirement is known to be about it.
func (r Roll) IsNew() bool { return r.Generation == 0 && r.Processes > 0 }

// Rolls returns those of the listed workers, by NAME or NAME/ID.
func (b *Board) Rolls() map[string]Roll {
	return b.rolls(func(w *worker) bool { return w.listed })
}

func (b *Board) rolls(wanted func(*worker) bool) map[string]Roll {
	b.lock()
	defer b.mu.Unlock()
	rolls := map[string]Roll{}
	for _, workers := range b.workers {
		for _, w := range workers {
			if wanted(w) {
				rolls[w.key()] = w.Roll
			}
		}
	}
	return rolls
}

// Recall has the board miss a worker, and takes what the disk or the roster has on it.
// A later generation than the board knows says that an operator has retired it meanwhile.
func (b *Board) Recall(key string, roll Roll) {
	now := b.lock()
	defer b.mu.Unlock()
	if CheckWorker(key) != nil {
		return
	}
	if w := b.find(key); w != nil && w.Generation != 0 && w.Generation < roll.Generation {
		w.retire(now)
	}
	name, id, _ := strings.Cut(key, "/")
	w := b.worker(now, name, id)
	if !w.listOrQueue() {
		w.sweep(now)
		return
	}
	was := w.Roll
	if roll.Generation != 0 {
		w.Generation = roll.Generation
	}
	w.Processes = max(w.Processes, roll.Processes)
	if roll.Held {
		w.assign(now, roll.Holder)
	}
	if metadata.IsStray(id) && (roll.Released || b.wasHeard(name, id)) {
		w.release(now)
	}
	if w.Roll != was {
		b.changed.Raise()
	}
}

// assign gives the worker to the credentials that are on record, whoever has come first since the node's start.
func (w *worker) assign(now time.Duration, holder string) {
	w.Holder, w.Held = holder, true
	for r := range w.processes {
		if r.noted && !w.owns(r) && r.runs(now) {
			w.share()
		}
	}
}

// Forget stops missing a worker, also one that ran a moment ago. Its next sign of life brings it back, as anybody's.
func (b *Board) Forget(key string) {
	now := b.lock()
	defer b.mu.Unlock()
	if w := b.find(key); w != nil {
		w.retire(now)
	}
}

// find returns nil if the board lacks the worker.
func (b *Board) find(key string) *worker {
	name, id, _ := strings.Cut(key, "/")
	return b.workers[name][id]
}

// announce says that the cores have something to record.
func (b *Board) announce() {
	b.claimed.Raise()
	b.changed.Raise()
}

// Claimed wakes one goroutine when the roster may lack something of a worker.
func (b *Board) Claimed() <-chan struct{} { return b.claimed }

// Changed wakes one goroutine at any change of Rolls.
func (b *Board) Changed() <-chan struct{} { return b.changed }

// SetComplete says that the board has just been told of every worker that is declared or retired at its node.
func (b *Board) SetComplete() {
	now := b.lock()
	defer b.mu.Unlock()
	b.complete, b.completeAt = true, now
}

// Complete reports whether Rolls lacks no worker, from now on.
func (b *Board) Complete() bool {
	b.lock()
	defer b.mu.Unlock()
	return b.complete
}

// HasNewcomer reports whether a worker's process has begun since the last SetComplete.
func (b *Board) HasNewcomer() bool {
	b.lock()
	defer b.mu.Unlock()
	return b.listed > 0 && (!b.complete || b.newcomerAt > b.completeAt)
}

// Undeclared reports whether a subscriber is a worker here, for which the cores may not wait. What the roster
// had before its process began does not tell: the worker may have been retired while the node was cut off.
func (b *Board) Undeclared(who Subscriber) bool {
	now := b.lock()
	defer b.mu.Unlock()
	startedAt := now - who.Age
	if r := b.readers[who.process()]; r != nil {
		startedAt = r.startedAt
	}
	w := b.workers[who.Name][who.Worker]
	return who.isWorker() && (w == nil || w.Generation == 0 || !b.complete || b.completeAt < startedAt)
}

// SetUninformed says whether the board has yet to be told what the roster has. It then claims no place for its workers.
func (b *Board) SetUninformed(uninformed bool) {
	b.lock()
	defer b.mu.Unlock()
	b.uninformed = uninformed
}
