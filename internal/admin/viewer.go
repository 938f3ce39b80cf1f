package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/pages"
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
	var surveying sync.Mutex // guards targets
	var latest atomic.Pointer[Report]
	survey := func(ctx context.Context, fleet bool) Report {
		surveying.Lock()
		defer surveying.Unlock()
		report := c.Survey(ctx, targets, fleet)
		for _, n := range report.Nodes {
			known := func(t Target) bool { return t.Address == n.Address }
			if n.Role == identity.Core && !slices.ContainsFunc(targets, known) {
				targets = append(slices.Clip(targets), Target{n.Name, n.Role, n.Address})
			}
		}
		latest.Store(&report)
		return report
	}
	survey(ctx, false)
	mux := http.NewServeMux()
	for _, pattern := range pages.Fleet.Patterns() {
		mux.Handle("GET "+pattern, pages.Fleet)
	}
	mux.HandleFunc("GET /fleet.json", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(survey(r.Context(), true)) // the page says so if the answer is not whole
	})
	// The files are this program's, so that no depot's script runs beside the fleet's page.
	for _, pattern := range pages.Node.Patterns() {
		mux.Handle("GET /node/{name}"+pattern, pages.Node)
	}
	mux.HandleFunc("GET /node/{name}"+tidewaterv1connect.StatusServiceStatusProcedure, func(w http.ResponseWriter, r *http.Request) {
		status, err := c.statusOf(r.Context(), latest.Load().Nodes, r.PathValue("name"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, protojson.Format(&v1.StatusResponse{Status: status}))
	})
	return onlyAsLocalhost(mux)
}

// statusOf asks the node of a name, at the address that it has advertised.
func (c Client) statusOf(ctx context.Context, nodes []Node, name string) (*v1.NodeStatus, error) {
	i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name && n.Address != "" })
	if i < 0 {
		return nil, fmt.Errorf("no core knows an address of %.100s", name)
	}
	t := Target{name, nodes[i].Role, nodes[i].Address}
	client := c.httpClient(t.Role)
	defer client.CloseIdleConnections()
	status, err := c.status(ctx, client, t)
	if err == nil && status.GetName() != name {
		err = fmt.Errorf("%s answers there", status.GetName())
	}
	if err != nil {
		return nil, fmt.Errorf("cannot reach %s at %s from this machine: %w", name, t.Address, err)
	}
	return status, nil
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
