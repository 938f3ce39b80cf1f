package tidewater_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// deaf is a network on which a dialer hears nothing while on is set.
type deaf struct {
	transport.Network
	on atomic.Bool
}

func (d *deaf) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := d.Network.Dial(ctx, address)
	return deafConn{conn, &d.on}, err
}

type deafConn struct {
	net.Conn
	on *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for c.on.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

func TestASessionTakesNoCommandAfterATimeout(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster := coretest.Start(t)
		network, file := &deaf{Network: cluster.Network}, cluster.File(identity.Client, "app")
		open := func() *tidewater.Client {
			client, err := tidewater.Dial(t.Context(), file, cluster.Addresses, coretest.ClientOn(network), tidewater.Session("billing", 0))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(client.Close)
			return client
		}
		client := open()
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		network.on.Store(true)
		_, first := client.Submit(brief, []byte("pay"))
		network.on.Store(false)
		_, retry := client.Submit(t.Context(), []byte("pay"))
		if !errors.Is(first, tidewater.ErrUnknown) || !errors.Is(retry, tidewater.ErrSequenceGap) {
			t.Errorf("the command ended with %v, and its retry with %v", first, retry)
		}
		if last := open().LastSeq(); last != 1 {
			t.Errorf("the session has %d commands", last)
		}
	})
}
