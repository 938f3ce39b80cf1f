package shape

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Each end opens with a greeting, and then sends chunks. The dialer greets last,
// once its call has got through, so a call that a cut swallows leaves nothing
// behind. Integers are little endian, and times are nanoseconds: on the run's
// clock between machines, and otherwise on the machine's own.
//
//	greeting: magic u32 | id i32 | machine u64
//	chunk:    length u32 | written u64 | departs u64 | arrives u64 | bytes
const (
	magic         = 0x70616873
	greetingBytes = 16
	stampBytes    = 28
)

var errStranger = errors.New("the peer is not part of this lab run")

// conn is a shaped connection. The embedded Conn is the real one.
type conn struct {
	net.Conn
	network *network
	opened  time.Duration
	// greet exchanges the greetings, unless that is done.
	greet func() error

	// The greeting sets these.
	remote  bool // the peer is on another machine
	crosses bool // the peer is in another region
	in, out path
	shaped  atomic.Bool // in and out are set

	reading, writing waiter
	closed           atomic.Bool
	reader           reader
	writer           writer
}

func newConn(n *network, raw net.Conn) *conn {
	c := &conn{Conn: raw, network: n, opened: now()}
	c.greet = sync.OnceValue(func() error {
		if err := c.sendGreeting(); err != nil {
			return err
		}
		return c.readGreeting()
	})
	c.reading.alarm, c.writing.alarm, c.writer.background.alarm = newAlarm(raw), newAlarm(raw), newAlarm(raw)
	return c
}

func (c *conn) sendGreeting() error {
	t, self := c.network.table, c.network.id
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, greetingBytes), magic)
	b = binary.LittleEndian.AppendUint32(b, uint32(self))
	b = binary.LittleEndian.AppendUint64(b, t.header.machine)
	_, err := c.Conn.Write(b)
	return err
}

func (c *conn) readGreeting() error {
	t, self, b := c.network.table, c.network.id, make([]byte, greetingBytes)
	if _, err := io.ReadFull(c.Conn, b); err != nil {
		return err
	}
	peer := ID(int32(binary.LittleEndian.Uint32(b[4:])))
	if binary.LittleEndian.Uint32(b) != magic || peer < 0 || int(peer) >= len(t.endpoints) {
		return errStranger
	}
	near, far := &t.endpoints[self], &t.endpoints[peer]
	outward, inward := t.link(near.region, far.region), t.link(far.region, near.region)
	c.crosses = near.region != far.region
	nearHead, farHead := &t.endpoints[near.head], &t.endpoints[far.head]
	if nearHead == farHead {
		nearHead, farHead = new(endpoint), new(endpoint)
	}
	if c.remote = binary.LittleEndian.Uint64(b[8:]) != t.header.machine; c.remote {
		far, farHead = new(endpoint), new(endpoint)
	} else {
		makeTransparent(c.Conn)
	}
	c.out = path{table: t, from: self, to: peer, link: outward, sender: near, receiver: far, sharedUp: &nearHead.sharedUp, sharedDown: &farHead.sharedDown}
	c.in = path{table: t, from: peer, to: self, link: inward, sender: far, receiver: near, sharedUp: &farHead.sharedUp, sharedDown: &nearHead.sharedDown}
	c.shaped.Store(true)
	return nil
}

func readTime(b []byte) time.Duration { return time.Duration(binary.LittleEndian.Uint64(b)) }

// Close returns at once. What a cut holds back goes out when it heals, and the
// end of the stream after it.
func (c *conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	past := time.Unix(1, 0)
	c.reading.set(past)
	c.writing.set(past)
	_ = c.Conn.SetReadDeadline(past)
	return c.closeWriter()
}

// SetLinger is that of net.TCPConn: after 0, Close drops what a cut holds back.
// What is booked still arrives.
func (c *conn) SetLinger(seconds int) error {
	c.writer.resets.Store(seconds == 0)
	return nil
}

// SetDeadline implements net.Conn.
func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (c *conn) SetReadDeadline(t time.Time) error {
	if c.closed.Load() {
		return net.ErrClosed
	}
	c.reading.set(t)
	return c.Conn.SetReadDeadline(t)
}

// SetWriteDeadline implements net.Conn.
func (c *conn) SetWriteDeadline(t time.Time) error {
	if c.closed.Load() {
		return net.ErrClosed
	}
	c.writer.mu.Lock()
	defer c.writer.mu.Unlock()
	c.writing.set(t)
	if c.writer.stalled {
		return nil // the caller's deadlines are for its calls, not for retransmissions
	}
	return c.Conn.SetWriteDeadline(t)
}

// explain turns the timeout by which Close interrupts a call into its cause.
func (c *conn) explain(err error) error {
	if err != nil && c.closed.Load() {
		return net.ErrClosed
	}
	return err
}
