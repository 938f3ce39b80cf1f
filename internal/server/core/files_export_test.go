package core

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

// ReadHistory reads every block as a reader would, which starts the repair of any that is damaged.
func (c *Core) ReadHistory() {
	for n := range c.log.Last().Number {
		_, _ = c.history.ReadBlock(n + 1)
	}
}

// Outlive has later starts read no block of the segments so far, as if they were old.
func (c *Core) Outlive(ctx context.Context) error {
	if err := c.Checkpoint(ctx); err != nil {
		return err
	}
	// The segment is seen now, and is stale in an hour.
	return errors.Join(c.log.EndStaleSegment(1, time.Now()), c.log.EndStaleSegment(1, time.Now().Add(time.Hour)))
}

// MissesBlocks reports whether the core counts any block as under repair.
func (c *Core) MissesBlocks() bool { return len(c.log.Holes()) > 0 }

// Checkpoint has all cores make a checkpoint, and waits until this one has stored it.
func (c *Core) Checkpoint(ctx context.Context) error {
	err := c.decide(ctx, metadata.Checkpoint{})
	c.mu.Lock()
	block := c.seq.MetaTable().State.CheckpointAskedIn
	c.mu.Unlock()
	for err == nil && c.newestCheckpoint() < block {
		err = wake.After(ctx, time.Millisecond)
	}
	return err
}

func (c *Core) newestCheckpoint() uint64 { return slices.Max(append(c.log.Checkpoints(), 0)) }
