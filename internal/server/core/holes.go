package core

// The machine fetches the blocks for the log's holes: see paxos/holes.go. What is left for the server is to
// store them, and to deal with a hole that no core can fill.

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// storeFills stores what has come for the holes, while the votes go on.
func (c *Core) storeFills(ctx context.Context) {
	for {
		runs, ok := c.fills.take(ctx)
		if !ok {
			return
		}
		assert.That(len(runs) == 1, "the machine waits for each fill")
		if err := c.log.Fill(runs[0]...); err != nil {
			c.node.Logger().Error("could not repair a block", "block", runs[0][0].Number, "error", err)
			_ = wake.After(ctx, stream.Promise/2) // The next take meets its error.
		} else {
			c.node.Logger().Warn("fetched damaged blocks from the other cores", "from", runs[0][0].Number, "count", len(runs[0]))
		}
		c.mu.Lock()
		c.machine.Filled()
		c.mu.Unlock()
	}
}

// coverHoles asks for a checkpoint after a hole that lasts. Without one a start would rewind
// to that hole, and if no core can fill it, none could go on.
func (c *Core) coverHoles(ctx context.Context) {
	for covered := uint64(0); wake.After(ctx, houseEvery) == nil; {
		last := c.log.Uncovered()
		if last > covered && c.decide(ctx, facts.Checkpoint{}) == nil {
			covered = last
		}
	}
}

// noteWanted takes the error that a reader has met. It never blocks.
func (c *Core) noteWanted(err error) {
	if damage, ok := errors.AsType[*store.DamageError](err); ok {
		select {
		case c.wanted <- damage.Block:
		default:
		}
	}
}

// tellLosses tells the readers of a block that no core has it, or they would wait for ever.
func (c *Core) tellLosses(ctx context.Context) {
	for logged := uint64(0); ; _ = wake.After(ctx, houseEvery) {
		select {
		case <-ctx.Done():
			return
		case number := <-c.wanted:
			c.mu.Lock()
			hole, lost := c.machine.Lost(number)
			c.mu.Unlock()
			if !lost {
				continue
			}
			c.relay.Lose(hole.Indexes)
			if hole.First != logged {
				c.node.Logger().Error("no core has a good copy of some commands; trim past them, or restore a backup",
					"from", hole.Indexes.First, "before", hole.Indexes.Next)
			}
			logged = hole.First
		}
	}
}
