package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
)

// handshakeTimeout frees what a silent peer would hold for ever. Callers that
// want to move on sooner pass a context.
const handshakeTimeout = 10 * time.Second

const stuckHandshake = "its machine answers, so the node hangs, or the path drops large packets " +
	"(lower the MTU, or set net.ipv4.tcp_mtu_probing = 1 at both ends)"

const notTLSAnswer = "HTTP/1.0 400 Bad Request\r\nContent-Type: text/plain\r\n\r\n" +
	"This port takes only https, with the cluster's credentials. For a browser, run: tidewater page\n"

// Endpoint is one holder's end of its connections.
type Endpoint struct {
	Network     Network
	Credentials *identity.Credentials
	Meter       Meter
}

// NewEndpoint returns an Endpoint. A nil network is FromEnvironment.
func NewEndpoint(credentials *identity.Credentials, network Network) *Endpoint {
	if network == nil {
		network = FromEnvironment()
	}
	return &Endpoint{Network: network, Credentials: credentials}
}

// Session is a connection whose handshake is done.
type Session struct {
	TLS      *tls.Conn
	Peer     identity.Peer
	Protocol string
	// Urgent says that an accepted caller has dialed Urgently.
	Urgent bool

	// shown is the certificate that the end which dialed had as it began.
	shown  identity.Peer
	wire   *wire
	dialed bool
	// secure starts this end of a TLS session, the first or a later one.
	secure func(net.Conn) *tls.Conn
	// renewAfter is the bytes after which this end asks for new keys, or 0.
	renewAfter uint64
}

// Close drops the connection at once; closing TLS could wait for a stuck peer.
func (s *Session) Close() { _ = s.wire.Close() }

// Dial connects to a node that has one of these roles, and offers it a protocol.
func (e *Endpoint) Dial(ctx context.Context, addr, protocol string, servers []identity.Role) (*Session, error) {
	err := e.RenewIfExpired(ctx, addr)
	if err != nil {
		return nil, err
	}
	return e.connect(ctx, addr, protocol, servers)
}

func (e *Endpoint) connect(ctx context.Context, addr, protocol string, servers []identity.Role) (*Session, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	plain, err := e.reach(ctx, addr)
	if err != nil {
		return nil, err
	}
	reachedAt := time.Now()
	config := e.Credentials.ClientTLS(servers, protocol)
	if optionsOf(ctx).urgent {
		config.NextProtos = append(config.NextProtos, urgentHint)
	}
	s := &Session{dialed: true, secure: func(c net.Conn) *tls.Conn { return tls.Client(c, config) }}
	s.shown = e.Credentials.Self()
	if err := e.handshake(ctx, plain, s); err != nil {
		if strings.Contains(err.Error(), "no application protocol") { // a TLS alert has no exported type
			err = fmt.Errorf("%w: %w", err, ErrOtherVersion)
		}
		if strings.Contains(err.Error(), crowdedAlert) {
			err = fmt.Errorf("%w, as when a node is %w", err, ErrBusy)
		}
		if errors.Is(err, context.DeadlineExceeded) && time.Since(reachedAt) > handshakeTimeout/2 {
			err = fmt.Errorf("%w: %s", err, stuckHandshake)
		}
		return nil, fmt.Errorf("handshake with %s for %s: %w", addr, protocol, err)
	}
	return s, nil
}

// Accept runs the server's side of the handshake, and closes plain if it fails.
func (e *Endpoint) Accept(ctx context.Context, plain net.Conn, protocols []string) (*Session, error) {
	return e.accept(ctx, plain, e.Credentials.ServerTLS(protocols...))
}

func (e *Endpoint) accept(ctx context.Context, plain net.Conn, config *tls.Config) (*Session, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	s := &Session{renewAfter: renewAfterBytes, secure: func(c net.Conn) *tls.Conn { return tls.Server(c, config) }}
	if err := e.handshake(ctx, plain, s); err != nil {
		return nil, err
	}
	return s, nil
}

func (e *Endpoint) handshake(ctx context.Context, plain net.Conn, s *Session) error {
	s.wire = &wire{Conn: plain, meter: &e.Meter}
	s.TLS = s.secure(s.wire)
	err := s.TLS.HandshakeContext(ctx)
	if err == nil {
		state := s.TLS.ConnectionState()
		s.Protocol = state.NegotiatedProtocol
		s.Peer, err = e.Credentials.PeerOf(state.PeerCertificates[0])
	}
	if plainText, ok := errors.AsType[tls.RecordHeaderError](err); ok && plainText.Conn != nil && !s.dialed {
		_, _ = io.WriteString(plain, notTLSAnswer) // most likely a person with curl or a browser
	}
	if err != nil {
		s.Close()
	}
	return err
}

// WideWindowBytes carries 57 MB/s over a 70 ms round trip, which is more than the stream.
const WideWindowBytes = 4<<20 - 1

// maxStreams is over all of a node's limits on calls together. Those refuse a call and
// say why, whereas at this one a client's library waits without a word.
const maxStreams = 1 << 16

// uploadFrameBytes is the least that HTTP/2 allows. A server answers only whole frames, and a ping waits
// behind one. So a caller on a thin uplink hears nothing for as long as a frame takes: 2.3 s at 56 kbit/s.
const uploadFrameBytes = 16 << 10

// StreamWindow is the part of a connection's window that one call may fill. The rest
// lets other calls through while that one is not read.
func StreamWindow(windowBytes int) int { return windowBytes - windowBytes/16 }

// HTTP2 returns the settings of either end of the API, for a size of receive
// window of 64 KiB or more.
func HTTP2(windowBytes int) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxReadFrameSize:              uploadFrameBytes,
		MaxReceiveBufferPerConnection: windowBytes,
		MaxReceiveBufferPerStream:     StreamWindow(windowBytes),
		MaxConcurrentStreams:          maxStreams,
		SendPingTimeout:               keepAlive.Idle,
		PingTimeout:                   keepAlive.Idle,
	}
}

// HTTPClient returns a client for the API at https://host:port of nodes that
// have one of these roles. A nil network is FromEnvironment.
func HTTPClient(credentials *identity.Credentials, network Network, servers ...identity.Role) *http.Client {
	return HTTPClientUntil(context.Background(), credentials, network, servers...)
}

// HTTPClientUntil is HTTPClient, and closes all its connections when life ends. CloseIdleConnections
// would miss those that are being dialed, and those whose last call has only just been cancelled.
func HTTPClientUntil(life context.Context, credentials *identity.Credentials, network Network, servers ...identity.Role) *http.Client {
	e := NewEndpoint(credentials, network)
	t := &http.Transport{
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(life, cancel)()
			e.RenewIfDue(ctx, addr)
			s, err := e.Dial(ctx, addr, "h2", servers)
			if err != nil {
				return nil, err
			}
			s.wire.Conn = watch(life, s.wire.Conn)
			e.TendCertificates(s, addr)
			return s.TLS, nil
		},
		Protocols:          new(http.Protocols),
		HTTP2:              HTTP2(WideWindowBytes),
		DisableCompression: true,
		IdleConnTimeout:    time.Minute,
	}
	t.Protocols.SetHTTP2(true)
	// A client's other subscriptions must keep their window while one is not being read.
	t.HTTP2.MaxReceiveBufferPerConnection = 0
	// A ping only gives an idle connection something to hear. Its answer may wait behind much data
	// on a thin line, so a late one ends nothing. The type watched does that, once no byte at all
	// arrives.
	t.HTTP2.SendPingTimeout, t.HTTP2.PingTimeout = deadAfter/2, time.Hour
	// The server hears from a reader once a frame, and pings if that takes too long.
	t.HTTP2.MaxReadFrameSize = 64 << 10
	return &http.Client{Transport: t}
}
