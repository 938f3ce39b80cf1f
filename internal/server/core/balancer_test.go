package core_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/stream"
)

// balancer gives each connection to the next core.
type balancer struct {
	transport.Network
	cores []string
	dials atomic.Int64
}

func (b *balancer) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return b.Network.Dial(ctx, b.cores[int(b.dials.Add(1)-1)%len(b.cores)])
}

// cutOffBehindBalancer returns a client whose core has just been cut off from the others.
func cutOffBehindBalancer(t *testing.T) (*cluster, *tidewater.Client) {
	cut := new(virtual.Gate)
	c := newClusterOn(t, 3, func(core int) transport.Network {
		return cutNetwork{Network: virtual.Network(t), first: core == 0, cut: cut}
	})
	through := coretest.ClientOn(&balancer{Network: c.net, cores: c.addresses})
	client, err := tidewater.Dial(c.ctx, c.authority.File(identity.Client, "client"), c.addresses[:1], through)
	c.must(err)
	t.Cleanup(client.Close)
	c.submit(client, 1, 10)
	cut.Shut()
	t.Cleanup(cut.Open)
	return c, client
}

func TestAClientBehindALoadBalancerLeavesACoreThatIsCutOff(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, client := cutOffBehindBalancer(t)
		c.awaitWaiting(0, "majority")
		began := time.Now()
		c.submit(client, 1, 10)
		if took := time.Since(began); took > stream.DeliveryDeadline {
			t.Errorf("the commit took %v after the core knew that it was cut off", took)
		}
		c.check(1, 1)
	})
}

// After about one cut in four the core is slow to notice, by a chance that no seed decides.
func TestAClientBehindALoadBalancerIsOnTimeFromTheMomentOfACut(t *testing.T) {
	for cut := range 24 {
		virtual.Run(t, fmt.Sprint(cut), func(t *testing.T) {
			c, client := cutOffBehindBalancer(t)
			began := time.Now()
			c.submit(client, 1, 10)
			if took := time.Since(began); took > stream.DeliveryDeadline {
				t.Errorf("the commit took %v", took)
			}
			c.check(1, 1)
		})
	}
}
