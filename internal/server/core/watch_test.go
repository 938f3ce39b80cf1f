package core_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// narrowNetwork lets each dialed connection carry 1 MB/s, as a small window on a
// long link does. It tells wide whenever one starts to carry payloads, with how
// many to the same address have done so.
type narrowNetwork struct {
	transport.Network
	wide func(count int)

	mu   sync.Mutex // guards busy
	busy map[string]int
}

func (n *narrowNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &narrowConn{Conn: conn, noteBusy: sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.busy[addr]++
		n.wide(n.busy[addr])
	})}, nil
}

type narrowConn struct {
	net.Conn
	noteBusy func()
	// unpaid are the bytes whose time has yet to pass.
	unpaid atomic.Int64
}

// Write takes its time in steps. HTTP/2 writes its greeting under a lock that its reader needs, and
// virtual time stands still while a goroutine waits for a lock.
func (c *narrowConn) Write(p []byte) (int, error) {
	if len(p) >= 32<<10 {
		c.noteBusy()
	}
	unpaid := c.unpaid.Add(int64(len(p)))
	if unpaid >= 16<<10 {
		time.Sleep(time.Duration(c.unpaid.Swap(0)) * time.Microsecond)
	}
	return c.Conn.Write(p)
}

func TestNarrowConnectionsGetCompany(t *testing.T) {
	virtual.Test(t, testNarrowConnectionsGetCompany)
}

func testNarrowConnectionsGetCompany(t *testing.T) {
	least := 4
	if !transport.BBR() {
		least = 16
	}
	var widened atomic.Bool
	c := newClusterOn(t, 3, func(int) transport.Network {
		return &narrowNetwork{Network: virtual.Network(t), busy: map[string]int{}, wide: func(count int) {
			if count > least+1 { // one more may be gossip's
				widened.Store(true)
			}
		}}
	})
	for client := c.dial(); !widened.Load(); {
		c.submit(client, 20*least, 64<<10)
	}
	c.check(0, 1)
}
