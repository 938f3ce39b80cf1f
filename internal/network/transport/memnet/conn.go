package memnet

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// windowBytes is how much a writer may be ahead of its reader.
const windowBytes = 1 << 20

// delay is about that of loopback. It makes every exchange take time, so that a loop of calls cannot stop the clock.
// It is uneven, so that messages on different connections meet in a new order with each seed.
func delay(chance *rand.Rand) time.Duration {
	return 20*time.Microsecond + time.Duration(chance.Int64N(int64(180*time.Microsecond)))
}

// conn is one end of a connection.
type conn struct {
	network       *Network
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) Read(b []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case p.reader.closed:
			return 0, failed("read", c.remote, net.ErrClosed)
		case p.reader.late():
			return 0, failed("read", c.remote, os.ErrDeadlineExceeded)
		case p.data.Len() > p.inFlight:
			count := copy(b, p.data.Next(min(len(b), p.data.Len()-p.inFlight)))
			p.changed.Broadcast()
			return count, nil
		case p.writer.closed && p.inFlight == 0:
			return 0, io.EOF
		}
		p.changed.Wait()
	}
}

func (c *conn) Write(b []byte) (int, error) {
	p := c.out
	p.mu.Lock()
	defer p.mu.Unlock()
	written := 0
	for {
		switch {
		case p.writer.closed:
			return written, failed("write", c.remote, net.ErrClosed)
		case p.writer.late():
			return written, failed("write", c.remote, os.ErrDeadlineExceeded)
		case p.reader.closed:
			return written, failed("write", c.remote, syscall.EPIPE)
		}
		count := min(len(b)-written, windowBytes-p.data.Len())
		p.send(b[written : written+count])
		written += count
		if written == len(b) {
			return written, nil
		}
		// A writer waits only for its reader, and never for the clock. TLS and HTTP/2 write under a mutex, and the
		// clock stands still while another goroutine waits for that.
		if p.inFlight > 0 {
			p.arrive()
		}
		p.changed.Wait()
	}
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	_, open := c.network.conns[c]
	if !open {
		return failed("close", c.remote, net.ErrClosed)
	}
	c.close()
	return nil
}

// close needs the network's mutex.
func (c *conn) close() {
	delete(c.network.conns, c)
	c.in.change(func() { c.in.reader.closed = true })
	c.out.change(func() { c.out.writer.closed = true })
}

func (c *conn) SetDeadline(t time.Time) error {
	c.in.setDeadline(&c.in.reader, t)
	c.out.setDeadline(&c.out.writer, t)
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.setDeadline(&c.in.reader, t)
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.setDeadline(&c.out.writer, t)
	return nil
}

// pipe is one direction of a connection.
type pipe struct {
	mu             sync.Mutex // guards all below
	changed        *sync.Cond
	chance         *rand.Rand
	data           bytes.Buffer // written, and not yet read
	inFlight       int          // how many of data's last bytes have yet to arrive
	reader, writer end
}

type end struct {
	closed   bool
	deadline time.Time
	alarm    *time.Timer
}

func (e *end) late() bool { return !e.deadline.IsZero() && !time.Now().Before(e.deadline) }

func newPipe(chance *rand.Rand) *pipe {
	p := &pipe{chance: chance}
	p.changed = sync.NewCond(&p.mu)
	return p
}

// send has bytes arrive after a delay, or with the ones that are in flight already.
func (p *pipe) send(b []byte) {
	if p.inFlight == 0 && len(b) > 0 {
		time.AfterFunc(delay(p.chance), func() { p.change(p.arrive) })
	}
	p.data.Write(b)
	p.inFlight += len(b)
}

func (p *pipe) arrive() {
	p.inFlight = 0
	p.changed.Broadcast()
}

// change makes a change under the mutex, and has the ends look again.
func (p *pipe) change(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.changed.Broadcast()
}

func (p *pipe) setDeadline(e *end, t time.Time) {
	p.change(func() {
		if e.alarm != nil {
			e.alarm.Stop()
		}
		e.deadline = t
		if !t.IsZero() {
			e.alarm = time.AfterFunc(time.Until(t), func() { p.change(func() {}) })
		}
	})
}
