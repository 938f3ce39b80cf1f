package main

import (
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

// maxProbes keeps strangers from using up the node's file descriptors.
const maxProbes = 32

// probes answers plain HTTP, for probes that have no credentials. So it says only
// yes or no, and not what the node waits for.
type probes struct {
	server http.Server
	status atomic.Pointer[func() *v1.NodeStatus] // nil while the node starts
}

// serveProbes serves at an address, unless that is empty. A core that is still
// opening a large log is then alive, and not ready.
func serveProbes(address string) (*probes, error) {
	mux := http.NewServeMux()
	p := &probes{server: http.Server{Handler: mux, ReadTimeout: 2 * time.Second, WriteTimeout: 2 * time.Second, MaxHeaderBytes: 4 << 10}}
	if address == "" {
		return p, nil
	}
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if status := p.status.Load(); status == nil || (*status)().GetWaitingFor() != "" {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--health-listen: %w", err)
	}
	p.server.SetKeepAlivesEnabled(false)
	go func() { _ = p.server.Serve(netutil.LimitListener(listener, maxProbes)) }() // ends at close
	return p, nil
}

func (p *probes) follow(status func() *v1.NodeStatus) { p.status.Store(&status) }

func (p *probes) close() { _ = p.server.Close() }
