package core

import (
	"context"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
)

// Decide lets the tests outside the package propose any metadata change.
func (c *Core) Decide(ctx context.Context, m metadata.Change) error { return c.decide(ctx, m) }

// Describe lets a test change what the core says of itself.
func (c *Core) Describe(describe func(*v1.NodeStatus)) { c.node.Describe(describe) }

// ReadIndex returns the error of a current read.
func (c *Core) ReadIndex(ctx context.Context) error {
	_, err := c.readIndex(ctx)
	return err
}

// BeginLeaving is the start of Close, which lasts as long as the hand-over does.
func (c *Core) BeginLeaving() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machine.Leave()
}

// Seats returns the list of cores that this one knows.
func (c *Core) Seats() metadata.Cores { return c.seats.Load().Cores }

// ScrubSnapshots reads the snapshots, so that the core knows which are damaged.
func (c *Core) ScrubSnapshots() { _ = c.keeper.Scrub(func() error { return nil }) }

// Unrecorded returns the places of the spares that the log lacks.
func (c *Core) Unrecorded() []record.Core { return c.seats.Load().Unrecorded }

// Ended reports whether another history has replaced the core's.
func (c *Core) Ended() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.Ended()
}
