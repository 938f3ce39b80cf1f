package gateway

import (
	"context"
	"net/http"
	"time"

	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

// idleAfter is how long the links to the cores outlast the last call.
const idleAfter = 30 * stream.DeliveryDeadline

// lane keeps large requests apart, since all that shares a pipeline or a connection waits behind them.
type lane struct{ large bool }

// uplink is a lane's way to the cores, which lasts while it is used.
type uplink struct {
	*submit.Guide
	lane   lane
	life   context.Context
	hangUp context.CancelFunc
	// http has connections on which the file has allowed these keys. It is nil until it is needed.
	http    *http.Client
	allowed identity.Allowed
	// reached is how far the cores' history is known to have come. A restore ends the uplink.
	reached current.Index
	calls   int
	// idle closes it, unless a call has come.
	idle *time.Timer
}

// enter returns the uplink for a request of some size, which must then leave it. It refuses keys that the file does not allow.
func (s *Server) enter(bytes int, keys []string) (*uplink, error) {
	u, err := s.uplinkOf(lane{large: bytes > freeBytes})
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if err := u.CheckAllowed(key); err != nil {
			s.leave(u)
			return nil, err
		}
	}
	return u, nil
}

func (s *Server) uplinkOf(l lane) (*uplink, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return nil, submit.ErrClosed
	}
	if u := s.uplinks[l]; u != nil && u.Failed() {
		s.drop(u)
	}
	u := s.uplinks[l]
	if u == nil {
		guide, err := submit.StartGuide(submit.Config{Credentials: s.file, Cores: s.cores, Network: s.network})
		if err != nil {
			return nil, err
		}
		u = &uplink{Guide: guide, lane: l}
		u.life, u.hangUp = context.WithCancel(s.life)
		u.idle = time.AfterFunc(idleAfter, func() { s.dropIfIdle(u) })
		s.uplinks[l] = u
	}
	u.calls++
	return u, nil
}

// httpOf returns the client for calls that go past the pipeline. A core goes by the certificate of the connection,
// so a file with other keys takes new ones. The old ones end when they are idle.
func (s *Server) httpOf(u *uplink) *http.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	if allowed := u.Credentials().Self().Allowed; u.http == nil || allowed != u.allowed {
		u.http, u.allowed = transport.HTTPClientUntil(u.life, u.Credentials(), s.network, identity.Core), allowed
	}
	return u.http
}

func (s *Server) leave(u *uplink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u.calls--; u.calls == 0 && s.uplinks[u.lane] == u {
		u.idle.Reset(idleAfter)
	}
}

func (s *Server) dropIfIdle(u *uplink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.uplinks[u.lane] == u && u.calls == 0 {
		s.drop(u)
	}
}

// drop needs the mutex.
func (s *Server) drop(u *uplink) {
	delete(s.uplinks, u.lane)
	u.idle.Stop()
	u.hangUp()
	go u.Close()
}
