package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
)

// mountGRPC mounts the standard services that gRPC's tools look for.
func (n *Node) mountGRPC(access Access) {
	limit := connect.WithReadMaxBytes(maxStatusRequestBytes)
	reflector := grpcreflect.NewReflector(grpcreflect.NamerFunc(n.services))
	path, handler := grpchealth.NewHandler(readiness{n}, StrictJSON(), limit)
	n.Mount(path, handler, access)
	path, handler = grpcreflect.NewHandlerV1(reflector, StrictJSON(), limit)
	n.Mount(path, handler, access)
	path, handler = grpcreflect.NewHandlerV1Alpha(reflector, StrictJSON(), limit)
	n.Mount(path, handler, access)
}

// noteService records a mounted pattern, if it is that of a service: "/package.Service/".
func (n *Node) noteService(pattern string) {
	if name, ok := strings.CutSuffix(strings.TrimPrefix(pattern, "/"), "/"); ok {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.mounted = append(n.mounted, name)
	}
}

func (n *Node) services() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Sorted(slices.Values(n.mounted))
}

// readiness gives the answer of /readyz, for the node and for each of its services.
type readiness struct{ node *Node }

func (r readiness) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(r.node.services(), request.Service) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this node has no service %.100q", request.Service))
	}
	if r.node.Status().GetWaitingFor() != "" {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// Watch has the handler check again each second. It sends only changes.
func (readiness) Watch(_ context.Context, _ *grpchealth.CheckRequest, check func()) (stop func(), err error) {
	ticker, stopped := time.NewTicker(time.Second), make(chan struct{})
	go func() {
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				check()
			case <-stopped:
				return
			}
		}
	}()
	return func() { close(stopped) }, nil
}
