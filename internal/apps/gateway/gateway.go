// Package gateway serves SubmitService and AwaitService at a receiver, with a client's credentials.
//
// It keeps nothing that a crash could lose. Commands without an id share the pipeline of one Go client. Every other
// call goes to a core as it is, on behalf of its caller, and the cores alone say whose an id or a session is.
// It answers "refused" only if every attempt that it has made was refused.
//
// The reasons are in journal/decisions: 7300.
package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxCalls bounds the submit calls in progress, and maxAwaits those of Await.
	maxCalls, maxAwaits = 1024, 64
	// idleAfter is how long the links to the cores outlast the last call.
	idleAfter = 30 * stream.DeliveryDeadline
)

// Server is the gateway of one receiver. It is a receiver.Service.
type Server struct {
	// file has the credentials under which it submits.
	file    string
	network transport.Network
	// life ends at Close.
	life    context.Context
	end     context.CancelFunc
	current *current.Client

	mu    sync.Mutex // guards the fields below, and those of each uplink
	cores []string
	// uplink is nil while the Server is idle.
	uplink *uplink
}

// uplink is a way to the cores, which lasts while it is used.
type uplink struct {
	*submit.Guide
	http   *http.Client
	hangUp context.CancelFunc
	calls  int
	// idle closes it, unless a call has come.
	idle *time.Timer
}

// New returns a Server that submits with a client's credentials file. It dials no core before its first call.
func New(file string) *Server {
	s := &Server{file: file}
	s.life, s.end = context.WithCancel(context.Background())
	return s
}

// Mount implements receiver.Service.
func (s *Server) Mount(n *node.Node, toCores transport.Network) {
	s.network = toCores
	s.current = current.New(s.life, n.Credentials(), toCores, s.knownCores, identity.Core)
	path, handler := tidewaterv1connect.NewSubmitServiceHandler(service{s}, connect.WithCompression("gzip", nil, nil), intake.CountingCodecs())
	n.Mount(path, new(memory).bound(handler), rpc.Access{
		Roles: []identity.Role{identity.Client, identity.Operator}, MaxCalls: maxCalls,
		Endless: path, // memory bounds each request
	})
	path, handler = tidewaterv1connect.NewAwaitServiceHandler(service{s}, connect.WithReadMaxBytes(1<<10), rpc.StrictJSON())
	n.Mount(path, handler, rpc.Access{Roles: identity.Roles(), MaxCalls: maxAwaits})
}

// SetCores implements receiver.Service.
func (s *Server) SetCores(addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cores = addresses[max(len(addresses)-route.MaxCores, 0):] // The seeds come first.
	if s.uplink != nil {
		s.uplink.Learn(s.cores)
	}
}

func (s *Server) knownCores() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cores
}

// Close hangs up on the cores. Commands without an answer stay unknown.
func (s *Server) Close() {
	s.end()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropUplink()
}

// enter returns the uplink for a call, which must then leave it.
func (s *Server) enter() (*uplink, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return nil, submit.ErrClosed
	}
	if s.uplink != nil && s.uplink.Failed() {
		s.dropUplink()
	}
	if s.uplink == nil {
		guide, err := submit.StartGuide(submit.Config{Credentials: s.file, Cores: s.cores, Network: s.network})
		if err != nil {
			return nil, err
		}
		life, hangUp := context.WithCancel(s.life)
		u := &uplink{Guide: guide, http: transport.HTTPClientUntil(life, guide.Credentials(), s.network, identity.Core), hangUp: hangUp}
		u.idle = time.AfterFunc(idleAfter, func() { s.dropIfIdle(u) })
		s.uplink = u
	}
	s.uplink.calls++
	return s.uplink, nil
}

func (s *Server) leave(u *uplink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u.calls--; u.calls == 0 && s.uplink == u {
		u.idle.Reset(idleAfter)
	}
}

func (s *Server) dropIfIdle(u *uplink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.uplink == u && u.calls == 0 {
		s.dropUplink()
	}
}

// dropUplink needs the mutex.
func (s *Server) dropUplink() {
	if u := s.uplink; u != nil {
		s.uplink = nil
		u.idle.Stop()
		u.hangUp()
		go u.Close()
	}
}
