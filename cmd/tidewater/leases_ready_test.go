package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

func TestAReceiverIsReadyOnlyWhileItServesLeases(t *testing.T) {
	plain := newSite(t)
	issue := []string{"issue", "--authority", plain.Dir, "client", "locksmith", "--renew"}
	file := strings.TrimSpace(succeeds(t, "", issue...))
	plain.kill(3)
	plain.Nodes[3].Argv = append(plain.Nodes[3].Argv, "--leases", file)
	plain.launch(t, 3)
	s := leaseSite{plain, plain.leaseClient("operator")}
	client := transport.HTTPClientUntil(s.ctx, must(identity.Load(s.credentials()))(t), nil, identity.Receiver)
	await := func(says string, shows func(*v1.NodeStatus) bool) {
		t.Helper()
		s.until(func() error {
			got, err := tidewaterv1connect.NewStatusServiceClient(client, s.receiver.API).Status(s.ctx, connect.NewRequest(&v1.StatusRequest{}))
			if err == nil && !shows(got.Msg.GetStatus()) {
				err = errors.New("no status says " + says)
			}
			return err
		})
	}
	health := func() string {
		request := strings.NewReader(fmt.Sprintf(`{"service":%q}`, tidewaterv1connect.LeaseServiceName))
		return post(t, client, s.receiver.API+"/grpc.health.v1.Health/Check", "application/json", request)
	}
	waitsFor := func(text string) {
		t.Helper()
		await(text, func(s *v1.NodeStatus) bool { return strings.Contains(s.GetWaitingFor(), text) })
		contains(t, "the health", health(), "NOT_SERVING")
	}

	s.submit("so that the receiver has been fed")
	waitsFor("not serving leases: no table of leases is published yet")

	succeeds(t, "", append(issue, "--publish", "leases")...)
	await("that it is ready", func(s *v1.NodeStatus) bool { return s.GetWaitingFor() == "" })
	contains(t, "the snapshots once it is ready", succeeds(t, "", "snapshots", "--dir", s.Dir), "leases")
	must(s.acquire("ada"))(t)

	succeeds(t, "", "revoke", "locksmith", "--authority", s.Dir, "--dir", s.Dir)
	waitsFor("not serving leases")
	await("which file is revoked", func(s *v1.NodeStatus) bool { return strings.Contains(fmt.Sprint(s.GetWarnings()), "--leases: ") })
}
