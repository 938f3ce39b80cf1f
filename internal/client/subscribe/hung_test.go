package subscribe_test

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// remoteOf returns a reader of cores with these handlers, in this order, and the line to each.
func remoteOf(t *testing.T, cluster *identitytest.Cluster, core *identity.Credentials, handlers ...subscriptions.Handler) (remote *subscribe.Remote, ways []*line) {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for what is still on the lines
	app, network := cluster.Credentials(identity.Client, "app"), lines{}
	remote = &subscribe.Remote{HTTP: transport.HTTPClient(app, network, identity.Core), Credentials: app, Logger: slog.New(slog.DiscardHandler), Life: t.Context()}
	for i, h := range handlers {
		l, address := &line{bitsPerSecond: 1e8, arrivals: make(chan net.Conn, 16)}, string(rune('a'+i))+":1"
		n, err := node.New(node.Config{Credentials: core, Network: l})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(n.Close)
		h.Progress = progress.NewBoard()
		h.Mount(n)
		n.Serve()
		network[address], remote.URLs, ways = l, append(remote.URLs, "https://"+address), append(ways, l)
	}
	return remote, ways
}

func TestAHungNodeHoldsUpNoQuestionAboutSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healthy := subscriptions.Handler{Snapshots: offered{newest: stream.Snapshot{Application: "locks", Index: 7}}, Stale: func() bool { return false }}
		cluster := identitytest.New(t, 1)
		remote, ways := remoteOf(t, cluster, cluster.Core(0), healthy, healthy)
		for range 3 { // each call begins at another node
			began := time.Now()
			ways[0].hang(time.Minute)
			if line, _, err := remote.Line(t.Context(), "locks"); err != nil || len(line) != 1 || time.Since(began) > stream.DeliveryDeadline {
				t.Errorf("got %v after %v: %v", line, time.Since(began), err)
			}
			time.Sleep(2 * time.Minute)
		}
	})
}

func TestASecondSubscriptionBeginsWhereTheFirstIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := identitytest.New(t, 1)
		core := cluster.Core(0)
		healthy := subscriptions.Handler{Source: paced{core.StreamSigner(), 1}, Stale: func() bool { return false }}
		remote, ways := remoteOf(t, cluster, core, healthy, healthy, healthy)
		ways[0].hang(time.Minute)
		ways[1].hang(time.Minute)
		for _, patience := range []time.Duration{2 * stream.DeliveryDeadline, stream.DeliveryDeadline / 4} {
			began := time.Now()
			s, err := subscribe.Open(remote, subscribe.Position{})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			if _, err := s.Next(t.Context()); err != nil || time.Since(began) > patience {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
	})
}
