// Package rpc serves a node's HTTP API (Connect, gRPC and plain requests) on sessions
// that the node has admitted. It checks each call's role, size and count.
package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
)

// Access says who may use a part of the API, and how much.
type Access struct {
	Roles []identity.Role
	// MaxCalls bounds the calls and streams in progress, apart from a reserve as
	// large for holders that have few. Zero is 1,024.
	MaxCalls int
	// Endless is the path or folder, if any, whose requests may be of any length.
	// A part that has one takes no compressed request.
	Endless string
}

const (
	defaultMaxCalls = 1024
	maxHeaderBytes  = 16 << 10
	// MaxBodyBytes is over every handler's own limit, so that those name theirs.
	MaxBodyBytes = 2 * transport.MaxFrameBytes
)

// Server is the API of one node. It is safe for concurrent use.
type Server struct {
	address     net.Addr
	connections *quota.Connections
	log         *slog.Logger
	refused     func(from string, cause error)
	mux         *http.ServeMux
	windows     []*windowServer // by falling size

	mu       sync.Mutex // guards services
	services []string
}

// NewServer returns a server with nothing mounted. It removes each connection that
// ends from connections, and tells refused of each call that it turns down.
func NewServer(address net.Addr, connections *quota.Connections, log *slog.Logger, refused func(from string, cause error)) *Server {
	s := &Server{address: address, connections: connections, log: log, refused: refused, mux: http.NewServeMux()}
	s.windows = newWindowServers(s)
	return s
}

// Serve answers calls until Close.
func (s *Server) Serve() {
	var servers sync.WaitGroup
	for _, w := range s.windows {
		servers.Go(w.serve)
	}
	servers.Wait()
}

// Close drops every connection.
func (s *Server) Close() {
	for _, w := range s.windows {
		w.close()
	}
}

// Services returns the names of the mounted gRPC services.
func (s *Server) Services() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(slices.Values(s.services))
}

// noteService records a mounted pattern, if it is that of a service: "/package.Service/".
func (s *Server) noteService(pattern string) {
	if name, ok := strings.CutSuffix(strings.TrimPrefix(pattern, "/"), "/"); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.services = append(s.services, name)
	}
}

// Mount serves a part of the API, at a pattern of http.ServeMux. The handler
// must bound the size of what it reads, as connect.WithReadMaxBytes does, and
// one of Connect must have the option StrictJSON.
func (s *Server) Mount(pattern string, handler http.Handler, access Access) {
	s.noteService(pattern)
	calls := quota.NewCalls(cmp.Or(access.MaxCalls, defaultMaxCalls))
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		peer := Caller(r.Context())
		if !slices.Contains(access.Roles, peer.Role) {
			s.deny(w, r, fmt.Errorf("%s may not call %.100q, which takes one of %v", peer, r.URL.Path, access.Roles))
			return
		}
		if !calls.Enter(peer.Name) {
			s.deny(w, r, fmt.Errorf("%w of %d calls at once to %s; try another node", quota.ErrFull, calls.Limit, pattern))
			return
		}
		defer calls.Leave(peer.Name)
		compression := compressionOf(r)
		if !slices.Contains(access.compressions(), compression) {
			refuseCompression(w, r, access)
			return
		}
		// Connect reads, and inflates, to the end even what it refuses.
		if compression != uncompressed {
			r.Body = http.MaxBytesReader(w, r.Body, maxCompressedBytes)
		} else if access.Endless == "" || !strings.HasPrefix(r.URL.Path, access.Endless) {
			r.Body = http.MaxBytesReader(w, r.Body, MaxBodyBytes)
		}
		handler.ServeHTTP(w, r)
	})
}

// deny answers in the caller's own protocol: Connect, gRPC or plain HTTP.
func (s *Server) deny(w http.ResponseWriter, r *http.Request, cause error) {
	s.refused(r.RemoteAddr, cause)
	code := connect.CodePermissionDenied
	if errors.Is(cause, quota.ErrFull) {
		code = connect.CodeResourceExhausted
	} else if errors.Is(cause, net.ErrClosed) {
		code = connect.CodeUnavailable
	}
	_ = connect.NewErrorWriter().Write(w, r, Refusal(code, cause)) // the caller may be gone
}

// Refusal returns the error for a call that was turned down and had no effect, under
// a code that gRPC libraries also make themselves. Its detail tells it from theirs.
func Refusal(code connect.Code, cause error) error {
	return WithDetail(connect.NewError(code, cause), &v1.Refused{})
}

// WithDetail adds a detail to an error.
func WithDetail(err *connect.Error, message proto.Message) error {
	if detail, invalid := connect.NewErrorDetail(message); invalid == nil {
		err.AddDetail(detail)
	}
	return err
}

// visit is an API connection, on its way to the HTTP server and in its requests' contexts.
type visit struct {
	*transport.Session
	refusal error // if set, the answer to every request
}

type visitKey struct{}

// Session returns the connection of the call that ctx belongs to.
func Session(ctx context.Context) *transport.Session { return ctx.Value(visitKey{}).(visit).Session }

// Caller returns who made the call that ctx belongs to.
func Caller(ctx context.Context) identity.Peer {
	if v, ok := ctx.Value(visitKey{}).(visit); ok {
		return v.Peer
	}
	return identity.Peer{}
}
