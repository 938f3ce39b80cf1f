package node

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/version"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
)

func TestStandardToolsCanAskForHealthServicesAndVersion(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n, monitor := start(t, Config{Credentials: cluster.Core(0)}), holder(cluster, identity.Monitor)
	var ready atomic.Bool
	n.Describe(func(s *v1.NodeStatus) {
		if !ready.Load() {
			s.WaitingFor = "the test"
		}
	})
	client, url := transport.HTTPClient(monitor, nil, identity.Core), "https://"+n.Address()
	defer client.CloseIdleConnections()

	health := grpchealth.NewClient(client, url, connect.WithGRPC())
	_, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: "tidewater.v1.Nothing"})
	wantError(t, err, "not_found")
	events := health.Watch(t.Context(), &grpchealth.CheckRequest{Service: "tidewater.v1.StatusService"})
	for _, want := range []grpchealth.Status{grpchealth.StatusNotServing, grpchealth.StatusServing} {
		event := <-events
		answer, err := health.Check(t.Context(), &grpchealth.CheckRequest{})
		if check(t, err); event.Err != nil || event.Response.Status != want || answer.Status != want {
			t.Fatalf("watched %+v and checked %v, want %v", event, answer.Status, want)
		}
		ready.Store(true)
	}

	reflection := grpcreflect.NewClient(client, url, connect.WithGRPC()).NewStream(t.Context())
	defer func() { _, _ = reflection.Close() }()
	services, err := reflection.ListServices()
	if check(t, err); !slices.Contains(services, "tidewater.v1.StatusService") || slices.Contains(services, "tidewater.v1.SubmitService") {
		t.Errorf("the services are %v", services)
	}
	for _, service := range services {
		_, err := reflection.FileContainingSymbol(service)
		check(t, err)
	}

	_, metrics, err := request(t.Context(), n, monitor, "/metrics", "")
	if check(t, err); !strings.Contains(metrics, `version="`+version.String()+`"} 1`) {
		t.Error("the metrics have no version")
	}
}
