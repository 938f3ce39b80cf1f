package core

// How the others find a spare. paxos/spares.go has the rules for its votes.

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

var (
	errNoLostDisks = errors.New("a disk can be declared lost only after 'tidewater finalize'; start a spare with 'tidewater cores replace'")
	errLostFile    = errors.New("these credentials only declare the core's disk lost, and run no machine; " +
		"issue a spare's with 'tidewater cores replace'")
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
func (c *Core) meetSpare(caller identity.Peer) error {
	if caller.Spare.Lost() && !c.takesLostDisks() {
		return errNoLostDisks
	}
	if c.machine.Cores().Holds(caller.Core, caller.Ticket) {
		c.machine.LearnSpare(caller.Core, caller.Spare)
	}
	return nil
}

// takesLostDisks reports whether no core can be of a release that would dial a spare without an address.
func (c *Core) takesLostDisks() bool { return c.seq.Format() >= stream.Format7 }

// spareAdvice says how to go on without a core that a blackout waits for. The caller holds mu.
func (c *Core) spareAdvice() string {
	if c.takesLostDisks() {
		return "For one that cannot return, run 'tidewater cores declare-lost NAME' at the authority, " +
			"or start a spare with 'tidewater cores replace NAME HOST:PORT'"
	}
	return "For one that cannot return, run 'tidewater cores replace NAME HOST:PORT' at the authority, " +
		"and start a spare there with that file and an empty data folder"
}
