package lab

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/control"
	"tidewater.example/tidewater/internal/rigs/lab/load"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

// clients is this machine's share of the load.
type clients struct {
	load.Tally
	// unregistered and busy count the clients that have yet to register, and to finish.
	unregistered, busy atomic.Int64
	begun              chan struct{}
}

// startClients lets each client register, and then wait for begin.
func (r *run) startClients(ctx context.Context, background *sync.WaitGroup) *clients {
	c := &clients{begun: make(chan struct{})}
	plan, first := load.NewPlan(r.Scenario), len(r.members)-r.Scenario.Load.Clients
	for _, m := range r.own(scenario.Client) {
		c.unregistered.Add(1)
		c.busy.Add(1)
		background.Go(func() {
			defer c.busy.Add(-1)
			if err := c.serve(ctx, r, m, plan.Source(int(m.ID)-first)); err != nil && !errors.Is(err, context.Canceled) {
				r.abort(fmt.Errorf("%s: %w", m.Name, err))
			}
		})
	}
	return c
}

// begin starts the load. The run's zero must be set.
func (c *clients) begin() { close(c.begun) }

func (c *clients) serve(ctx context.Context, r *run, m scenario.Member, source *load.Source) error {
	client, closeClient, err := r.dial(ctx, m)
	if err != nil {
		return err
	}
	defer closeClient()
	c.unregistered.Add(-1)
	select {
	case <-c.begun:
	case <-ctx.Done():
		return nil
	}
	log, err := check.NewClientLog(r.scratch.records, m.ID)
	if err != nil {
		return err
	}
	source.Offer(ctx, client, r.zero, log, &c.Tally)
	return log.Close()
}

// dial connects a client to the cores, or to their stand-in.
func (r *run) dial(ctx context.Context, m scenario.Member) (_ load.Client, closeClient func(), _ error) {
	network := r.network.table.Network(shape.ID(m.ID))
	if !r.Control {
		client, err := tidewater.Dial(ctx, r.scratch.credentials(m), r.cores, func(cfg *submit.Config) { cfg.Network = network })
		return client, func() { client.Close() }, err
	}
	credentials, err := identity.Load(r.scratch.credentials(m))
	if err != nil {
		return nil, nil, err
	}
	client, err := control.Dial(ctx, transport.NewEndpoint(credentials, network), r.cores[control.Sequencer(r.Scenario)])
	return client, client.Close, err
}
