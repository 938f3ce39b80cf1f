// Package coretest runs a real cluster of one core inside a test's process.
package coretest

import (
	"errors"
	"sync"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/store"
)

// Cluster is a running core, and the authority of its credentials.
type Cluster struct {
	*identitytest.Cluster
	Server *core.Core
	// Addresses holds the core's.
	Addresses []string
	// Network is the test's, for all who talk to the core.
	Network transport.Network

	t testing.TB
}

// Start starts a cluster, which runs until the test ends.
func Start(t testing.TB) *Cluster {
	t.Helper()
	return start(t, identitytest.New(t, 1), virtual.Network(t))
}

// StartAnother starts a core of the same name and authority, with new credentials and a log of its own.
func (c *Cluster) StartAnother() *Cluster { return start(c.t, c.Cluster, c.Network) }

func start(t testing.TB, authority *identitytest.Cluster, network transport.Network) *Cluster {
	t.Helper()
	c := &Cluster{Cluster: authority, Network: network, t: t}
	config := core.Config{
		Node: node.Config{Credentials: c.Core(0), Network: c.Network}, Cores: []string{"127.0.0.1:0"},
		DataDir: t.TempDir(), MarkDir: t.TempDir(),
	}
	c.must(store.Format(vfs.OS{}, config.DataDir, store.Identity{Cluster: c.Core(0).Cluster(), Cores: 1}))
	var err error
	c.Server, err = core.Start(t.Context(), config)
	c.must(err)
	t.Cleanup(func() { c.must(c.Server.Close()) })
	c.must(Found(authority, c.Server))
	c.Addresses = []string{c.Server.Status().GetAddress()}
	return c
}

// Found begins a history with cores that run in this process, as "tidewater found" does over the network.
func Found(authority *identitytest.Cluster, cores ...*core.Core) error {
	var offers []record.Offer
	for _, c := range cores {
		offers = append(offers, c.Offer())
	}
	bootstrap, err := authority.Bootstrap(offers...)
	if err != nil {
		return err
	}
	for _, c := range cores {
		err = errors.Join(err, c.Pledge(bootstrap))
	}
	return err
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Client returns a new client, which is closed when the test ends.
func (c *Cluster) Client() *tidewater.Client {
	c.t.Helper()
	client, err := tidewater.Dial(c.t.Context(), c.File(identity.Client, "client"), c.Addresses, ClientOn(c.Network))
	c.must(err)
	c.t.Cleanup(client.Close)
	return client
}

// Subscriber returns a new subscriber to the core, which is closed when the test ends.
func (c *Cluster) Subscriber() *tidewater.Subscriber {
	c.t.Helper()
	config := tidewater.SubscriberConfig{Credentials: c.File(identity.Client, "client"), Addresses: c.Addresses}
	subscriber, err := tidewater.NewSubscriber(config, SubscriberOn(c.Network))
	c.must(err)
	c.t.Cleanup(func() { c.must(subscriber.Close()) })
	return subscriber
}

// ReceiverConfig describes a receiver of the cluster, on loopback.
func (c *Cluster) ReceiverConfig(name string) tidewater.ReceiverConfig {
	c.t.Helper()
	return tidewater.ReceiverConfig{Credentials: c.File(identity.Receiver, name), Seeds: c.Addresses, Listen: "127.0.0.1:0"}
}

// Share has so many goroutines make a benchmark's calls, which are numbered.
func Share(b *testing.B, callers int, call func(number int) error) {
	b.Helper()
	b.ResetTimer()
	var all sync.WaitGroup
	for first := range callers {
		all.Go(func() {
			for number := first; number < b.N && !b.Failed(); number += callers {
				if err := call(number); err != nil {
					b.Error(err)
				}
			}
		})
	}
	all.Wait()
}
