package core

// How the others find a spare. paxos/spares.go has the rules for its votes.

import (
	"context"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
)

// showSpare has a spare call the others until it is in touch with a majority. Its empty log may
// list nobody that it could dial, so it asks for the list. Any core that is asked passes the word on.
func (c *Core) showSpare(ctx context.Context) {
	for c.spare.Since != 0 && !c.reachedMajority() && ctx.Err() == nil {
		_, _ = c.askForList(ctx, "", false) // which fails only if it insists
		_ = wake.After(ctx, dialEvery)
	}
}

// meetSpare takes the word in a caller's certificate, so that this core dials it. The caller holds mu.
func (c *Core) meetSpare(caller identity.Peer) {
	if c.machine.Cores().Holds(caller.Core, caller.Ticket) {
		c.machine.LearnSpare(caller.Core, caller.Spare)
	}
}
