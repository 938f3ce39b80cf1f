package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// DefaultQueueBytes bounds a send queue until SetQueueLimit.
	DefaultQueueBytes = 16 << 20
	// frameOverheadBytes is about what a queued frame costs beyond its body.
	// Counting it bounds a queue of tiny frames too.
	frameOverheadBytes = 128
	// batchBytes is how much the writer takes at a time, and so how much a
	// notice can find ahead of it, beyond one frame.
	batchBytes = 256 << 10
	// pacedBytes is the same where frames wait for a Pacer, and so how much it lets go at once.
	pacedBytes = 32 << 10
	// inlineParts is how many parts a frame can have without an allocation.
	inlineParts = 3
)

// Shared owns the parts of a frame, and means to reuse them.
type Shared interface {
	// Release says that a frame needs its parts no more. It must not block.
	Release()
}

type frame struct {
	kind   kind
	size   int
	parts  [inlineParts][]byte
	more   [][]byte
	shared Shared
	pacer  *Pacer  // nil for most
	parcel *Parcel // of the last part, in a frame of kindParcel
	// next is the session that carries what follows a frame of kindRenewed.
	next *tls.Conn
}

func (f *frame) release() {
	f.parcel.Release()
	if f.shared != nil {
		f.shared.Release()
	}
}

// queue holds the frames that the socket has not taken.
type queue struct {
	notices, usual []frame
	frames, bytes  int // of both lists, and of the batch being written
	limit          int
	sent           uint64
	finishing      bool // no frame is accepted any more
	corked         bool // a frame does not wake the writer
	// filledAt is when a frame came that found the writer idle, until the writer has run.
	filledAt time.Time
	// writerWait is the longest that this has taken since TakeWriterWait.
	writerWait time.Duration
}

// take moves the next frames to batch.
func (q *queue) take(batch []frame) []frame {
	if !q.filledAt.IsZero() {
		q.writerWait, q.filledAt = max(q.writerWait, time.Since(q.filledAt)), time.Time{}
	}
	batch = append(batch, q.notices...)
	q.notices = slices.Delete(q.notices, 0, len(q.notices))
	n := 0
	for size, limit := 0, batchBytes; n < len(q.usual); n++ {
		if q.usual[n].pacer != nil {
			limit = pacedBytes
		}
		if size += q.usual[n].size; n > 0 && size > limit {
			break
		}
	}
	batch = append(batch, q.usual[:n]...)
	q.usual = slices.Delete(q.usual, 0, n)
	return batch
}

// Send queues one frame, made of parts laid end to end, and never blocks. The
// parts are not copied: they may sit in many queues, and must not change.
//
// It returns false, and sends nothing, if the queue is full or the connection
// has ended. An empty queue takes any frame. It panics past MaxFrameBytes.
func (c *Conn) Send(parts ...[]byte) bool { return c.enqueue(frame{}, parts...) }

// SendShared is Send for parts that are to be reused. It releases them exactly
// once, even if it returns false.
func (c *Conn) SendShared(shared Shared, parts ...[]byte) bool {
	return c.SendPaced(nil, shared, parts...)
}

// SendPaced is SendShared for a frame that waits for the pacer, unless that is nil.
// So do the frames behind it.
func (c *Conn) SendPaced(pacer *Pacer, shared Shared, parts ...[]byte) bool {
	queued := c.enqueue(frame{shared: shared, pacer: pacer}, parts...)
	if !queued {
		shared.Release()
	}
	return queued
}

// Write sends one frame on the caller's goroutine, and returns once the socket
// has taken it. It passes the queue by, and saves the two wake-ups of the
// writer, so it suits a protocol that has a goroutine of its own for sending.
func (c *Conn) Write(body []byte) error {
	checkSize(len(body))
	c.abortOn(c.write([]frame{{size: len(body), parts: [inlineParts][]byte{body}}}))
	return c.Err()
}

func checkSize(bytes int) {
	if bytes > MaxFrameBytes {
		panic(fmt.Sprintf("transport: a frame of %d bytes is over the limit", bytes))
	}
}

// SendNotice is Send for a frame that goes to the peer's onNotice. It overtakes
// the other frames in the queue.
func (c *Conn) SendNotice(notice []byte) bool { return c.enqueue(frame{kind: kindNotice}, notice) }

// Queued returns the bytes of the frames that the socket has not wholly taken.
// The socket holds little beyond what is in flight, so this shows a slow link.
func (c *Conn) Queued() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queue.bytes
}

// Sent returns the bytes of the frames that the socket has taken.
func (c *Conn) Sent() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queue.sent
}

// TakeWriterWait returns the longest that a queued frame has waited for a processor to write it, since the last call.
// Waits for the socket do not count.
func (c *Conn) TakeWriterWait() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	wait := c.queue.writerWait
	c.queue.writerWait = 0
	return wait
}

// Outflow is what has become of the bytes that a socket has taken.
type Outflow struct{ Acknowledged, Unsent uint64 }

// Outflow asks the system, which tells a slow link from a dead one long before Sent does. It is zero if the system does not tell.
func (c *Conn) Outflow() Outflow {
	if socket, ok := c.session.wire.Conn.(interface{ Outflow() Outflow }); ok {
		return socket.Outflow()
	}
	return Outflow{}
}

// SetQueueLimit sets the bytes at which the queue is full.
func (c *Conn) SetQueueLimit(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue.limit = bytes
}

func (c *Conn) enqueue(f frame, parts ...[]byte) bool {
	f.more = append(f.more, parts[copy(f.parts[:], parts):]...)
	for _, part := range parts {
		f.size += len(part)
	}
	checkSize(f.size)

	c.mu.Lock()
	q := &c.queue
	limit, list := q.limit, &q.usual
	if f.kind == kindNotice || f.kind == kindRenew || f.kind == kindRenewed {
		limit, list = limit+MaxFrameBytes, &q.notices // room that bulk cannot use up
	}
	fits := q.frames == 0 || q.bytes+f.size+q.frames*frameOverheadBytes <= limit
	if !fits || q.finishing || c.err != nil {
		c.mu.Unlock()
		return false
	}
	if q.frames == 0 {
		q.filledAt = time.Now()
	}
	*list = append(*list, f)
	q.frames++
	q.bytes += f.size
	corked := q.corked
	c.mu.Unlock()
	if !corked {
		c.wake.Raise()
	}
	return true
}

// Cork lets an idle writer sleep, whatever is queued, until Uncork.
func (c *Conn) Cork() { c.setCorked(true) }

// Uncork wakes the writer.
func (c *Conn) Uncork() {
	c.setCorked(false)
	c.wake.Raise()
}

func (c *Conn) setCorked(corked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue.corked = corked
}

// writeLoop runs until the queue is empty and can take no more. Once the
// connection has ended it still empties the queue, to release what was shared.
func (c *Conn) writeLoop() {
	var batch []frame
	written := 0
	for {
		c.mu.Lock()
		c.queue.frames -= len(batch)
		c.queue.bytes -= written
		if c.err == nil {
			c.queue.sent += uint64(written)
		}
		batch, written = c.queue.take(batch[:0]), 0
		ended, finishing := c.err != nil, c.queue.finishing
		c.mu.Unlock()

		switch {
		case len(batch) > 0:
			if !ended {
				c.awaitTurn(batch)
				c.abortOn(c.write(batch))
			}
			written = retire(batch)
		case ended:
			return
		case finishing:
			c.abortOn(c.closeWrite())
			return
		default:
			select {
			case <-c.wake:
			case <-c.done:
			}
		}
	}
}

func (c *Conn) awaitTurn(batch []frame) {
	var pacer *Pacer
	bytes := 0
	for i := range batch {
		if f := &batch[i]; f.pacer != nil {
			pacer, bytes = f.pacer, bytes+f.size
		}
	}
	pacer.Wait(c.done, bytes)
}

func (c *Conn) closeWrite() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.out.CloseWrite()
}

func (c *Conn) abortOn(err error) {
	if err != nil {
		c.Abort(fmt.Errorf("%s: %w", c.Peer(), err))
	}
}

// retire lets go of the frames' parts, and returns their size.
func retire(batch []frame) (bytes int) {
	for i := range batch {
		bytes += batch[i].size
		batch[i].release()
	}
	clear(batch)
	return bytes
}

func (c *Conn) write(batch []frame) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	p := compressors.Get().(*compressor)
	p.to, p.err = c.out, nil
	c.session.wire.cork()
	for i := range batch {
		f := &batch[i]
		binary.LittleEndian.PutUint32(p.header[:], uint32(f.kind)<<kindShift|uint32(f.size))
		p.add(p.header[:])
		if f.kind == kindParcel {
			p.addParcel(c.session.wire, f.parts[0], f.parcel)
			continue
		}
		p.add(f.parts[:]...)
		p.add(f.more...)
		if f.kind == kindRenewed {
			p.flush()
			p.to, c.out = f.next, f.next
		}
	}
	p.flush()
	err := p.err
	p.to = nil
	compressors.Put(p)
	if flushErr := c.session.wire.uncork(); err == nil {
		err = flushErr
	}
	return err
}

// compressor cuts parts of any size into full TLS records. It copies only what is
// too short to fill one, and keeps its first error.
type compressor struct {
	to     io.Writer
	err    error
	header [headerBytes]byte
	filled int
	record [recordBytes]byte
}

var compressors = sync.Pool{New: func() any { return new(compressor) }}

func (p *compressor) add(parts ...[]byte) {
	for _, part := range parts {
		for len(part) > 0 {
			n := len(part) - len(part)%recordBytes
			if n > 0 && p.filled == 0 {
				p.write(part[:n])
			} else {
				n = copy(p.record[p.filled:], part)
				if p.filled += n; p.filled == recordBytes {
					p.flush()
				}
			}
			part = part[n:]
		}
	}
}

func (p *compressor) flush() {
	p.write(p.record[:p.filled])
	p.filled = 0
}

func (p *compressor) write(b []byte) {
	if p.err == nil && len(b) > 0 {
		_, p.err = p.to.Write(b)
	}
}
