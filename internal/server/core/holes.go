package core

// What readers are told of a hole.

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// readForSearch keeps a repeat from being called expired while its block may come.
func (c *Core) readForSearch(number uint64) (stream.Block, error) {
	block, err := c.log.ReadBlock(number)
	if errors.Is(err, store.ErrDamaged) && c.filling() {
		return block, intake.ErrComing
	}
	return block, err
}

func (c *Core) filling() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.Filling()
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
