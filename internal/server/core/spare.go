package core

// How the others find a spare, and how its address gets into the log. paxos/spares.go has the rules for its votes.

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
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

// recordSpares has the log take spares. From then on clients learn their addresses, and their certificates' no longer count.
func (c *Core) recordSpares(ctx context.Context) {
	var logged string
	for idleAt := c.now(); wake.After(ctx, askFor) == nil; {
		var err error
		switch list := c.seats.Load(); {
		case len(list.unrecorded) == 0 || c.mayDecide() != nil:
			idleAt = c.now()
		case list.listed || list.moved:
			err = c.recordAddresses(ctx, list)
		// A core whose configuration has another address goes first. A spare's own says nothing of the others'.
		case c.now()-idleAt > changePatience && !slices.Contains(list.unrecorded, c.self):
			err = c.recordAsConfigured(ctx, list)
		}
		_, overtaken := errors.AsType[*facts.RefusedError](err)
		if err != nil && !overtaken && ctx.Err() == nil && err.Error() != logged {
			logged = err.Error()
			c.node.Logger().Warn("cannot put a spare's address in the list of cores, so clients do not learn it", "error", err)
		}
	}
}

// recordAddresses proposes a list as this core sees it. Like any first change, that needs the cores configured alike.
func (c *Core) recordAddresses(ctx context.Context, list *seats) error {
	for _, place := range list.unrecorded {
		if err := checkAddress(list.Cores, place, list.Seats[place].Address); err != nil {
			return err
		}
	}
	if !list.listed {
		client := admin.Client{Credentials: c.node.Credentials(), Network: c.config.Node.Network}
		all := list.addresses(func(record.Core, facts.Seat) bool { return true })
		if err := client.CheckConfiguredAlike(ctx, all); err != nil {
			return err
		}
	}
	next := list.Cores
	next.Generation++
	return c.decide(ctx, facts.Reseat{Cores: next})
}

// recordAsConfigured leaves all addresses to the configurations, since the spares are where those say.
func (c *Core) recordAsConfigured(ctx context.Context, list *seats) error {
	next := list.told
	next.Generation++
	for _, place := range list.unrecorded {
		next.Seats[place].Since = list.Seats[place].Since
	}
	return c.decide(ctx, facts.Reseat{Cores: next})
}
