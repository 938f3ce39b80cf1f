package core

// A start ends the log at recent damage, and counts on the other cores for the rest.
// A core that keeps more than all of them must not do so for blocks that they have deleted.

import (
	"context"

	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/wake"
)

// guardRetry spaces the tries that fail, since each may cost a checkpoint.
const guardRetry = 5 * stream.Promise

// guardLastCopies has the log outlive damage in the blocks that only this core keeps.
func (c *Core) guardLastCopies(ctx context.Context) {
	for wake.After(ctx, houseEvery) == nil {
		c.mu.Lock()
		last := c.machine.View().KeptAlone()
		c.mu.Unlock()
		if last > c.log.Common() && c.outlive(ctx, last) != nil {
			_ = wake.After(ctx, guardRetry) // The loop's own wait sees the end.
		}
	}
}
