package core

// A revocation is in force as soon as a node hears of it, with or without a majority. The
// log is what makes it last: through a refill, a backup and a restore.

import (
	"context"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// revocationsPerMetaChange fit metadata.MaxChangeBytes, with names of any length.
const revocationsPerMetaChange = 128

// recordRevocations keeps the log's revocations in force, and proposes those in force that
// it lacks, wherever they came from: an operator, another node, or a file.
func (c *Core) recordRevocations(ctx context.Context) {
	news := wake.New()
	c.node.OnRevocation(news.Raise)
	for {
		// A removed core's revocation waits until another's disk has the removal. If a blackout undid
		// that, the cores would wait for one that they refuse.
		metaTable, changed, err := c.storedMetadata(ctx)
		if err != nil {
			return
		}
		state := metaTable.State
		c.enforceRevocations(state.Revoked)
		if missing := c.revocationsInForce().Beyond(state.Revoked); len(missing) > 0 {
			for _, name := range slices.Sorted(maps.Keys(missing))[min(len(missing), revocationsPerMetaChange):] {
				delete(missing, name)
			}
			_ = c.decide(ctx, metadata.Revoke{Names: missing}) // The metadata will show what became of it.
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-news:
		}
	}
}

func (c *Core) enforceRevocations(recorded metadata.Revocations) {
	if !c.seats.Load().Holds(c.self, c.ticket) {
		return // It hears of its own from the others.
	}
	var pem []byte
	for name, r := range recorded.Beyond(c.revocationsInForce()) {
		// A backup of another cluster brings that one's.
		parsed, _ := identity.ReadRevocations([]byte(r.PEM))
		if c.node.Credentials().Issued(parsed[name]) {
			pem = append(pem, r.PEM...)
		}
	}
	if err := c.node.LearnRevocations(pem); err != nil {
		c.node.Logger().Error("cannot put the log's revocations in force", "error", err)
	}
}

func (c *Core) revocationsInForce() metadata.Revocations {
	all := metadata.Revocations{}
	for name, r := range c.node.Credentials().RevocationsByName() {
		all[name] = metadata.Revocation{UpTo: r.UpTo, PEM: string(r.PEM())}
	}
	return all
}
