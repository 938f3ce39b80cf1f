// Package gateway serves SubmitService and AwaitService at a receiver, with a client's credentials.
//
// It keeps nothing that a crash could lose. Commands without an id share the pipeline of a Go client. Every other
// call goes to a core as it is, on behalf of its caller, and the cores alone say whose an id or a session is.
// It answers "refused" only if every attempt that it has made was refused.
//
// The reasons are in journal/decisions: 7300.
package gateway

import (
	"context"
	"sync"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/intake"
)

// maxCalls bounds the submit calls in progress, and maxAwaits those of Await.
const maxCalls, maxAwaits = 1024, 64

// Server is the gateway of one receiver. It is a receiver.Service.
type Server struct {
	// file has the credentials under which it submits.
	file    string
	network transport.Network
	board   *progress.Board
	// life ends at Close.
	life    context.Context
	end     context.CancelFunc
	current *current.Client

	mu    sync.Mutex // guards the fields below, and those of each uplink
	cores []string
	// uplinks has only the lanes that are in use.
	uplinks map[lane]*uplink
}

// New returns a Server that submits with a client's credentials file. It dials no core before its first call.
func New(file string) *Server {
	s := &Server{file: file, uplinks: map[lane]*uplink{}}
	s.life, s.end = context.WithCancel(context.Background())
	return s
}

// Mount implements receiver.Service.
func (s *Server) Mount(n *node.Node, toCores transport.Network, board *progress.Board) {
	s.network, s.board = toCores, board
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
	for _, u := range s.uplinks {
		u.Learn(s.cores)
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
	for _, u := range s.uplinks {
		s.drop(u)
	}
}
