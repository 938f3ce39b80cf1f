package core_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// lineToThird carries 2 MB a second to the third core, for which all connections take turns.
type lineToThird struct {
	transport.Network
	busy chan struct{}
}

func (n lineToThird) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || !strings.Contains(address, ".3:") {
		return conn, err
	}
	return holdUp(conn, 4, func(bytes int) {
		n.busy <- struct{}{}
		time.Sleep(time.Duration(bytes) * time.Microsecond / 2)
		<-n.busy
	}), nil
}

func TestCommitsDoNotWaitBehindALateCoresLargeBlocks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // The line empties.
		busy := make(chan struct{}, 1)
		c := newClusterOn(t, 3, func(int) transport.Network { return lineToThird{virtual.Network(t), busy} })
		client := c.dial()
		c.submit(client, 1, 1)
		c.awaitStored(2)
		c.stop(2)
		c.submit(client, 40, 1_000_000)
		time.Sleep(stream.DeliveryDeadline / 2)
		returned := time.Now()
		c.start(2)
		c.stop(1)
		c.submit(client, 1, 1) // This one may wait for an election too.

		var longest time.Duration
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
			sent := time.Now()
			c.submit(client, 1, 1000)
			longest = max(longest, time.Since(sent))
		}
		if longest > time.Second {
			t.Errorf("a commit waited for %v", longest)
		}

		const oneCopy = 20 * time.Second
		c.await(2, "it is level", func(s *v1.NodeStatus) bool { return s.GetLastIndex() >= uint64(len(c.committed)) })
		if took := time.Since(returned); took > oneCopy*13/10 {
			t.Errorf("it was level after %v, where one copy takes %v", took, oneCopy)
		}
	})
}
