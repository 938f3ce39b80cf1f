package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// deadAfter is the silence that ends a connection of an HTTPClient. A cancelled
// call leaves its connection in the pool, so a caller that gave up on a silent
// node would otherwise go back to the same dead connection.
const deadAfter = 2 * stream.DeliveryDeadline

// watched is a connection that knows how long it has waited for a byte.
type watched struct {
	net.Conn
	asked atomic.Pointer[time.Time]
	// release stops waiting for the end of the client's life.
	release func() bool
}

func watch(life context.Context, conn net.Conn) *watched {
	return &watched{Conn: conn, release: context.AfterFunc(life, func() { _ = conn.Close() })}
}

func (w *watched) Close() error {
	w.release()
	return w.Conn.Close()
}

func (w *watched) Read(p []byte) (int, error) {
	now := time.Now()
	w.asked.Store(&now)
	if err := w.SetReadDeadline(now.Add(deadAfter)); err != nil {
		return 0, err
	}
	return w.Conn.Read(p)
}

// Line is a connection of an HTTPClient, which all calls to one node share.
type Line struct {
	tls     *tls.Conn
	watched *watched
}

// LineOf takes what httptrace reports for a call of an HTTPClient.
func LineOf(conn net.Conn) *Line {
	secured := conn.(*tls.Conn)
	return &Line{secured, secured.NetConn().(*wire).Conn.(*watched)}
}

// Silence returns the time since a byte arrived.
func (l *Line) Silence() time.Duration {
	if asked := l.watched.asked.Load(); asked != nil {
		return time.Since(*asked)
	}
	return 0
}

// Peer returns who is at the other end.
func (l *Line) Peer(credentials *identity.Credentials) (identity.Peer, error) {
	return credentials.PeerOf(l.tls.ConnectionState().PeerCertificates[0])
}

// Close ends every call on the line, and has the next one dial anew.
func (l *Line) Close() { _ = l.watched.Close() }
