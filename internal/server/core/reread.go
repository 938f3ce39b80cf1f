package core

// A core that leaves may have the last good copy of a block or a snapshot, and damage shows only when it is read.
// So the others read all that they store, and mend it, before that core is let go.

import (
	"context"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/base/wake"
)

// rereadForRemovals returns the job that does so. It is for a machine that has yet to run.
func (c *Core) rereadForRemovals() func(context.Context) {
	var done atomic.Uint64
	c.machine.AwaitRereads(done.Load)
	return func(ctx context.Context) {
		for wake.After(ctx, houseEvery) == nil {
			if round := c.rereadDue(); round > 0 && c.reread(ctx, round) {
				done.Store(round)
			}
		}
	}
}

// rereadDue returns the round that is due, or 0.
func (c *Core) rereadDue() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if round, due := c.machine.RereadDue(); due {
		return round
	}
	return 0
}

// reread returns true once all is read, and no damaged block is left that another core has. It gives up when its round is no longer due.
func (c *Core) reread(ctx context.Context, round uint64) bool {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		for wake.After(ctx, houseEvery) == nil {
			if c.rereadDue() != round {
				cancel()
			}
		}
	})
	c.node.Logger().Info("reading the log and the snapshots before another core leaves")
	pace := newScrubPace()
	pace.awaited = true
	c.keeper.Scrub(func() error { return pace.rest(ctx) })
	c.history.scrubAt(ctx, pace)
	for ctx.Err() == nil && c.mends() {
		_ = wake.After(ctx, houseEvery) // The loop's condition meets its error.
	}
	return ctx.Err() == nil
}

func (c *Core) mends() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.Filling()
}
