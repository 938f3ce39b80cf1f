package operations

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"tidewater.example/tidewater/internal/network/rpc"
)

// mountGRPC mounts the standard services that gRPC's tools look for.
func (o *Service) mountGRPC(api *rpc.Server, access rpc.Access) {
	limit := connect.WithReadMaxBytes(MaxStatusRequestBytes)
	reflector := grpcreflect.NewReflector(grpcreflect.NamerFunc(api.Services))
	path, handler := grpchealth.NewHandler(readiness{o, api}, rpc.StrictJSON(), limit)
	api.Mount(path, handler, access)
	path, handler = grpcreflect.NewHandlerV1(reflector, rpc.StrictJSON(), limit)
	api.Mount(path, handler, access)
	path, handler = grpcreflect.NewHandlerV1Alpha(reflector, rpc.StrictJSON(), limit)
	api.Mount(path, handler, access)
}

// readiness gives the answer of /readyz, for the node and for each of its services.
type readiness struct {
	node *Service
	api  *rpc.Server
}

func (r readiness) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(r.api.Services(), request.Service) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this node has no service %.100q", request.Service))
	}
	if r.node.status().GetWaitingFor() != "" {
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
