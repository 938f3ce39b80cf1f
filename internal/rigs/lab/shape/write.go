package shape

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/lab/cubic"
)

const (
	// windowBytes is the most that a connection has unacknowledged.
	windowBytes = 3_000_000
	// unsentBytes is what a socket takes beyond that which it can send, until HoldUnsent.
	unsentBytes = transport.UsualUnsentBytes
	// leadTime is how early a blocked writer is woken, so that a coarse timer
	// never leaves a fast line idle.
	leadTime = 3 * time.Millisecond
	// horizon is how far ahead a connection books at most. A booked chunk keeps its
	// time, so without it a line would stay blocked for seconds after its cap is lifted.
	horizon = 250 * time.Millisecond
	// heldBytes is what a socket takes when nothing is acknowledged: a modest
	// congestion window on top of unsentBytes.
	heldBytes = 2 * unsentBytes
	// linger is how long a closed connection keeps retransmitting.
	linger = 100 * time.Second

	// Each probeEvery, BBR keeps only probeBytes in flight, for probeTime and a
	// round trip.
	probeEvery = 10 * time.Second
	probeTime  = 200 * time.Millisecond
	probeBytes = 4 * packetBytes
)

// writer is the state of a connection's outbound half.
type writer struct {
	calls sync.Mutex // held for a whole Write

	mu      sync.Mutex // guards the next three fields; never held while waiting
	stalled bool       // retransmit is running, and owns the socket
	held    []byte     // what waits for retransmit
	err     error      // why the socket failed, once the news has got here

	background waiter      // retransmit sleeps here
	resets     atomic.Bool // what is held ends with the connection
	// moreUnsent is what the socket takes beyond unsentBytes.
	moreUnsent atomic.Int64

	// Whoever sends owns the rest: Write, or retransmit while stalled.
	unsent, unacked  backlog
	departs, arrives time.Duration // of the last chunk
	passes           time.Duration // when the link's cap let the last chunk through
	window           cubic.Sender
	stamp            []byte // and the head that goes with it
}

// HoldUnsent does what TCP_NOTSENT_LOWAT does on the product's own socket, but holds no less than unsentBytes.
func (c *conn) HoldUnsent(bytes int) { c.writer.moreUnsent.Store(int64(max(bytes-unsentBytes, 0))) }

// Write implements net.Conn.
func (c *conn) Write(p []byte) (int, error) { return c.WriteBoth(nil, p) }

// WriteBoth costs what it does on the product's own socket.
func (c *conn) WriteBoth(head, body []byte) (int, error) {
	if err := c.greet(); err != nil {
		return 0, c.explain(err)
	}
	c.writer.calls.Lock()
	defer c.writer.calls.Unlock()
	n, err := c.write(head, body)
	return n, c.explain(err)
}

func (c *conn) write(head, body []byte) (int, error) {
	done := 0
	for len(head)+len(body) > 0 {
		n, stalled, err := c.hold(head, body, nil)
		if err == nil && !stalled {
			n, err = c.send(head, body, &c.writing)
			if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				n, _, err = c.hold(head, body, err)
			}
		} else if err == nil && n == 0 {
			err = c.writing.nap(now() + maxRetry)
		}
		if done += n; err != nil {
			return done, err
		}
		ofHead, ofBody := first(n, head, body)
		head, body = head[len(ofHead):], body[len(ofBody):]
	}
	return done, nil
}

// first returns up to n bytes from the start of a head and a body.
func first(n int, head, body []byte) (ofHead, ofBody []byte) {
	head = head[:min(n, len(head))]
	return head, body[:min(n-len(head), len(body))]
}

// hold takes what fits if the connection is stalled. It stalls at a cut,
// and when the socket failed, because that news must travel first.
func (c *conn) hold(head, body []byte, failure error) (n int, stalled bool, err error) {
	w := &c.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.closed.Load() {
		return 0, false, net.ErrClosed
	}
	if w.err != nil {
		return 0, false, w.err
	}
	if !w.stalled && (failure != nil || c.out.cut()) {
		w.stalled = true
		go c.retransmit(failure)
	}
	if w.stalled {
		head, body = first(heldBytes-len(w.held), head, body)
		w.held, n = append(append(w.held, head...), body...), len(head)+len(body)
	}
	return n, w.stalled, nil
}

// send books and writes one chunk from the front. It writes nothing if a
// cut came while it waited for room.
func (c *conn) send(head, body []byte, under *waiter) (int, error) {
	w, out := &c.writer, &c.out
	head, body = first(out.chunkBytes(), head, body)
	size := len(head) + len(body)
	at := now()
	unsentLimit := unsentBytes + int(w.moreUnsent.Load())
	room := max(min(w.unsent.fallsTo(unsentLimit, at), w.departs-leadTime), w.departs-horizon, w.unacked.fallsTo(windowBytes-size, at))
	if room > at {
		if err := under.sleep(room); err != nil || out.cut() {
			return 0, err
		}
		at = now()
	}

	delay := out.delay()
	passes := out.link.queue.book(at, size)
	out.link.waited.Add(int64(max(passes-max(at, w.passes), 0)))
	w.passes = passes
	w.departs = max(w.departs, passes, out.sender.up.book(at, size), out.receiver.down.book(at, size),
		out.sharedUp.book(at, size), out.sharedDown.book(at, size))
	if out.link.cubic.Load() {
		w.departs = w.window.Send(w.departs, size, cubic.Path{RoundTrip: 2 * delay, Loss: out.loss(), Draw: rand.Float64})
	}
	if out.link.probes.Load() {
		w.departs = c.afterProbe(at, size, 2*delay)
	}
	arrives := w.departs + delay + out.jitter()
	if out.loses(size) {
		arrives += 2 * delay
	}
	w.arrives = max(w.arrives, arrives)
	w.unsent.add(w.departs, size)
	w.unacked.add(w.arrives+delay, size)

	var offset time.Duration
	if c.remote {
		offset = time.Duration(out.table.header.offset.Load())
		out.table.header.sent.Add(uint64(size))
	}
	w.stamp = binary.LittleEndian.AppendUint32(w.stamp[:0], uint32(size))
	for _, t := range [...]time.Duration{at, w.departs, w.arrives} {
		w.stamp = binary.LittleEndian.AppendUint64(w.stamp, uint64(t+offset))
	}
	w.stamp = append(w.stamp, head...)
	written, err := transport.WriteBoth(c.Conn, w.stamp, body)
	if err != nil && written > 0 {
		// No chunk can follow a torn one. TLS gives up after a timeout too.
		w.mu.Lock()
		w.err = err
		w.mu.Unlock()
	}
	n := max(written-stampBytes, 0)
	out.sender.sent.Add(uint64(n))
	out.link.sent.Add(uint64(n))
	return n, err
}

// afterProbe returns when n bytes that are ready at writer.departs get out, if
// they meet a probe of the round trip.
func (c *conn) afterProbe(at time.Duration, n int, rtt time.Duration) time.Duration {
	w := &c.writer
	age := w.departs - c.opened
	ends := w.departs - age%probeEvery + probeTime + rtt
	if age < probeEvery || ends <= w.departs {
		return w.departs
	}
	room := w.unacked.fallsTo(max(probeBytes-n, 0), at)
	return min(ends, max(w.departs, room)+time.Duration((n-1)/probeBytes)*rtt)
}

// retransmit runs while the connection is stalled.
func (c *conn) retransmit(failure error) {
	w := &c.writer
	if failure == nil {
		failure = c.drain()
	}
	if failure == nil {
		return
	}
	// A reset has to come back, and a cut swallows it like anything else.
	var r retry
	err := w.background.sleep(now() + c.in.delay())
	for err == nil && (c.out.cut() || c.in.cut()) {
		r.backOff(&c.out)
		err = w.background.sleep(r.at)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err, w.held = failure, nil
	c.endStall()
}

// drain sends what is held, once a retransmission gets through.
func (c *conn) drain() error {
	w := &c.writer
	var r retry
	for n := 0; ; {
		w.mu.Lock()
		if w.held = w.held[n:]; w.resets.Load() && c.closed.Load() {
			w.held = nil
		}
		held := w.held
		if len(held) == 0 && !c.out.cut() {
			w.held = nil
			c.endStall()
			w.mu.Unlock()
			return nil
		}
		w.mu.Unlock()
		c.writing.nudge()

		var err error
		if c.out.cut() {
			r.backOff(&c.out)
			n, err = 0, w.background.sleep(r.at)
		} else {
			_ = c.Conn.SetWriteDeadline(time.Now().Add(linger))
			r = retry{}
			n, err = c.send(nil, held, &w.background)
		}
		if err != nil {
			return err
		}
	}
}

// endStall hands the socket back. The caller holds writer.mu.
func (c *conn) endStall() {
	c.writer.stalled = false
	if c.closed.Load() {
		_ = c.Conn.Close()
		return
	}
	_ = c.Conn.SetWriteDeadline(c.writing.time())
	c.writing.nudge()
}

// closeWriter closes the socket, or leaves that to retransmit.
func (c *conn) closeWriter() error {
	w := &c.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stalled && c.shaped.Load() && c.out.cut() {
		w.stalled = true
		go c.retransmit(nil) // nothing is held, so it cannot meet a Write in send
	}
	if w.stalled {
		w.background.set(time.Now().Add(linger))
		return nil
	}
	return c.Conn.Close()
}
