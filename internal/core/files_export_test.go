package core

import (
	"context"
	"errors"
)

// ReadHistory reads every block as a reader would, which starts the repair of any that is damaged.
func (c *Core) ReadHistory() {
	for n := range c.log.Last().Number {
		_, _ = c.history.ReadBlock(n + 1)
	}
}

// Outlive has later starts read no block of the segments so far, as if they were old.
func (c *Core) Outlive(ctx context.Context) error {
	if err := c.storeBarrier(ctx); err != nil {
		return err
	}
	// The first call ends the segment, with a block of its own. The second covers that.
	return errors.Join(c.outlive(ctx, c.log.Last().Number), c.outlive(ctx, c.log.Last().Number))
}

// MissesBlocks reports whether the core counts any block as under repair.
func (c *Core) MissesBlocks() bool { return c.history.askForRepair() > 0 }

// Checkpoint stores a checkpoint, up to which a trim can remove segments.
func (c *Core) Checkpoint(ctx context.Context) error {
	c.mu.Lock()
	c.seq.Hurry()
	c.mu.Unlock()
	return c.storeBarrier(ctx)
}
