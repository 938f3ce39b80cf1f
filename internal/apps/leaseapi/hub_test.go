package leaseapi

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/receiver"
)

// firewall drops the calls to one address.
type firewall struct {
	transport.Network
	closed string
}

func (f firewall) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == f.closed {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return f.Network.Dial(ctx, address)
}

// coresOnly keeps the hub's address from the service, which would be carried to a core from there.
type coresOnly struct {
	*Server
	cores []string
}

func (c coresOnly) SetCores([]string) { c.Server.SetCores(c.cores) }

func TestADepotThatReachesOnlyAHubGrantsLeases(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster := coretest.Start(t)
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		start := func(name string, option tidewater.ReceiverOption) *tidewater.Receiver {
			r, err := tidewater.StartReceiver(ctx, cluster.ReceiverConfig(name), option)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = r.Close() })
			return r
		}
		hub, network := start("hub", coretest.ReceiverOn(cluster.Network)), firewall{cluster.Network, cluster.Addresses[0]}
		s := New(Config{
			Credentials: cluster.File(identity.Client, "leases"), PublishEvery: time.Hour, Network: network, Logger: slog.New(slog.DiscardHandler),
		})
		depot := start("depot", func(c *receiver.Config) {
			c.Seeds, c.Node.Network, c.Services = []string{hub.Addr()}, network, []receiver.Service{coresOnly{s, cluster.Addresses}}
		})
		tasks.Go(func() { s.Run(ctx, depot) })
		time.Sleep(30 * time.Second)
		line := transport.HTTPClientUntil(ctx, cluster.Credentials(identity.Client, "ada"), cluster.Network, identity.Receiver)
		request := &v1.AcquireRequest{Name: "dock", Holder: "ada", Ttl: durationpb.New(8 * time.Second)}
		if _, err := tidewaterv1connect.NewLeaseServiceClient(line, "https://"+depot.Addr()).Acquire(ctx, connect.NewRequest(request)); err != nil {
			t.Error(err)
		}
	})
}
