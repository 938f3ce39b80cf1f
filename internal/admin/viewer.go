package admin

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/pages"
)

// Viewer passes a local browser's requests on to a node, with the client's
// credentials, so that the browser needs no certificate. It passes only what a
// monitor may read, whatever the credentials allow.
func (c Client) Viewer(address string) http.Handler {
	proxy := &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "https", Host: address}) },
		Transport: c.httpClient(identity.Core, identity.Receiver).Transport,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	readable := http.NewServeMux()
	for _, path := range append(pages.Node.Patterns(), "/metrics", "/healthz", "/readyz", tidewaterv1connect.StatusServiceStatusProcedure) {
		readable.Handle("GET "+path, proxy)
	}
	return onlyAsLocalhost(readable)
}

// FleetViewer serves the fleet's page to a local browser. It finds all cores at
// once, and asks them all, so the page works while any one is up. Each node's own
// page is under /node/NAME/.
func (c Client) FleetViewer(ctx context.Context, targets []Target) http.Handler {
	s := &surveyor{client: c, life: ctx, targets: targets, places: map[string]Target{}}
	s.survey(false)
	mux := http.NewServeMux()
	for _, pattern := range pages.Fleet.Patterns() {
		mux.Handle("GET "+pattern, pages.Fleet)
	}
	mux.HandleFunc("GET /fleet.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(s.fleet()) // the page says so if the answer is not whole
	})
	// The files are this program's, so that no depot's script runs beside the fleet's page.
	for _, pattern := range pages.Node.Patterns() {
		mux.Handle("GET /node/{name}"+pattern, pages.Node)
	}
	mux.HandleFunc("GET /node/{name}"+tidewaterv1connect.StatusServiceStatusProcedure, func(w http.ResponseWriter, r *http.Request) {
		status, err := s.statusOf(r.Context(), r.PathValue("name"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, protojson.Format(&v1.StatusResponse{Status: status}))
	})
	return onlyAsLocalhost(mux)
}

func onlyAsLocalhost(readable http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Any other host name is a web site that has pointed its name at loopback.
		host := (&url.URL{Host: r.Host}).Hostname()
		if host != "localhost" && !net.ParseIP(host).IsLoopback() {
			http.Error(w, "the viewer answers only as localhost", http.StatusForbidden)
			return
		}
		readable.ServeHTTP(w, r)
	})
}
