package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
)

// A frame is a header of 4 little-endian bytes, and then its body. The header's
// low 24 bits are the body's length, and its high 8 bits the frame's kind.
const (
	headerBytes = 4
	kindShift   = 24

	// MaxFrameBytes is the size of the largest frame.
	MaxFrameBytes = 4 << 20
)

type kind uint8

const (
	kindData    kind = iota // the protocol's own
	kindNotice              // for the node at the other end, whatever the protocol
	kindRefusal             // text that says why the sender hangs up
	kindBusy                // the same, for a reason that passes
	kindRenew               // a piece of the handshake for new keys; empty, it asks for one
	kindRenewed             // the sender's last frame under the old keys
	kindParcel              // the protocol's own, with its bulk outside TLS
)

func (k kind) isData() bool { return k == kindData || k == kindParcel }

var (
	// ErrMalformedFrame means that the peer broke the framing.
	ErrMalformedFrame = errors.New("malformed frame")
	// ErrRefused means that the peer hung up and said why.
	ErrRefused = errors.New("refused")
	// ErrBusy takes the place of ErrRefused if a later attempt may be served.
	ErrBusy = errors.New("busy")
	// ErrDeclined means that the caller of Receive gave no memory for a frame.
	ErrDeclined = errors.New("no memory for a frame")
)

// Conn carries frames, in order, to and from one authenticated peer. One
// goroutine calls Receive, and keeps doing so; all else is safe for concurrent use.
type Conn struct {
	session  *Session
	onNotice func([]byte) error

	// Only Receive uses these.
	in      *tls.Conn
	renewal *renewal               // nil unless one is under way
	header  [headerBytes]byte      // kept here so that it is allocated once
	label   [parcelLabelBytes]byte // likewise

	wake wake.Signal // tells the writer that there is work
	done chan struct{}
	// unsentDoublings is how often the socket's limit is UsualUnsentBytes doubled.
	unsentDoublings atomic.Int32

	writing sync.Mutex // guards out, and is held while frames go to it
	out     *tls.Conn

	mu    sync.Mutex // guards the fields below
	queue queue
	err   error // why the connection ended; set before done is closed
}

// NewConn starts framing on a session. Receive hands notices to onNotice, whose
// error ends the connection.
func NewConn(s *Session, onNotice func([]byte) error) *Conn {
	c := &Conn{
		session: s, onNotice: onNotice, in: s.TLS, out: s.TLS,
		wake: wake.New(), done: make(chan struct{}),
		queue: queue{limit: DefaultQueueBytes},
	}
	go c.writeLoop()
	return c
}

// Peer returns the certified name, role and place of the other end.
func (c *Conn) Peer() identity.Peer { return c.session.Peer }

// RemoteAddr returns the other end's address, as this end sees it.
func (c *Conn) RemoteAddr() net.Addr { return c.session.TLS.RemoteAddr() }

// TLS returns that of the connection's Session.
func (c *Conn) TLS() net.Conn { return c.session.TLS }

// Receive waits for the next frame. It reads it into alloc(n), which declines the
// frame if its capacity is less than n; with a nil alloc, into new memory. An error
// ends the connection, and wraps io.EOF if the peer closed it between frames.
func (c *Conn) Receive(alloc func(n int) []byte) ([]byte, error) {
	frame, parcel, err := c.ReceiveParcel(alloc)
	parcel.Release()
	return frame, err
}

// ReceiveParcel is Receive for a caller who may pass on the frame's end. It also returns the
// Parcel in which that came, or nil, and the caller releases it.
func (c *Conn) ReceiveParcel(alloc func(n int) []byte) ([]byte, *Parcel, error) {
	for {
		k, body, parcel, err := c.readFrame(alloc)
		switch {
		case err != nil:
		case k.isData():
			c.renewIfDue()
			return body, parcel, nil
		case k == kindRenew:
			err = c.onRenew(body)
		case k == kindRenewed:
			err = c.onRenewed()
		case k == kindNotice:
			err = c.onNotice(body)
		case k == kindBusy:
			err = fmt.Errorf("%w: %.300q", ErrBusy, body)
		case k == kindRefusal:
			err = fmt.Errorf("%w: %.300q", ErrRefused, body)
		default: // a later version's
		}
		if err != nil {
			c.Abort(fmt.Errorf("%s: %w", c.Peer(), err))
			return nil, nil, c.Err()
		}
	}
}

func (c *Conn) readFrame(alloc func(n int) []byte) (k kind, body []byte, parcel *Parcel, err error) {
	s := c.session
	s.wire.coming = 0
	if _, err := io.ReadFull(c.in, c.header[:]); err != nil {
		return 0, nil, nil, err
	}
	k, size, err := parseHeader(c.header)
	if err != nil {
		return 0, nil, nil, err
	}
	switch {
	case k.isData() && alloc != nil:
		if body = alloc(size); cap(body) < size {
			return 0, nil, nil, ErrDeclined
		}
		body = body[:size]
	case !k.isData() && size > recordBytes && !s.Peer.Role.IsNode(): // only nodes pass on revocations
		return 0, nil, nil, fmt.Errorf("%w: %d bytes of kind %d", ErrMalformedFrame, size, k)
	default:
		body = make([]byte, size)
	}
	if k == kindParcel {
		parcel, err = c.readParcel(body)
		return k, body, parcel, err
	}
	return k, body, nil, c.readBody(body)
}

// readBody reads bytes that must come through TLS.
func (c *Conn) readBody(body []byte) error {
	return readAll(body, func(rest []byte) (int, error) {
		c.session.wire.coming = len(rest)
		return c.in.Read(rest)
	})
}

// readAll is io.ReadFull in the middle of a frame, where no end is an orderly one.
func readAll(rest []byte, read func([]byte) (int, error)) error {
	for len(rest) > 0 {
		n, err := read(rest)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		rest = rest[n:]
		if err != nil && len(rest) > 0 {
			return err
		}
	}
	return nil
}

func parseHeader(header [headerBytes]byte) (kind, int, error) {
	word := binary.LittleEndian.Uint32(header[:])
	k, size := kind(word>>kindShift), int(word&(1<<kindShift-1))
	if size > MaxFrameBytes {
		return 0, 0, fmt.Errorf("%w: %d bytes, over the limit of %d", ErrMalformedFrame, size, MaxFrameBytes)
	}
	return k, size, nil
}

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err returns why the connection ended, or nil while it has not.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// Close ends the connection at once, and drops what is queued. It never blocks.
func (c *Conn) Close() { c.Abort(net.ErrClosed) }

// Abort is Close with a cause, which Err and Receive then return.
func (c *Conn) Abort(cause error) {
	c.mu.Lock()
	first := c.err == nil
	if first {
		c.err = cause
	}
	c.mu.Unlock()
	if first {
		c.session.Close()
		close(c.done)
	}
}

// Reset is Abort that also drops what the socket holds. Behind a cut, a closed
// socket would go on trying to send that, and fill the link once it has healed.
func (c *Conn) Reset(cause error) {
	if socket, ok := c.session.wire.Conn.(interface{ SetLinger(seconds int) error }); ok {
		_ = socket.SetLinger(0) // it fails only on a socket that is closed already
	}
	c.Abort(cause)
}

// Finish sends what is queued and then the end of the stream, and waits until
// Receive sees the peer hang up or ctx ends. Then the connection is closed.
func (c *Conn) Finish(ctx context.Context) {
	c.mu.Lock()
	c.queue.finishing = true
	c.mu.Unlock()
	c.wake.Raise()
	select {
	case <-c.done:
	case <-ctx.Done():
		c.Close()
	}
}

// Refuse tells the peer why it is not served, discards what it sends until it
// hangs up or ctx ends, and closes. It takes the place of Receive. The peer
// gets ErrBusy if the reason is one that passes, and ErrRefused otherwise.
func (c *Conn) Refuse(ctx context.Context, reason error, passes bool) {
	k := kindRefusal
	if passes {
		k = kindBusy
	}
	c.enqueue(frame{kind: k}, []byte(reason.Error()))
	go func() {
		_, _ = io.Copy(io.Discard, c.in)
		c.Close()
	}()
	c.Finish(ctx)
}
