package shape

import (
	"bufio"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// readAheadBytes lets a small chunk come in with its stamp in one system call.
// The bulk of a large one goes straight to the caller's buffer.
const readAheadBytes = 4 << 10

// reader is the state of a connection's inbound half.
type reader struct {
	mu     sync.Mutex // guards all fields; held for a whole Read
	buffer *bufio.Reader

	// The next thing on the wire is left bytes, or else the error end.
	left    int
	end     error
	departs time.Duration
	arrives time.Duration
	stage   stage
	retry   retry
}

// stage says what the next thing on the wire still has to pass.
type stage int

const (
	arrived stage = iota
	onDownlink
	onLink
)

// Read implements net.Conn.
func (c *conn) Read(p []byte) (int, error) {
	if err := c.greet(); err != nil {
		return 0, c.explain(err)
	}
	c.reader.mu.Lock()
	defer c.reader.mu.Unlock()
	n, err := c.read(p)
	return n, c.explain(err)
}

func (c *conn) read(p []byte) (int, error) {
	r := &c.reader
	if r.buffer == nil {
		r.buffer = bufio.NewReaderSize(c.Conn, readAheadBytes)
	}
	for {
		if c.closed.Load() {
			return 0, net.ErrClosed
		}
		if err := c.awaitArrival(); err != nil {
			return 0, err
		}
		if r.end != nil {
			return 0, r.end
		}
		var n int
		var err error
		if r.left == 0 {
			err = c.readStamp()
		} else if n, err = c.readBytes(p); n > 0 || len(p) == 0 {
			return n, nil
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
		if err != nil {
			// The end of the stream, or a reset, travels like any packet.
			r.left, r.end, r.stage, r.departs = 0, err, onLink, now()
			r.arrives = r.departs + c.in.delay()
		}
	}
}

func (c *conn) readStamp() error {
	r := &c.reader
	b, err := r.buffer.Peek(stampBytes)
	if err != nil {
		return err
	}
	r.left, r.stage = int(binary.LittleEndian.Uint32(b)), onLink
	previous := r.arrives
	r.departs, r.arrives = readTime(b[12:]), readTime(b[20:])
	if c.remote {
		h, at := c.network.table.header, now()
		// However wrong the clocks are, nothing was written after it was read.
		shift := min(-time.Duration(h.offset.Load()), at-readTime(b[4:]))
		r.departs += shift
		r.arrives += shift + time.Duration(c.in.receiver.delay.Load())
		h.chunks.Add(1)
		h.overdue.Add(int64(max(at-max(r.arrives, previous), 0)))
	}
	_, err = r.buffer.Discard(stampBytes)
	return err
}

func (c *conn) readBytes(p []byte) (int, error) {
	r := &c.reader
	n, err := r.buffer.Read(p[:min(len(p), r.left)])
	r.left -= n
	c.in.receiver.received.Add(uint64(n))
	if c.crosses {
		c.in.receiver.crossed.Add(uint64(n))
	}
	return n, err
}

// awaitArrival can be called again after a timeout.
func (c *conn) awaitArrival() error {
	r := &c.reader
	for r.stage != arrived {
		if err := c.reading.sleep(r.arrives); err != nil {
			return err
		}
		switch {
		case r.stage == onLink && c.in.cut() && c.leftAfterCut():
			r.retry.backOff(&c.in)
			r.arrives = r.retry.at
		case r.stage == onLink && c.remote:
			pass := func(down *queue) time.Duration { return down.book(r.arrives-down.cost(r.left), r.left) }
			r.stage, r.retry = onDownlink, retry{}
			r.arrives = max(pass(&c.in.receiver.down), pass(c.in.sharedDown))
		default:
			r.stage, r.retry = arrived, retry{}
		}
	}
	return nil
}

func (c *conn) leftAfterCut() bool {
	r := &c.reader
	// A stamp from long ago says nothing: the last cut may be another pair's.
	const recent = time.Second
	return r.retry.gap > 0 || r.end != nil || now()-r.arrives > recent ||
		r.departs >= time.Duration(c.network.table.header.lastCut.Load())
}
