package core

import (
	"cmp"
	"context"

	"tidewater.example/tidewater/internal/server/archives"
)

// mountArchives returns a job for the core to run.
func (c *Core) mountArchives() func(context.Context) {
	return archives.Mount(archives.Core{
		Node: c.node, Log: c.history, Pacer: &c.history.pacer, Metadata: c.storedMetadata, Decide: c.decide,
		Announce: c.relay.SetArchive, HasSnapshot: c.keeper.Has, Filling: c.filling, Clear: c.keeper.Clear,
		Addresses: func() []string { return c.seats.Load().Public() },
		Standing: func() (string, error) {
			c.mu.Lock()
			defer c.mu.Unlock()
			away := c.whyAway(c.machine.View())
			if c.machine.View().Me().Hung { // Its log stands still, while the others' may grow.
				away = cmp.Or(away, c.whyStalled(c.machine.View()))
			}
			return away, c.whyWithhold()
		},
	}).Watch
}
