package tidewater_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

func TestAClosedSubscriberLeavesNoConnection(t *testing.T) {
	cluster := coretest.Start(t)
	if _, err := cluster.Client().Submit(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = proxy.Close() }()
	var open atomic.Int64
	go func() {
		for near, err := proxy.Accept(); err == nil; near, err = proxy.Accept() {
			if far, err := net.Dial("tcp", cluster.Addresses[0]); err == nil {
				open.Add(1)
				go func() { _, _ = io.Copy(far, near); _, _ = far.Close(), near.Close(); open.Add(-1) }()
				go func() { _, _ = io.Copy(near, far) }()
			}
		}
	}()
	for range 10 {
		subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: cluster.File(identity.Client, "reader"), Addresses: []string{proxy.Addr().String()}})
		if err != nil {
			t.Fatal(err)
		}
		for _, err := range subscriber.Subscribe(t.Context(), tidewater.Position{}) {
			if _ = subscriber.Close(); err != nil { // while its call is open
				break
			}
		}
	}
	for began := time.Now(); open.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 30*time.Second { // an idle connection would last a minute
			t.Fatal("a connection is still open")
		}
	}
}
