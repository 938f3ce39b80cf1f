package core_test

import (
	"context"
	"net"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
)

// mutedDialer is a core's network, in which a gate for each core holds up what that sends to the others.
type mutedDialer struct {
	transport.Network
	self  string
	sends map[string]*virtual.Gate
}

func (n mutedDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return mutedConn{heldConn{conn, n.sends[address]}, n.sends[n.self]}, nil
}

type mutedConn struct {
	net.Conn
	sends *virtual.Gate
}

func (c mutedConn) Write(p []byte) (int, error) {
	c.sends.Pass()
	return c.Conn.Write(p)
}

func TestATrimThatWasCalledOffDoesNotComeBackFromAStalledCore(t *testing.T) {
	for name, callOff := range map[string]func(*cluster){
		"by its operator": func(c *cluster) {
			_, err := c.remoteAs(identity.Operator).CancelTrim(c.ctx)
			c.must(err)
		},
		"by a release": func(c *cluster) { c.must(c.remoteAs(identity.Operator).Release(c.ctx, "main")) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c, objects, sends := newCluster(t, 3), new(archivetest.Store), map[string]*virtual.Gate{}
			for _, address := range c.addresses {
				sends[address] = new(virtual.Gate)
			}
			c.network = func(i int) transport.Network { return mutedDialer{c.net, c.addresses[i], sends} }
			c.blackout()
			c.submitApart(c.dial(), 6)
			c.archiveOnce(objects)
			follower := sends[c.addresses[2]]
			if c.cores[2].Status().GetAgreement().GetLeader() == "core-3" {
				follower = sends[c.addresses[1]]
			}
			follower.Shut()
			// After a longer stall, that core would catch up by blocks, and drop its proposal.
			ctx, interrupt := context.WithTimeout(c.ctx, time.Second/2)
			defer interrupt()
			admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}.Trim(ctx, c.addresses, 4, true)
			callOff(c)
			follower.Open()
			time.Sleep(10 * time.Second)
			c.archiveOnce(objects)
			c.keepsAll(0, 1, 2)
		})
	}
}
