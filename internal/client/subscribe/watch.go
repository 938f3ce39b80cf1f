package subscribe

import (
	"context"
	"errors"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	mostPatience = 16 * stream.DeliveryDeadline
	// SlowestBlock is how long the largest block takes at 56 kbit/s. After that, a
	// busy line is busy with other things than the block that is waited for.
	SlowestBlock = 5 * time.Minute
)

// errRevoked is no identity.ErrUntrusted, since the node may have been renewed. A new handshake tells.
var errRevoked = errors.New("the certificate that it showed has been revoked")

// leastPatience leaves half of the promised 2 s for going on at another node, if there is one.
func (r *Remote) leastPatience() time.Duration {
	if len(r.URLs) == 1 {
		return 2 * stream.DeliveryDeadline
	}
	return stream.DeliveryDeadline / 2
}

// watch follows the line that one call runs on. Any byte on it is a sign of
// life, so a hung node is told from a thin line however large the block.
type watch struct {
	credentials *identity.Credentials
	line        atomic.Pointer[peerLine] // nil until the call has one
}

type peerLine struct {
	*transport.Line
	peer identity.Peer
}

// newWatch returns a watch, and the context to make its call with.
func newWatch(ctx context.Context, credentials *identity.Credentials) (context.Context, *watch) {
	w := &watch{credentials: credentials}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		line := transport.LineOf(info.Conn)
		peer, _ := line.Peer(credentials) // the handshake has checked it
		w.line.Store(&peerLine{line, peer})
	}}), w
}

// await hangs up once the node has been silent for so long, unless stop is called first. A dial gets
// no longer than dialing, since it goes on without its call, and the next call gets its connection.
func (w *watch) await(dialing, patience time.Duration, hangUp context.CancelCauseFunc) (stop func()) {
	var stopped atomic.Bool
	var check func()
	began := time.Now()
	check = func() {
		line := w.line.Load()
		switch {
		case stopped.Load():
		case line == nil || time.Since(began) > SlowestBlock:
			hangUp(errSilent)
		case line.Silence() >= patience:
			hangUp(errSilent)
			line.Close()
		default:
			time.AfterFunc(patience-line.Silence(), check)
		}
	}
	timer := time.AfterFunc(dialing, check)
	return func() {
		stopped.Store(true)
		timer.Stop()
	}
}

// peer returns the node that the call went to, or nobody.
func (w *watch) peer() identity.Peer {
	if line := w.line.Load(); line != nil {
		return line.peer
	}
	return identity.Peer{}
}

// atCore reports whether the call went to a core.
func (w *watch) atCore() bool { return w.peer().Role == identity.Core }

// checkRevoked drops the line if its node has been revoked since the handshake.
func (w *watch) checkRevoked() error {
	line := w.line.Load()
	if line == nil || w.credentials.CheckRevoked(line.peer) == nil {
		return nil
	}
	line.Close()
	return errRevoked
}
