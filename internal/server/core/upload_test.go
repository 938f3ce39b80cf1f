package core_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// thinUplink lets all connections of a dialer share 256 kbit/s.
type thinUplink struct {
	transport.Network
	busy chan struct{}
	// spares, unless nil, lets some packets pass at once.
	spares func(address string, bytes int) bool
}

const packetBytes = 1500

func (n thinUplink) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	life, end := context.WithCancel(context.Background())
	c := thinConn{conn, make(chan []byte, 1<<12), end}
	go func() {
		for {
			select {
			case packet := <-c.queue:
				if n.spares == nil || !n.spares(address, len(packet)) {
					n.busy <- struct{}{}
					_ = wake.After(life, time.Duration(len(packet))*time.Second/32_000)
					<-n.busy
				}
				_, _ = conn.Write(packet) // the reader sees the end
			case <-life.Done():
				return
			}
		}
	}()
	return c, nil
}

// thinConn queues what is written, since virtual time stands still while a writer sleeps under a mutex.
type thinConn struct {
	net.Conn
	queue chan []byte
	end   context.CancelFunc
}

func (c thinConn) Write(p []byte) (int, error) {
	for packet := range slices.Chunk(slices.Clone(p), packetBytes) {
		select {
		case c.queue <- packet:
		default:
			return 0, net.ErrClosed
		}
	}
	return len(p), nil
}

func (c thinConn) Close() error {
	c.end()
	return c.Conn.Close()
}

func TestAMegabyteCrossesAThinUplinkOnce(t *testing.T) {
	for _, commands := range []int{1, 5, 40, 1000} {
		virtual.Run(t, fmt.Sprint(commands), func(t *testing.T) {
			c := newCluster(t, 3)
			line := thinUplink{c.net, make(chan struct{}, 1), nil}
			client, err := tidewater.Dial(t.Context(), c.authority.File(identity.Client, "app"), c.addresses, coretest.ClientOn(line))
			c.must(err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 48*time.Second) // the line needs 32 s
			defer cancel()
			for range commands {
				noise := make([]byte, 1_000_000/commands)
				_, _ = rand.Read(noise)
				c.must(client.Send(ctx, noise, nil))
			}
			c.must(client.Flush(ctx))
		})
	}
}

func TestAClientThatHasHadAThinUplinkLeavesACoreToWhichOnlyTheWayIsSlow(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		var recovered atomic.Bool
		var slowCore atomic.Pointer[string]
		line := thinUplink{c.net, make(chan struct{}, 1), func(address string, bytes int) bool {
			if recovered.Load() && bytes == packetBytes {
				slowCore.CompareAndSwap(nil, &address)
			}
			slow := slowCore.Load()
			return recovered.Load() && (slow == nil || *slow != address)
		}}
		client, err := tidewater.Dial(t.Context(), c.authority.File(identity.Client, "app"), c.addresses, coretest.ClientOn(line))
		c.must(err)
		defer client.Close()
		noise := make([]byte, 1_000_000)
		_, _ = rand.Read(noise)
		_, err = client.Submit(c.ctx, noise)
		c.must(err)
		time.Sleep(5 * time.Second)
		recovered.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Second) // the slow way needs 32 s
		defer cancel()
		_, err = client.Submit(ctx, noise)
		c.must(err)
	})
}
