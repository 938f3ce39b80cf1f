package relay_test

import (
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/stream"
)

func TestACoreThatBecomesLiveTellsItsNeighborsAtOnce(t *testing.T) {
	virtual.Test(t, testACoreThatBecomesLiveTellsItsNeighborsAtOnce)
}

func testACoreThatBecomesLiveTellsItsNeighborsAtOnce(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(1, 1)
	f.SetLive(false)
	client := transport.HTTPClient(f.Credentials(identity.Client, "app"), f.Network, identity.Core)
	defer client.CloseIdleConnections()
	api := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+f.Addresses[0])
	f.await("the core to be out of touch", func() bool {
		page, err := api.Read(f.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: 2}))
		return err == nil && page.Msg.GetStale()
	})
	// One that says nothing is sent no further status, with which a tick would go.
	conn, err := f.neighbor().Dial(f.ctx, f.Addresses[0], node.Gossip)
	if err == nil {
		_, err = conn.Receive(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	f.commit(1, 1)
	f.SetLive(true)
	for tick := (*stream.Tick)(nil); tick == nil || tick.Last < 2; {
		frame, err := conn.Receive(nil)
		if err != nil {
			t.Fatalf("no new tick came: %v", err)
		}
		tick = relay.TickIn(frame)
	}
}
