package core_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestNothingIsServedInFormat5AndAnOlderNodeHaltsTheRoll(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		for i := range c.cores {
			c.stop(i)
			c.disks[i].Replace(dataDir, nil)
			id := store.Identity{Cluster: c.authority.Core(i).Cluster(), Core: record.Core(i), Cores: len(c.cores)}
			c.must(store.FormatIn(stream.Format5, c.disks[i], dataDir, id, 0))
		}
		c.founding = true
		var upgraded atomic.Bool
		startOlder := func() {
			c.start(0)
			c.cores[0].Describe(func(s *v1.NodeStatus) {
				if !upgraded.Load() {
					s.ReadsFormat = uint32(stream.Format5)
				}
			})
		}
		startOlder()
		c.start(1)
		c.start(2)
		for i := range c.cores {
			c.awaitWaiting(i, "it would stop "+c.cores[0].Status().GetName()+". This release rolls only from v0.5.0")
		}

		c.stop(0) // A node that is silent for a moment has not gone.
		time.Sleep(2 * stream.DeliveryDeadline)
		startOlder()

		for what, call := range map[string]func(context.Context) error{
			"a read":            c.cores[1].ReadIndex,
			"a metadata change": func(ctx context.Context) error { return c.cores[1].Decide(ctx, metadata.Barrier{}) },
			"a client": func(ctx context.Context) error {
				_, err := tidewater.Dial(ctx, c.authority.File(identity.Client, "app"), c.addresses, coretest.ClientOn(c.net))
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
			err := call(ctx)
			cancel()
			if err == nil || !strings.Contains(err.Error(), "format 6 must be in force first") {
				t.Errorf("%s gets %v", what, err)
			}
		}

		upgraded.Store(true)
		for i := range c.cores {
			c.awaitReady(i)
			if format := c.cores[i].Status().GetFormat(); format != uint32(stream.Oldest) {
				t.Errorf("core %d serves in format %d", i, format)
			}
		}
		c.submit(c.dial(), 3, 10)
		c.check(1, 1)
	})
}

// The draft joins, since its core was no founder. Cores of the earlier release would exit at a new format.
func TestAMistakenFormatFinalizesNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		format := func(i int, format stream.Format) {
			id := store.Identity{Cluster: c.authority.Core(i).Cluster(), Core: record.Core(i), Cores: len(c.cores)}
			c.must(store.FormatIn(format, c.disks[i], dataDir, id, 0))
		}
		for i := range c.cores {
			c.stop(i)
			c.disks[i].Replace(dataDir, nil)
		}
		format(0, stream.Oldest)
		format(1, stream.Oldest)
		c.founding = true
		for i := range c.cores {
			c.start(i)
		}
		for i := range c.cores {
			c.awaitReady(i)
		}
		c.submit(c.dial(), 3, 10)

		c.stop(2)
		c.disks[2].Replace(dataDir, nil)
		format(2, stream.Latest)
		for range 2 {
			c.start(2)
			c.awaitReady(2)
			c.submit(c.dial(), 3, 10)
			c.check(2, 1)
			if got := c.cores[0].Status().GetFormat(); got != uint32(stream.Oldest) {
				t.Fatalf("format %d is in force", got)
			}
			c.stop(2)
		}
	})
}
