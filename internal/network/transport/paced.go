package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
)

// crowdedAlert is what a caller gets if Hello fails.
const crowdedAlert = "remote error: tls: internal error"

// urgentHint is an ALPN name that no node picks. See Urgently.
const urgentHint = "tidewater-urgent"

// Urgently returns a context under which Dial tells the node that the caller has work, and no connection to do it on.
func Urgently(ctx context.Context) context.Context {
	options := optionsOf(ctx)
	options.urgent = true
	return options.in(ctx)
}

// Paced is an accepted connection that decides when its handshake may compute, by holding up Hello and Read.
type Paced interface {
	net.Conn
	// Hello is called with the protocols that the caller offers, before any cryptography. If it fails, the caller gets ErrBusy.
	Hello(protocols []string) error
	// Finished is called when the handshake has ended in any way. It returns the connection to go on with.
	Finished() net.Conn
}

// AcceptPaced is Accept at the connection's own pace.
func (e *Endpoint) AcceptPaced(ctx context.Context, paced Paced, protocols []string) (*Session, error) {
	config := e.Credentials.ServerTLS(protocols...)
	var urgent bool
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		urgent = slices.Contains(hello.SupportedProtos, urgentHint)
		return nil, paced.Hello(hello.SupportedProtos)
	}
	s, err := e.accept(ctx, paced, config)
	plain := paced.Finished()
	if err != nil {
		return nil, err
	}
	s.wire.Conn, s.Urgent = plain, urgent
	config.GetConfigForClient = nil // The handshakes for new keys wait for nobody.
	return s, nil
}
