package receiver_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/stream"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startHub(t *testing.T, c *coretest.Cluster, name string) *tidewater.Receiver {
	t.Helper()
	hub, err := tidewater.StartReceiver(t.Context(), c.ReceiverConfig(name), coretest.ReceiverOn(c.Network))
	check(t, err)
	t.Cleanup(func() { check(t, hub.Close()) })
	return hub
}

// startDepot starts a receiver that nobody can dial.
func startDepot(t *testing.T, c *coretest.Cluster, name string, network transport.Network, seeds ...string) *tidewater.Receiver {
	t.Helper()
	config := c.ReceiverConfig(name)
	config.Seeds, config.Advertise = seeds, "192.168.1.1:7400"
	depot, err := tidewater.StartReceiver(t.Context(), config, coretest.ReceiverOn(network))
	check(t, err)
	t.Cleanup(func() { check(t, depot.Close()) })
	return depot
}

func submit(t *testing.T, c *coretest.Cluster, commands int) (last uint64) {
	t.Helper()
	client := c.Client()
	for range commands {
		var err error
		last, err = client.Submit(t.Context(), []byte("close depot 7"))
		check(t, err)
	}
	return last
}

// readsCurrent fails unless a current read answers within the promise.
func readsCurrent(t *testing.T, depot *tidewater.Receiver, last uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), stream.DeliveryDeadline)
	defer cancel()
	next, err := depot.ReadIndex(ctx)
	if err != nil || next.Index != last+1 {
		t.Fatalf("a current read after index %d gave %v, %v", last, next, err)
	}
}

func TestADepotThatReachesOnlyAHubReadsCurrentAndIsAwaited(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		hub := startHub(t, c, "hub")
		depot := startDepot(t, c, "depot", wallAround(c.Network, hub.Addr()), hub.Addr())
		for _, r := range []*tidewater.Receiver{hub, depot} {
			go func() {
				for _, err := range r.Named("dispatch").Subscribe(t.Context(), tidewater.From(1)) {
					if err != nil {
						return
					}
				}
			}()
		}
		time.Sleep(10 * time.Second)
		last := submit(t, c, 1)
		readsCurrent(t, depot, last)
		depots, err := c.Client().Await(t.Context(), tidewater.Arrival{Index: last, Name: "dispatch", Timeout: stream.DeliveryDeadline})
		if err != nil || depots != 2 {
			t.Errorf("await counts %d of the two receivers: %v", depots, err)
		}
	})
}

func TestCurrentReadsGoOnWhenTheHubThatCarriesThemStops(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		hubs := []*tidewater.Receiver{startHub(t, c, "hub-1"), startHub(t, c, "hub-2"), startHub(t, c, "hub-3")}
		seeds := []string{hubs[0].Addr(), hubs[1].Addr(), hubs[2].Addr()}
		depot := startDepot(t, c, "depot", wallAround(c.Network, seeds...), seeds...)
		last := submit(t, c, 1)
		time.Sleep(10 * time.Second)
		for _, hub := range hubs {
			readsCurrent(t, depot, last)
			check(t, hub.Close())
		}
	})
}

func TestCurrentReadsGoOnWhenTheDepotsAddressChanges(t *testing.T) {
	for _, way := range []string{"core", "hub"} {
		virtual.Run(t, way, func(t *testing.T) {
			c := coretest.Start(t)
			seed := c.Addresses[0]
			if way == "hub" {
				seed = startHub(t, c, "hub").Addr()
			}
			network := wallAround(c.Network, seed)
			depot := startDepot(t, c, "depot", network, seed)
			last := submit(t, c, 1)
			time.Sleep(5 * time.Second)
			readsCurrent(t, depot, last)
			for range 3 {
				time.Sleep(8 * time.Second)
				network.moves.Add(1)
				readsCurrent(t, depot, last)
			}
		})
	}
}

func TestSilentAddressesDoNotHoldUpADepotBehindAForwarder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		network := wallAround(c.Network)
		network.routes["10.0.0.1:443"] = c.Addresses[0]
		depot := startDepot(t, c, "depot", network, "10.0.0.1:443", "10.0.0.2:443", "10.0.0.3:443", "10.0.0.4:443")
		last := submit(t, c, 1)
		time.Sleep(6 * time.Second)
		readsCurrent(t, depot, last)
	})
}

// listenInVain returns the address of a machine that takes calls, for a program that never answers.
func listenInVain(t *testing.T, network transport.Network) string {
	t.Helper()
	listener, err := network.Listen("127.0.0.1:0")
	check(t, err)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(io.Discard, conn) }()
		}
	}()
	return listener.Addr().String()
}

// Each depot draws the seed that it asks first, so some of them begin with the one that hangs.
func TestASeedThatHangsDoesNotHoldUpTheSearchForACore(t *testing.T) {
	for _, way := range []string{"core", "hub"} {
		virtual.Run(t, way, func(t *testing.T) {
			c := coretest.Start(t)
			seeds := []string{listenInVain(t, c.Network), c.Addresses[0]}
			if way == "hub" {
				seeds[1] = startHub(t, c, "hub").Addr()
			}
			last := submit(t, c, 1)
			time.Sleep(5 * time.Second)
			var depots []*tidewater.Receiver
			for i := range 16 {
				depots = append(depots, startDepot(t, c, fmt.Sprint("depot-", i), wallAround(c.Network, seeds...), seeds...))
			}
			time.Sleep(stream.DeliveryDeadline)
			for _, depot := range depots {
				readsCurrent(t, depot, last)
			}
		})
	}
}

func TestADepotReachesTheCoresPastAFirewallThatTakesItsCalls(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		hub := startHub(t, c, "hub")
		network := wallAround(c.Network, hub.Addr())
		for _, core := range c.Addresses {
			network.routes[core] = listenInVain(t, c.Network)
		}
		depot := startDepot(t, c, "depot", network, hub.Addr())
		submit(t, c, 1)
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), stream.DeliveryDeadline)
		defer cancel()
		_, err := depot.ReadIndex(ctx)
		knownbug.Always(t, "A firewall that takes a depot's calls to the cores keeps it from using hubs for them",
			"no read index (no majority of the cores has answered): context deadline exceeded", err)
	})
}

// A hub runs three errands at most, so the others used to wait for their turn.
func TestManyDepotsFetchThePastThroughOneHubAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const depots, apart = 8, 50
		c := coretest.Start(t)
		submit(t, c, (depots+4)*apart)
		hub := startHub(t, c, "hub")
		time.Sleep(5 * time.Second)
		var all []*tidewater.Receiver
		for i := range depots {
			all = append(all, startDepot(t, c, fmt.Sprint("depot-", i), wallAround(c.Network, hub.Addr()), hub.Addr()))
		}
		time.Sleep(10 * time.Second)

		// Each reader stays where it begins, as one on a thin line does for long.
		reading, stop := context.WithCancel(t.Context())
		begun := make(chan error, depots)
		for i, depot := range all {
			go func() {
				for _, err := range depot.Subscribe(reading, tidewater.From(uint64(1+i*apart))) {
					begun <- err
					<-reading.Done()
					return
				}
			}()
		}
		time.Sleep(stream.DeliveryDeadline)
		if len(begun) != depots {
			t.Errorf("%d of %d readers have their first command", len(begun), depots)
		}
		for range len(begun) {
			check(t, <-begun)
		}
		stop()

		time.Sleep(10 * time.Second)
		isCore := func(n *v1.Neighbor) bool { return n.GetAddress() == c.Addresses[0] }
		for i, depot := range all {
			if slices.ContainsFunc(depot.Status().GetNeighbors(), isCore) {
				t.Errorf("depot %d keeps its link to the core, with nothing left to fetch", i)
			}
		}
	})
}
