package transport

// AES-GCM may seal about 390 GB with one key (RFC 8446, section 5.5), which the
// stream passes in under three hours, and crypto/tls never starts a key update.
// So a Conn makes a new TLS session on the same socket. Its handshake travels in
// frames of the old session, while data goes on flowing. Each end then sends a
// last frame under the old keys, and the next under the new. Nothing waits for a
// round trip.
//
// The end that accepted asks for a renewal.

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
)

// renewAfterBytes counts both directions, and is a third of the limit for one.
const renewAfterBytes = 128 << 30

// wornOutBytes ends a connection that has not renewed its keys, as one of HTTP cannot.
const wornOutBytes = 2 * renewAfterBytes

var errWornOut = errors.New("the connection's keys have carried all that is safe; connect again")

// renewal is the connection below the next session: frames of the old one during
// the handshake, and then the wire. Only Receive's goroutine starts and ends one.
type renewal struct {
	net.Conn
	frames *Conn
	tls    *tls.Conn

	// pieces brings the peer's handshake, and unread is the rest of the latest.
	pieces chan []byte
	unread []byte
	// done is closed when the handshake has ended; open then says that it worked.
	done chan struct{}
	open bool
}

// renewIfDue asks the peer for a renewal once the keys have carried enough.
func (c *Conn) renewIfDue() {
	if s := c.session; s.renewAfter > 0 && c.renewal == nil && s.wire.carried.Load() >= s.renewAfter {
		c.enqueue(frame{kind: kindRenew})
		c.startRenewal()
	}
}

func (c *Conn) startRenewal() {
	s := c.session
	r := &renewal{Conn: s.wire, frames: c, pieces: make(chan []byte), done: make(chan struct{})}
	r.tls = s.secure(r)
	c.renewal = r
	s.wire.carried.Store(0)
	go func() {
		defer close(r.done)
		if err := r.tls.Handshake(); err != nil {
			c.abortOn(fmt.Errorf("renew the keys: %w", err))
			return
		}
		r.open = true
		c.enqueue(frame{kind: kindRenewed, next: r.tls})
	}()
}

// onRenew takes a piece of the peer's handshake or, if it is empty, a request.
func (c *Conn) onRenew(piece []byte) error {
	r := c.renewal
	if r == nil && len(piece) == 0 && c.session.dialed {
		c.startRenewal()
		return nil
	}
	if r != nil {
		select {
		case r.pieces <- piece:
			return nil
		case <-r.done:
		}
	}
	return fmt.Errorf("%w: a handshake out of turn", ErrMalformedFrame)
}

// onRenewed moves the reading to the new session.
func (c *Conn) onRenewed() error {
	r := c.renewal
	if r != nil {
		close(r.pieces)
		<-r.done
	}
	if c.renewal = nil; r == nil || !r.open {
		return fmt.Errorf("%w: new keys without a handshake", ErrMalformedFrame)
	}
	c.in = r.tls
	return nil
}

func (r *renewal) Read(p []byte) (int, error) {
	if r.open {
		return r.Conn.Read(p)
	}
	for len(r.unread) == 0 {
		select {
		case r.unread = <-r.pieces:
			if r.unread == nil {
				return 0, io.ErrUnexpectedEOF
			}
		case <-r.frames.done:
			return 0, net.ErrClosed
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *renewal) Write(p []byte) (int, error) {
	if r.open {
		return r.Conn.Write(p)
	}
	r.frames.enqueue(frame{kind: kindRenew}, slices.Clone(p)) // a connection that is ending needs no new keys
	return len(p), nil
}
