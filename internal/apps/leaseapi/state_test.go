package leaseapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/replica"
)

func TestTheTableIsPublishedEarlyOnlyAfterManyBytes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster, served := coretest.Start(t), new(table)
		client, err := tidewater.Dial(t.Context(), cluster.File(identity.Client, "leases"), cluster.Addresses, coretest.ClientOn(cluster.Network))
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		served.replica, err = replica.Start(&served.state, replica.Config{Source: cluster.Subscriber(), Application: Application, Client: client})
		if err != nil {
			t.Fatal(err)
		}
		defer served.replica.Close()
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		tasks.Go(func() { served.limitBacklog(ctx, slog.Default()) })
		const size = 512 << 10
		for _, step := range []struct{ commands, published uint64 }{{leastBacklog/size - 1, 0}, {1, leastBacklog / size}, {1, leastBacklog / size}} {
			for range step.commands {
				if _, err := client.Submit(ctx, make([]byte, size)); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(10 * time.Second)
			var published uint64
			reader := cluster.Subscriber().ForApplication(Application).FromSnapshot(func(s tidewater.Snapshot, _ io.Reader) error {
				published = s.Index
				return errors.ErrUnsupported
			})
			for _, err := range reader.Subscribe(ctx, tidewater.From(1)) {
				if err != nil && !errors.Is(err, errors.ErrUnsupported) {
					t.Fatal(err)
				}
				break
			}
			if published != step.published {
				t.Errorf("the table is published at index %d, want %d", published, step.published)
			}
		}
	})
}
