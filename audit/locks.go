package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

const (
	lockCount = 2
	// lockFormat is a call: its lock, its holder, whether it releases, and a number.
	lockFormat = lockPrefix + "%d %d %t %d"
	lockPrefix = "lock service "
)

// applied returns an index that every holder of locks or leases has reached.
func (w *workload) applied() uint64 {
	least := uint64(math.MaxUint64)
	for i := range w.replicas {
		least = min(least, w.replicas[i].Load())
	}
	return least
}

// holdLocks takes and releases locks. It learns each result from its own replica.
func (w *workload) holdLocks(random *rand.Rand, site string, holder int) {
	from, err := w.subscribe(site, shuffled(random, w.receivers))
	if err != nil {
		w.trouble("lock holder %d: %v", holder, err)
		return
	}
	defer func() { _ = from.Close() }()
	client := w.dial(site)
	if client == nil {
		return
	}
	defer client.Close()
	ctx, stop := context.WithCancel(w.ctx)
	results := make(chan bool, 1)
	view := &lockView{applied: w.kept, holders: map[int]int{}}
	go w.replicateLocks(ctx, from, holder, view, results)
	if !w.mixed {
		w.writers.Go(func() { w.lookAtLocks(ctx, from, view, holder) })
	}
	defer func() {
		stop()
		for range results { // until the replica has ended
		}
	}()
	var held [lockCount]bool
	for w.pace(upTo(random, 20*time.Millisecond)) {
		op, number := history.LockOp{Lock: random.IntN(lockCount), Holder: holder, Call: now()}, w.commands.Add(1)
		op.Release = held[op.Lock] || random.IntN(10) == 0
		if op.Token, err = w.submit(w.ctx, site, client, number, fmt.Appendf(nil, lockFormat, op.Lock, holder, op.Release, number)); err == nil {
			op.OK, op.Answered = <-results
		} else if errors.Is(err, tidewater.ErrRefused) {
			continue
		}
		op.Return = now()
		w.write(func(h *history.History) { h.Locks = append(h.Locks, op) })
		if !op.Answered {
			return
		}
		held[op.Lock] = op.OK && !op.Release
	}
}

// replicateLocks applies all holders' calls, and sends the results of one's own.
func (w *workload) replicateLocks(ctx context.Context, from source, self int, view *lockView, results chan<- bool) {
	defer close(results)
	holders := view.holders
	r := history.Reading{Reader: fmt.Sprint("lock holder ", self), From: w.kept + 1}
	// A position at the end of a backup goes on in the new epoch.
	w.read(ctx, from, tidewater.Position{Index: r.From, Epoch: w.keptEpoch}, &r, func(c tidewater.Command) bool {
		w.replicas[self].Store(c.Index)
		view.mu.Lock()
		defer view.mu.Unlock()
		view.applied = c.Index
		if !bytes.HasPrefix(c.Data, []byte(lockPrefix)) {
			return true
		}
		var lock, caller, number int
		var release bool
		if _, err := fmt.Sscanf(string(c.Data), lockFormat, &lock, &caller, &release, &number); err != nil {
			return false // nobody submitted this, which the check will say
		}
		holder, held := holders[lock]
		ok := release && held && holder == caller || !release && !held
		if ok && release {
			delete(holders, lock)
		} else if ok {
			holders[lock] = caller
		}
		if caller == self {
			results <- ok
		}
		return true
	})
	w.keep(r)
}
