package core_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestAStuckApplicationsLagIsOlderThanItsRestartedReceiver(t *testing.T) {
	virtual.Test(t, testAStuckApplicationsLagIsOlderThanItsRestartedReceiver)
}

func testAStuckApplicationsLagIsOlderThanItsRestartedReceiver(t *testing.T) {
	c := newCluster(t, 1)
	c.submit(c.dial(), 2, 10)
	time.Sleep(2 * stream.DeliveryDeadline)
	started := time.Now()
	r := c.receiver()
	client := transport.HTTPClient(c.authority.Credentials(identity.Client, "app"), c.net, identity.Receiver)
	defer client.CloseIdleConnections()
	service := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+r.Addr())
	for r.Status().GetLagSeconds() < (time.Since(started) + stream.DeliveryDeadline).Seconds() {
		if _, err := service.Report(c.ctx, connect.NewRequest(&v1.ReportRequest{Subscriber: &v1.Subscriber{Name: "billing", Instance: 7}, NextIndex: 2})); err != nil {
			t.Fatalf("the lag is %.1f s, %v after the receiver's start: %v", r.Status().GetLagSeconds(), time.Since(started), err)
		}
		time.Sleep(progress.ReportEvery)
	}
}
