package core_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// line is one for which all connections take turns.
type line struct {
	busy           chan struct{}
	bytesPerSecond atomic.Int64
}

func newLine(bytesPerSecond int64) *line {
	l := &line{busy: make(chan struct{}, 1)}
	l.bytesPerSecond.Store(bytesPerSecond)
	return l
}

// lineToThird has a line carry what goes to the third core.
type lineToThird struct {
	transport.Network
	*line
}

func (n lineToThird) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || !strings.Contains(address, ".3:") {
		return conn, err
	}
	return holdUp(conn, 4, func(bytes int) {
		n.busy <- struct{}{}
		time.Sleep(time.Duration(bytes) * time.Second / time.Duration(n.bytesPerSecond.Load()))
		<-n.busy
	}), nil
}

func TestCommitsDoNotWaitBehindALateCoresLargeBlocks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // The line empties.
		thin := newLine(2e6)
		c := newClusterOn(t, 3, func(int) transport.Network { return lineToThird{virtual.Network(t), thin} })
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

func TestALateCoreLeavesAParentWhoseLineNarrows(t *testing.T) {
	t.Parallel()
	for narrowed := range 2 { // Either may be the parent.
		t.Run(fmt.Sprint("core ", narrowed), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(10 * time.Second) }) // The lines empty.
				lines := []*line{newLine(40e6), newLine(40e6), newLine(40e6)}
				c := newClusterOn(t, 3, func(i int) transport.Network { return lineToThird{virtual.Network(t), lines[i]} })
				client := c.dial()
				c.submit(client, 1, 1)
				c.awaitStored(2)
				c.stop(2)
				c.submit(client, 20, 1_000_000)
				time.Sleep(stream.DeliveryDeadline / 2)
				returned := time.Now()
				c.start(2)
				time.Sleep(200 * time.Millisecond)
				lines[narrowed].bytesPerSecond.Store(300e3)
				c.await(2, "it is level", func(s *v1.NodeStatus) bool { return s.GetLastIndex() >= uint64(len(c.committed)) })
				var late error
				if took := time.Since(returned); took > stream.DeliveryDeadline {
					late = fmt.Errorf("it was level after %v, where the other line takes 0.5 s", took)
				}
				c.check(2, 1)
				knownbug.Sometimes(t, "A late core finishes a large block over a line that has narrowed",
					"it was level after <=6s, where the other line takes 0.5 s", late)
			})
		})
	}
}
