package core_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// sharedLine is one line for all that is dialed over it. Once it is thin, its connections take turns by the packet.
type sharedLine struct {
	transport.Network

	mu      sync.Mutex // guards the fields below, and those of the connections
	changed *sync.Cond
	conns   []*lineConn
	thin    bool
	dials   int
}

func (l *sharedLine) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns, l.dials = append(l.conns, &lineConn{Conn: conn, line: l}), l.dials+1
	return l.conns[len(l.conns)-1], nil
}

// narrow carries so many bytes a second until the context ends.
func (l *sharedLine) narrow(ctx context.Context, rate int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.thin, l.dials = true, 0
	go func() {
		for ctx.Err() == nil {
			l.mu.Lock()
			conns := slices.Clone(l.conns)
			l.mu.Unlock()
			for _, c := range conns {
				time.Sleep(time.Duration(c.sendPacket()) * time.Second / time.Duration(rate))
			}
			time.Sleep(time.Millisecond)
		}
	}()
}

func (l *sharedLine) dialsSinceNarrowing() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dials
}

// lineConn holds what a socket would.
type lineConn struct {
	net.Conn
	line   *sharedLine
	unsent []byte
	sent   uint64
	closed bool
}

func (c *lineConn) Write(p []byte) (int, error) {
	c.line.mu.Lock()
	if !c.line.thin {
		c.sent += uint64(len(p))
		c.line.mu.Unlock()
		return c.Conn.Write(p)
	}
	defer c.line.mu.Unlock()
	for len(c.unsent) >= transport.UsualUnsentBytes && !c.closed {
		c.line.changed.Wait()
	}
	if c.closed {
		return 0, net.ErrClosed
	}
	c.unsent = append(c.unsent, p...)
	return len(p), nil
}

func (c *lineConn) sendPacket() (bytes int) {
	c.line.mu.Lock()
	packet := c.unsent[:min(len(c.unsent), packetBytes)]
	c.unsent, c.sent = c.unsent[len(packet):], c.sent+uint64(len(packet))
	c.line.changed.Broadcast()
	c.line.mu.Unlock()
	if len(packet) > 0 {
		_, _ = c.Conn.Write(packet) // The reader meets the same failure.
	}
	return len(packet)
}

func (c *lineConn) Outflow() transport.Outflow {
	c.line.mu.Lock()
	defer c.line.mu.Unlock()
	return transport.Outflow{Acknowledged: c.sent, Unsent: uint64(len(c.unsent))}
}

func (c *lineConn) Close() error {
	c.line.mu.Lock()
	c.closed, c.unsent = true, nil
	c.line.changed.Broadcast()
	c.line.mu.Unlock()
	return c.Conn.Close()
}

// Cores that keep the line full of their repeats and handshakes commit nothing, however long one waits.
func TestCommitsGoOnOverALineThatNarrows(t *testing.T) {
	long.Test(t)
	virtual.Test(t, func(t *testing.T) {
		const cores, rate, commands, commandBytes = 5, 250_000, 40, 8 << 10
		line := &sharedLine{Network: virtual.Network(t)}
		line.changed = sync.NewCond(&line.mu)
		c := newClusterOn(t, cores, func(int) transport.Network { return line })
		web := transport.HTTPClient(c.authority.Credentials(identity.Client, "app"), c.net, identity.Core)
		t.Cleanup(web.CloseIdleConnections)
		service := tidewaterv1connect.NewSubmitServiceClient(web, "https://"+c.addresses[0])
		submit := func(ctx context.Context, data []byte) error {
			_, err := service.Submit(ctx, connect.NewRequest(&v1.SubmitRequest{Data: data}))
			return err
		}
		c.must(submit(c.ctx, nil))
		line.narrow(t.Context(), rate)

		// least is the time that the line takes for one copy to every other core.
		least, began := time.Duration(commands*commandBytes*(cores-1))*time.Second/rate, time.Now()
		var submits sync.WaitGroup
		defer submits.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range commands {
			submits.Go(func() { _ = submit(ctx, dispatch.Noise(uint64(i), commandBytes)) }) // The log tells the outcome.
			time.Sleep(2 * time.Millisecond)
		}
		committed := func() uint64 { return c.cores[0].Status().GetLastIndex() - 1 }
		time.Sleep(least + stream.DeliveryDeadline - time.Since(began))
		var stopped error
		if done := committed(); done < commands {
			stopped = fmt.Errorf("%d of %d commands are committed, after %d dials", done, commands, line.dialsSinceNarrowing())
		}
		knownbug.Always(t, "Commits stop after the links between cores narrow", "* of 40 commands are committed, after <=10000 dials", stopped)
	})
}
