package core_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/apps/leaseapi"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/lease"
)

func TestALeaseServiceThatStartsPublishesAlthoughTheDisksAreFull(t *testing.T) {
	virtual.Test(t, testALeaseServiceThatStartsPublishesAlthoughTheDisksAreFull)
}

func testALeaseServiceThatStartsPublishesAlthoughTheDisksAreFull(t *testing.T) {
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
			Network: c.net,
		}).Run(ctx, receiver)
	})
	c.awaitSnapshot(6)
}

func TestALeaseServiceThatMayNotPublishGrantsNothingBeforeATableIsPublished(t *testing.T) {
	virtual.Test(t, testALeaseServiceThatMayNotPublishGrantsNothingBeforeATableIsPublished)
}

func testALeaseServiceThatMayNotPublishGrantsNothingBeforeATableIsPublished(t *testing.T) {
	c := newCluster(t, 1)
	c.submit(c.dial(), 1, 1)
	ctx, stop := context.WithCancel(c.ctx)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	receiver := c.receiver()
	c.checkNode(receiver.Addr(), 1)
	pem, err := c.authority.Issue(identity.Request{Role: identity.Client, Name: "leases"})
	c.must(err)
	withoutRights := filepath.Join(t.TempDir(), "leases.pem")
	c.must(os.WriteFile(withoutRights, pem, 0o600))
	serving.Go(func() {
		leaseapi.New(leaseapi.Config{
			Credentials: withoutRights, Cores: c.addresses, PublishEvery: time.Hour, Logger: slog.New(slog.DiscardHandler),
			Network: c.net,
		}).Run(ctx, receiver)
	})
	asked := func(s *v1.NodeStatus) bool { return s.GetLastIndex() > 1 } // A service begins with a request of its own.
	c.never(0, "has a request from the service", asked)
	c.must(c.publisher(0)(leaseapi.Application, 1, "[]"))
	c.await(0, "the service begins", asked)
}

func TestALeaseServiceStartsAnewAfterARestoreThatLostNoCommand(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		ctx, stop := context.WithCancel(c.ctx)
		var serving sync.WaitGroup
		defer serving.Wait()
		defer stop()
		receiver := c.receiver()
		serving.Go(func() {
			leaseapi.New(leaseapi.Config{
				Credentials: c.authority.File(identity.Client, "leases"), Cores: c.addresses, PublishEvery: time.Hour,
				Logger: slog.New(slog.DiscardHandler), Network: c.net,
			}).Run(ctx, receiver)
		})
		c.awaitSnapshot(1)
		c.awaitStored(0)
		backup := c.backUp()
		c.stop(0)
		c.restore(backup, 0)
		// Or else the first caller would find out that the cores have forgotten the service's client.
		c.await(0, "a new client makes its first request", func(s *v1.NodeStatus) bool { return s.GetLastIndex() == 2 })
	})
}
