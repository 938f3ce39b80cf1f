package core_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// firewall passes nothing, not even an end, on the connections that were open when it last forgot its flows.
type firewall struct {
	transport.Network
	forgot atomic.Int64
}

func (f *firewall) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := f.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	since := f.forgot.Load()
	return firewalledConn{conn, func() bool { return f.forgot.Load() != since }}, nil
}

type firewalledConn struct {
	net.Conn
	forgotten func() bool
}

func (c firewalledConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if !c.forgotten() {
			return n, err
		}
		if err != nil {
			return 0, err
		}
	}
}

func (c firewalledConn) Write(p []byte) (int, error) {
	if c.forgotten() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c firewalledConn) Close() error {
	if c.forgotten() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

func TestCommitsGoOnWithinThePromiseWhenAFirewallForgetsAllFlows(t *testing.T) {
	for _, size := range []int{1, 3} {
		virtual.Run(t, fmt.Sprint(size, " cores"), func(t *testing.T) {
			wall := &firewall{Network: virtual.Network(t)}
			c := newClusterOn(t, size, func(int) transport.Network { return wall })
			c.net = wall
			client := c.dial()
			for range 3 {
				for range 30 {
					c.submit(client, 1, 1000)
					time.Sleep(100 * time.Millisecond)
				}
				wall.forgot.Add(1)
				began := time.Now()
				c.submit(client, 1, 1000)
				// Real links add some round trips.
				if took := time.Since(began); took > stream.DeliveryDeadline*3/4 {
					t.Errorf("the commit took %v", took)
				}
			}
			c.check(0, 1)
		})
	}
}

// impatientFirewall forgets each flow that has carried nothing for some time.
type impatientFirewall struct {
	transport.Network
	after time.Duration
}

func (f impatientFirewall) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := f.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	var usedAt atomic.Int64
	usedAt.Store(time.Now().UnixNano())
	return firewalledConn{conn, func() bool {
		if time.Since(time.Unix(0, usedAt.Load())) > f.after {
			return true
		}
		usedAt.Store(time.Now().UnixNano())
		return false
	}}, nil
}

// The firewall is quicker than the keep-alives. It spares the control connections, which are never idle.
func TestTheFirstCommitAfterAPauseIsOnTimeWhenAFirewallForgetsIdleFlows(t *testing.T) {
	virtual.Run(t, "3 cores", func(t *testing.T) {
		const forgetAfter = 10 * time.Second
		wall := impatientFirewall{virtual.Network(t), forgetAfter}
		c := newClusterOn(t, 3, func(int) transport.Network { return wall })
		c.net = wall.Network
		client := c.dial()
		c.submit(client, 1, 1000)
		time.Sleep(forgetAfter + 2*time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), stream.DeliveryDeadline)
		defer cancel()
		_, err := client.Submit(ctx, []byte("after the pause"))
		if err != nil && ctx.Err() == nil {
			t.Fatal(err)
		}
		knownbug.Always(t, "A firewall between the cores that forgets idle flows within 15 s holds up commits", err)
	})
}
