package core_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/leaseapi"
	"tidewater.example/tidewater/lease"
)

func TestALeaseServiceThatStartsPublishesAlthoughTheDisksAreFull(t *testing.T) {
	c := newCluster(t, 1)
	client := c.dial()
	c.submit(client, 1, 1)
	var table strings.Builder
	c.must(new(lease.Table).Snapshot(&table))
	c.must(c.publisher(0)(leaseapi.Application, 1, table.String()))
	c.submit(client, 5, 1)
	c.disks[0].SetCapacity(500 << 20)
	c.awaitWaiting(0, "too little disk")

	ctx, stop := context.WithCancel(c.ctx)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	receiver := c.receiver()
	serving.Go(func() {
		leaseapi.New(leaseapi.Config{
			Credentials: c.authority.File(identity.Client, "leases"), Cores: c.addresses, PublishEvery: time.Hour, Logger: slog.New(slog.DiscardHandler),
		}).Run(ctx, receiver)
	})
	c.awaitSnapshot(6)
}
