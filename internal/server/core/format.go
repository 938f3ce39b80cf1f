package core

import (
	"context"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/stream"
)

// finalize returns once the log holds a block of the format. So word of it goes out even in an idle cluster.
func (c *Core) finalize(ctx context.Context, format stream.Format) error {
	for _, motion := range []facts.Motion{facts.Finalize{Format: format}, facts.Barrier{}} {
		if err := c.decide(ctx, motion); err != nil {
			return err
		}
	}
	_, _, err := c.storedFacts(ctx)
	return err
}
