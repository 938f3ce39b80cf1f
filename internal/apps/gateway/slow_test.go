package gateway_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
)

// slow delays what a machine sends on the connections that it dials. They share its uplink evenly.
// A write does not wait for that, since time stands still while another waits for the writer's mutex.
type slow struct {
	transport.Network
	delay time.Duration
	// rate is in bytes a second, or 0 for no limit.
	rate int

	mu     sync.Mutex // guards freeAt
	freeAt time.Time
}

func (s *slow) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := s.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	c := &slowConn{Conn: conn, delay: s.delay, packets: make(chan packet, 4096)}
	c.open, c.closed = context.WithCancel(context.Background())
	go func() {
		for {
			select {
			case p := <-c.packets:
				time.Sleep(time.Until(p.due))
				for part := range slices.Chunk(p.data, 16<<10) {
					s.send(len(part))
					_, _ = conn.Write(part) // its reader fails too
				}
			case <-c.open.Done():
				return
			}
		}
	}()
	return c, nil
}

// send waits until some bytes have left.
func (s *slow) send(bytes int) {
	if s.rate == 0 {
		return
	}
	s.mu.Lock()
	wait := max(time.Until(s.freeAt), 0) + time.Duration(bytes)*time.Second/time.Duration(s.rate)
	s.freeAt = time.Now().Add(wait)
	s.mu.Unlock()
	time.Sleep(wait)
}

type packet struct {
	due  time.Time
	data []byte
}

type slowConn struct {
	net.Conn
	delay   time.Duration
	packets chan packet
	open    context.Context
	closed  context.CancelFunc
}

func (c *slowConn) Write(data []byte) (int, error) {
	select {
	case c.packets <- packet{time.Now().Add(c.delay), bytes.Clone(data)}:
		return len(data), nil
	case <-c.open.Done():
		return 0, net.ErrClosed
	}
}

func (c *slowConn) Close() error {
	c.closed()
	return c.Conn.Close()
}
