package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/transport"
)

// Access says who may use a part of the API, and how much.
type Access struct {
	Roles []identity.Role
	// MaxCalls bounds the calls and streams in progress, apart from a reserve as
	// large for holders that have few. Zero is 1,024.
	MaxCalls int
	// Endless is the path or folder, if any, whose requests may be of any length.
	Endless string
}

const (
	defaultMaxCalls = 1024
	maxHeaderBytes  = 16 << 10
	// maxBodyBytes is over every handler's own limit, so that those name theirs.
	maxBodyBytes = 2 * transport.MaxFrameBytes
	// maxCompressedBytes inflates to no more than a frame.
	maxCompressedBytes = 4 << 10
)

// Mount serves a part of the API, at a pattern of http.ServeMux. The handler
// must bound the size of what it reads, as connect.WithReadMaxBytes does, and
// one of Connect must have the option StrictJSON.
func (n *Node) Mount(pattern string, handler http.Handler, access Access) {
	n.noteService(pattern)
	calls := newCalls(cmp.Or(access.MaxCalls, defaultMaxCalls))
	n.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		peer := Caller(r.Context())
		if !slices.Contains(access.Roles, peer.Role) {
			n.deny(w, r, fmt.Errorf("%s may not call %.100q, which takes one of %v", peer, r.URL.Path, access.Roles))
			return
		}
		if !calls.enter(peer.Name) {
			n.deny(w, r, fmt.Errorf("%w of %d calls at once to %s; try another node", errFull, calls.limit, pattern))
			return
		}
		defer calls.leave(peer.Name)
		// Connect reads, and inflates, to the end even what it refuses.
		if compressed(r) {
			r.Body = http.MaxBytesReader(w, r.Body, maxCompressedBytes)
		} else if access.Endless == "" || !strings.HasPrefix(r.URL.Path, access.Endless) {
			r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
		}
		handler.ServeHTTP(w, r)
	})
}

func compressed(r *http.Request) bool {
	return slices.ContainsFunc([]string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"}, func(header string) bool {
		return cmp.Or(r.Header.Get(header), "identity") != "identity"
	})
}

// deny answers in the caller's own protocol: Connect, gRPC or plain HTTP.
func (n *Node) deny(w http.ResponseWriter, r *http.Request, cause error) {
	n.refused(r.RemoteAddr, cause)
	code := connect.CodePermissionDenied
	if errors.Is(cause, errFull) {
		code = connect.CodeResourceExhausted
	} else if errors.Is(cause, net.ErrClosed) {
		code = connect.CodeUnavailable
	}
	_ = connect.NewErrorWriter().Write(w, r, Refusal(code, cause)) // the caller may be gone
}

// Refusal returns the error for a call that was turned down and had no effect, under
// a code that gRPC libraries also make themselves. Its detail tells it from theirs.
func Refusal(code connect.Code, cause error) error {
	err := connect.NewError(code, cause)
	if detail, invalid := connect.NewErrorDetail(&v1.Refused{}); invalid == nil {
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

// Caller returns who made the call that ctx belongs to.
func Caller(ctx context.Context) identity.Peer {
	if v, ok := ctx.Value(visitKey{}).(visit); ok {
		return v.Peer
	}
	return identity.Peer{}
}

// apiServer is an HTTP server, and its net.Listener of finished handshakes.
type apiServer struct {
	node     *Node
	server   *http.Server
	arrivals chan visit
	closed   chan struct{}
	closing  sync.Once
	// accepted passes from Accept to ConnContext, which the server calls next on the same goroutine.
	accepted visit
	// places counts the connections, and names holds the holder of each net.Conn.
	places *calls
	names  sync.Map
}

func newAPIServer(n *Node, windowBytes, places int) *apiServer {
	a := &apiServer{node: n, arrivals: make(chan visit), closed: make(chan struct{}), places: newCalls(places)}
	a.server = &http.Server{
		Handler:           a,
		HTTP2:             transport.HTTP2(windowBytes),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, visitKey{}, a.accepted)
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				name, _ := a.names.LoadAndDelete(c)
				a.places.leave(name.(string))
				n.sessions.remove(c)
			}
		},
	}
	return a
}

func (a *apiServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if v, _ := r.Context().Value(visitKey{}).(visit); v.refusal != nil {
		w.Header().Set("Connection", "close")
		a.node.deny(w, r, v.refusal)
		return
	}
	// The server would keep a panic to its debug log.
	defer func() {
		if cause := recover(); cause != nil {
			if err, ok := cause.(error); !ok || !errors.Is(err, http.ErrAbortHandler) {
				a.node.log.Error("a call panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
			}
			panic(http.ErrAbortHandler)
		}
	}()
	w.Header().Set("X-Content-Type-Options", "nosniff")
	a.node.mux.ServeHTTP(w, r)
}

// take hands the server a session that has a place. A refused one is only told why.
func (a *apiServer) take(s *transport.Session, refusal error) {
	a.names.Store(s.TLS, s.Peer.Name)
	select {
	case a.arrivals <- visit{s, refusal}:
	case <-a.closed:
		s.Close()
	}
}

func (a *apiServer) serve() { _ = a.server.Serve(a) } // fails only once closed

func (a *apiServer) close() { _, _ = a.server.Close(), a.Close() }

func (a *apiServer) Accept() (net.Conn, error) {
	select {
	case a.accepted = <-a.arrivals:
		return a.accepted.TLS, nil
	case <-a.closed:
		return nil, net.ErrClosed
	}
}

func (a *apiServer) Close() error {
	a.closing.Do(func() { close(a.closed) })
	return nil
}

func (a *apiServer) Addr() net.Addr { return a.node.listener.Addr() }
