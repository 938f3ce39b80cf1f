package core_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// routed is a network in which only some addresses can be dialed.
type routed struct {
	transport.Network
	reaches func(address string) bool
}

func (n routed) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !n.reaches(address) {
		return nil, errors.New("no route")
	}
	return n.Network.Dial(ctx, address)
}

// A core that is cut off goes on ticking until it misses the others. The cuts fall on every part of the time between two ticks.
func TestNoPageCallsTheStreamIdleBesideACoreThatWasJustCutOff(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += time.Second / 10 {
		t.Run(phase.String(), func(t *testing.T) { virtual.Test(t, func(t *testing.T) { readAfterACut(t, phase) }) })
	}
}

func readAfterACut(t *testing.T, phase time.Duration) {
	var cut virtual.Gate
	c := newClusterOn(t, 3, func(i int) transport.Network {
		return routed{cutNetwork{virtual.Network(t), i == 0, &cut}, func(to string) bool { return !strings.HasPrefix(to, "127.0.0.9:") }}
	})
	c.stop(0) // so that another leads
	client, err := tidewater.Dial(c.ctx, c.authority.File(identity.Client, "client"), c.addresses[1:], coretest.ClientOn(c.net))
	c.must(err)
	defer client.Close()
	c.submit(client, 1, 10)
	c.start(0)
	depot := c.startDepotWith("depot", tidewater.ReceiverConfig{}, routed{c.net, func(to string) bool { return to == c.addresses[0] }})
	caller := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
	service := tidewaterv1connect.NewSubscribeServiceClient(caller, "https://"+depot.Addr())
	wantStale := func(want bool) {
		page, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: 2}))
		if c.must(err); page.Msg.GetStale() != want || len(page.Msg.GetCommands()) > 0 {
			t.Errorf("got %v, want an empty page with stale %v", page.Msg, want)
		}
	}
	time.Sleep(3*time.Second + phase)
	wantStale(false)
	cut.Shut()
	defer cut.Open()
	c.submit(client, 1, 10)
	wantStale(true)
}
