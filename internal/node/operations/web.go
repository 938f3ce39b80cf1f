package operations

import (
	"fmt"
	"net/http"

	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node/metrics"
	"tidewater.example/tidewater/internal/node/pages"
)

// mountWeb mounts what is read with plain GET requests.
func (o *Service) mountWeb(api *rpc.Server, access rpc.Access) {
	api.Mount("GET /metrics", metrics.Handler(o.status), access)
	api.Mount("GET "+revocation.Path, o.revocations, access)
	api.Mount("GET /healthz", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "alive")
	}), access)
	api.Mount("GET /readyz", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if waiting := o.status().GetWaitingFor(); waiting != "" {
			http.Error(w, waiting, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	}), access)
	for _, pattern := range pages.Node.Patterns() {
		api.Mount("GET "+pattern, pages.Node, access)
	}
}
