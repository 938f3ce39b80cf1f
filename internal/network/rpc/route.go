package rpc

import (
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
)

// servedBy says where to find the services that not every node has.
var servedBy = map[string]string{
	tidewaterv1connect.LatestServiceName:        "a receiver that runs with --latest",
	tidewaterv1connect.LeaseServiceName:         "a receiver that runs with --leases",
	tidewaterv1connect.SubmitServiceName:        "a core, or a receiver that runs with --submit-as",
	tidewaterv1connect.AwaitServiceName:         "a core, or a receiver that runs with --submit-as",
	tidewaterv1connect.PublishServiceName:       "a core",
	tidewaterv1connect.SnapshotAdminServiceName: "a core",
	tidewaterv1connect.ArchiveServiceName:       "a core",
	tidewaterv1connect.RosterServiceName:        "a core",
}

// route passes a request to its handler, or tells its caller which node to turn to.
func (s *Server) route(w http.ResponseWriter, r *http.Request) {
	service, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if node, known := servedBy[service]; known {
		if _, pattern := s.mux.Handler(r); pattern == "" {
			err := connect.NewError(connect.CodeUnimplemented, fmt.Errorf("this node does not serve %s; call %s", service, node))
			_ = connect.NewErrorWriter().Write(w, r, err) // the caller may be gone
			return
		}
	}
	s.mux.ServeHTTP(w, r)
}
