package node

import (
	"embed"
	"fmt"
	"net/http"
)

//go:embed page
var page embed.FS

// mountWeb mounts what is read with plain GET requests.
func (n *Node) mountWeb(access Access) {
	n.Mount("GET /metrics", metricsHandler(n.Status), access)
	n.Mount("GET "+RevocationsPath, http.HandlerFunc(n.serveRevocations), access)
	n.Mount("GET /healthz", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "alive")
	}), access)
	n.Mount("GET /readyz", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if waiting := n.Status().GetWaitingFor(); waiting != "" {
			http.Error(w, waiting, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	}), access)
	for pattern, file := range map[string]string{"GET /{$}": "node.html", "GET /node.js": "node.js", "GET /node.css": "node.css"} {
		n.Mount(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
			http.ServeFileFS(w, r, page, "page/"+file)
		}), access)
	}
}
