package core

import (
	"context"
	"net/http"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/server/snapshot"
	"tidewater.example/tidewater/internal/server/steward"
	"tidewater.example/tidewater/internal/stream"
)

func (c *Core) newSteward() *steward.Steward {
	credentials := c.node.Credentials()
	operator := admin.Client{Credentials: credentials, Network: c.config.Node.Network}
	return steward.New(steward.Config{
		Tasks: task.System, Logger: c.node.Logger(), Log: c.log,
		Mutex: &c.mu, Machine: c.machine, Sequencer: c.seq, Wake: c.turns.owed.Raise,
		Founders: c.founders(), CheckConfiguredAlike: operator.CheckConfiguredAlike,
		Away: func() string { return c.whyAway(c.machine.View()) }, AwaitFormat: c.awaitFirstFormat,
	}, snapshot.Host{
		Self: credentials.Self(), Pacer: &c.history.pacer,
		Client: func(life context.Context) *http.Client {
			return transport.HTTPClientUntil(life, credentials, c.node.Network(), identity.Core)
		},
		Cores:        func() metadata.Cores { return c.seats.Load().Cores },
		Announce:     func(catalog stream.Catalog, fetching bool) { c.relay.OfferCatalog(catalog, fetching) },
		ReserveBytes: reserveBytes + reserveBytes/8, // so that no snapshot makes the core refuse submits
		LingerFor:    func() time.Duration { return snapshot.LingerFor },
		Tight:        c.diskIsTight, Hold: c.subscriptionsHold,
	})
}

func (c *Core) decide(ctx context.Context, m metadata.Change) error { return c.steward.Decide(ctx, m) }

func (c *Core) metadata() (metadata.State, <-chan struct{}) { return c.steward.Metadata() }

func (c *Core) storedMetadata(ctx context.Context) (metadata.Table, <-chan struct{}, error) {
	return c.steward.StoredMetadata(ctx)
}
