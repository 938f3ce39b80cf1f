package receiver_test

import (
	"context"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/tunnel"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// One address means a core's forwarder at the hub, and a database at the depot, which starts later.
func TestAHubsAddressForACoreLeadsToNoServiceOfADepot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const local, database = "127.0.0.1:5432", "10.0.0.9:5432"
		c := coretest.Start(t)
		start := func(name string, network *wall, seed string) *tidewater.Receiver {
			config := c.ReceiverConfig(name)
			config.Seeds = []string{seed}
			r, err := tidewater.StartReceiver(t.Context(), config, coretest.ReceiverOn(network))
			check(t, err)
			t.Cleanup(func() { check(t, r.Close()) })
			return r
		}
		atHub := wallAround(c.Network)
		atHub.routes[local] = c.Addresses[0]
		hub := start("hub", atHub, local)
		atDepot := wallAround(c.Network, hub.Addr())
		atDepot.routes[local] = database
		depot := start("depot", atDepot, hub.Addr())
		last := submit(t, c, 1)
		time.Sleep(20 * time.Second)
		readsCurrent(t, depot, last)

		listener, err := c.Network.Listen(database)
		check(t, err)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = io.WriteString(conn, "the depot's own database")
				_ = conn.Close()
			}
		}()
		credentials := c.Credentials(identity.Client, "app")
		app := &tunnel.Dialer{
			Network:  wallAround(c.Network),
			Carriers: func() []string { return []string{depot.Addr()} },
			Open: func(ctx context.Context, carrier string) (*transport.Conn, error) {
				return node.Dial(ctx, credentials, c.Network, carrier, node.Tunnel)
			},
		}
		for range 8 {
			client := transport.HTTPClient(credentials, app, identity.Core)
			_, err := tidewaterv1connect.NewStatusServiceClient(client, "https://"+local).Status(t.Context(), connect.NewRequest(&v1.StatusRequest{}))
			client.CloseIdleConnections()
			if err != nil {
				t.Fatalf("the tunnel has led to no core: %v", err)
			}
		}
	})
}
