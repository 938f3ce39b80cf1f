package core_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

func TestStatusWarnsOfWrongClocks(t *testing.T) {
	virtual.Test(t, testStatusWarnsOfWrongClocks)
}

func testStatusWarnsOfWrongClocks(t *testing.T) {
	c := newCluster(t, 3)
	setBack := func(i int) {
		c.must(c.cores[i].Close())
		config := c.config(i)
		config.Clock = func() time.Time { return time.Now().Add(-time.Hour) }
		var err error
		c.cores[i], err = core.Start(c.ctx, config)
		c.must(err)
	}
	awaitWarning := func(i int, text string) {
		c.await(i, "it warns that "+text, func(s *v1.NodeStatus) bool {
			return slices.ContainsFunc(s.GetWarnings(), func(w string) bool { return strings.Contains(w, text) })
		})
	}
	c.submit(c.dial(), 1, 1)
	setBack(0)
	awaitWarning(0, "clock is off by -1h0m")
	setBack(1)
	awaitWarning(2, "it stands still")
}

func TestLeaseTimeIgnoresAJumpOfAllClocks(t *testing.T) {
	virtual.Test(t, testLeaseTimeIgnoresAJumpOfAllClocks)
}

func testLeaseTimeIgnoresAJumpOfAllClocks(t *testing.T) {
	c := newCluster(t, 1)
	var offset atomic.Int64
	c.must(c.cores[0].Close())
	config := c.config(0)
	config.Clock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	var err error
	c.cores[0], err = core.Start(c.ctx, config)
	c.must(err)
	client, began := c.dial(), time.Now()
	for _, jump := range []time.Duration{0, time.Hour, 0} {
		offset.Store(int64(jump))
		c.submitApart(client, 1)
	}
	reader := transport.HTTPClient(c.authority.Credentials(identity.Client, "reader"), c.net, identity.Core)
	defer reader.CloseIdleConnections()
	for name, option := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "JSON": connect.WithProtoJSON()} {
		service := tidewaterv1connect.NewSubscribeServiceClient(reader, "https://"+c.addresses[0], option)
		call, err := service.Subscribe(c.ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: 1}))
		c.must(err)
		var commands []*v1.Command
		// Until an idle stream, whose own time stands still, has brought half a second of it.
		for len(commands) < 3 || call.Msg().GetLeaseTimeUs() < commands[2].GetLeaseTimeUs()+500_000 {
			if !call.Receive() {
				t.Fatalf("%s: %v", name, call.Err())
			}
			commands = append(commands, call.Msg().GetCommands()...)
		}
		first, last := commands[0], call.Msg()
		counted := time.Duration(last.GetLeaseTimeUs()-first.GetLeaseTimeUs()) * time.Microsecond
		if counted > time.Since(began) || last.GetTime().AsTime().Sub(first.GetTime().AsTime()) < time.Hour {
			t.Errorf("%s: within %v, %v is followed by %v", name, time.Since(began), first, last)
		}
		c.must(call.Close())
	}
}
