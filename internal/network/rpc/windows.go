package rpc

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
)

// The sizes of receive window below transport.WideWindowBytes.
const (
	MiddleWindowBytes = 512 << 10
	NarrowWindowBytes = 128 << 10
	// placesBytes is what the windows of one size, but for the narrow ones, may
	// come to. Holders that have few of them get as much again.
	placesBytes = 64 << 20
)

// newWindowServers returns a node's HTTP servers, by falling size of receive window. HTTP/2
// buffers a window of each connection's requests even while no handler reads, so
// only a few connections can have a wide one.
func newWindowServers(s *Server) (all []*windowServer) {
	for _, bytes := range []int{transport.WideWindowBytes, MiddleWindowBytes} {
		all = append(all, newWindowServer(s, bytes, placesBytes/bytes))
	}
	return append(all, newWindowServer(s, NarrowWindowBytes, s.connections.Limits.Users+s.connections.Limits.Nodes))
}

// Places returns the counts of connections for each size of window, widest first.
func (s *Server) Places() (all []*quota.Calls) {
	for _, w := range s.windows {
		all = append(all, w.places)
	}
	return all
}

// Take serves a session, with the widest window that has a place for it. If there
// is a refusal, that is the answer to every request.
func (s *Server) Take(session *transport.Session, refusal error) {
	for _, w := range s.windows {
		if w.places.Enter(session.Peer.Name) {
			w.take(session, refusal)
			return
		}
	}
	session.Close() // only refused sessions can be so many
}

// windowServer is the HTTP server for one size of window, and its net.Listener of finished handshakes.
type windowServer struct {
	api      *Server
	server   *http.Server
	arrivals chan visit
	closed   chan struct{}
	closing  sync.Once
	// accepted passes from Accept to ConnContext, which the server calls next on the same goroutine.
	accepted visit
	// places counts the connections, and names holds the holder of each net.Conn.
	places *quota.Calls
	names  sync.Map
}

func newWindowServer(api *Server, windowBytes, places int) *windowServer {
	a := &windowServer{api: api, arrivals: make(chan visit), closed: make(chan struct{}), places: quota.NewCalls(places)}
	a.server = &http.Server{
		Handler:           a,
		HTTP2:             transport.HTTP2(windowBytes),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		ErrorLog:          slog.NewLogLogger(api.log.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, visitKey{}, a.accepted)
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				name, _ := a.names.LoadAndDelete(c)
				a.places.Leave(name.(string))
				api.connections.Remove(c)
			}
		},
	}
	return a
}

func (a *windowServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if v, _ := r.Context().Value(visitKey{}).(visit); v.refusal != nil {
		w.Header().Set("Connection", "close")
		a.api.deny(w, r, v.refusal)
		return
	}
	// The server would keep a panic to its debug log.
	defer func() {
		if cause := recover(); cause != nil {
			if err, ok := cause.(error); !ok || !errors.Is(err, http.ErrAbortHandler) {
				a.api.log.Error("a call panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
			}
			panic(http.ErrAbortHandler)
		}
	}()
	w.Header().Set("X-Content-Type-Options", "nosniff")
	a.api.route(w, r)
}

// take hands the server a session that has a place. A refused one is only told why.
func (a *windowServer) take(s *transport.Session, refusal error) {
	a.names.Store(s.TLS, s.Peer.Name)
	select {
	case a.arrivals <- visit{s, refusal}:
	case <-a.closed:
		s.Close()
	}
}

func (a *windowServer) serve() { _ = a.server.Serve(a) } // fails only once closed

func (a *windowServer) close() { _, _ = a.server.Close(), a.Close() }

func (a *windowServer) Accept() (net.Conn, error) {
	select {
	case a.accepted = <-a.arrivals:
		return a.accepted.TLS, nil
	case <-a.closed:
		return nil, net.ErrClosed
	}
}

func (a *windowServer) Close() error {
	a.closing.Do(func() { close(a.closed) })
	return nil
}

func (a *windowServer) Addr() net.Addr { return a.api.address }
