package node

import (
	"fmt"
	"net/http"

	"tidewater.example/tidewater/internal/pages"
)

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
	for _, pattern := range pages.Node.Patterns() {
		n.Mount("GET "+pattern, pages.Node, access)
	}
}
