package core_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/knownbug"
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
		c.start(2)
		c.stop(1)
		c.submit(client, 1, 1) // This one may wait for an election too.

		var longest time.Duration
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
			sent := time.Now()
			c.submit(client, 1, 1000)
			longest = max(longest, time.Since(sent))
		}
		var late error
		if longest > time.Second {
			late = fmt.Errorf("a commit waited for %v", longest)
		}
		knownbug.Sometimes(t, "Commits are slow while a core that they need fetches large blocks", late)
	})
}
