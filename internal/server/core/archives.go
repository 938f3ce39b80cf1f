package core

import (
	"cmp"
	"context"
	"slices"

	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/storage/archive/service"
	"tidewater.example/tidewater/internal/stream"
)

// mountArchives returns a job for the core to run.
func (c *Core) mountArchives() func(context.Context) {
	return service.Mount(service.Core{
		Node: c.node, Log: c.history, Pacer: &c.history.pacer, Facts: c.storedFacts, Decide: c.decide,
		Announce: c.relay.SetArchive, HasSnapshot: c.keeper.Has, Filling: c.filling,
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

// hasOldCore reports whether one of v0.4.0 answers. Such a core puts no question to an archive's writer.
func (c *Core) hasOldCore(ctx context.Context) bool {
	return slices.ContainsFunc(c.surveyCores(ctx, false, c.node.Address()).Nodes, func(n admin.Node) bool {
		return n.Detail.GetAgreement() != nil && stream.FormatOf(n.Detail.GetReadsFormat()) < stream.Format6
	})
}
