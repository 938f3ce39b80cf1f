package core

import (
	"context"

	"tidewater.example/tidewater/internal/facts"
)

// Decide lets the tests outside the package propose any motion.
func (c *Core) Decide(ctx context.Context, m facts.Motion) error { return c.decide(ctx, m) }
