package core_test

// Await, where several workers may share a name at one depot.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// connectAs returns how to call Read in JSON, on one connection.
func (c *cluster) connectAs(instance uint64, depot *tidewater.Receiver) (read func(next uint64), hangUp func()) {
	life, hangUp := context.WithCancel(c.ctx)
	worker := transport.HTTPClientUntil(life, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
	service := tidewaterv1connect.NewSubscribeServiceClient(worker, "https://"+depot.Addr(), connect.WithProtoJSON())
	return func(next uint64) {
		c.t.Helper()
		_, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{
			Subscriber: &v1.Subscriber{Name: "dispatch", Instance: instance},
			FromIndex:  next, Epoch: c.cores[0].Status().GetEpoch(),
		}))
		c.must(err)
	}, hangUp
}

// readAs makes one call, on a connection of its own.
func (c *cluster) readAs(instance uint64, depot *tidewater.Receiver, next uint64) {
	c.t.Helper()
	read, hangUp := c.connectAs(instance, depot)
	defer hangUp()
	read(next)
}

func TestAwaitCountsADepotThatHasNeverRunTheNameUntilItIsExcused(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, relay := c.dial(), c.startDepot("relay", "")
		c.startDispatcher(c.startDepot("depot", "").Reader)
		c.expect("unbuilt")
		c.submit(client, 1, 10)
		c.wantAwait(client, everywhere(1), "[{relay absent 0} {unbuilt silent 0}]")
		c.wantAwait(client, arrival(1, ""), "yes at 1")
		slip := &v1.ChangeRosterRequest{Retire: []string{"relay/despatch"}}
		if err := c.operator().ChangeRoster(c.ctx, c.addresses, slip)[0].Err; !strings.Contains(fmt.Sprint(err), "not in the roster") {
			t.Errorf("an excuse from a name that nobody has gives %v", err)
		}
		c.retire("relay/dispatch")
		c.retire("unbuilt/dispatch")
		c.wantAwait(client, everywhere(1), "yes at 1")

		c.startDispatcher(relay.Reader).stuckAt.Store(2)
		c.submit(client, 1, 10)
		c.wantAwait(client, everywhere(2), "[{relay behind 1}]")
	})
}

func TestADepotThatOpensAgainIsExcusedFromNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client := c.dial()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		c.submit(client, 1, 10)
		for range 3 { // each in later generations
			depot := c.startDepot("depot", "")
			worker := c.startDispatcher(depot.Reader)
			time.Sleep(enrolment)
			worker.stop()
			c.must(depot.Close())
			time.Sleep(enrolment)
			c.retire("depot")
			c.wantAwait(client, everywhere(1), "yes at 1")
			c.expect("depot")
			c.wantAwait(client, everywhere(1), "[{depot silent 0}]")
			c.retire("depot/dispatch")
			c.wantAwait(client, everywhere(1), "yes at 1")
		}
	})
}

func TestAwaitMissesAWorkerWithoutAnIDAfterOneOfOtherKeys(t *testing.T) {
	for _, where := range []string{"inside", "remote"} {
		virtual.Run(t, where, func(t *testing.T) {
			c := newCluster(t, 1)
			client, depot := c.dial(), c.startDepot("depot", "")
			from := map[string]tidewater.Reader{"inside": depot.Reader, "remote": c.readerAs("ada", depot)}[where]
			west := c.startDispatcher(from.Keys("west/"))
			time.Sleep(enrolment)
			west.stop()
			east := c.startDispatcher(from.Keys("east/"))
			c.submit(client, 1, 10)
			c.wantAwait(client, arrival(1, ""), "[{depot shared 1}]")

			c.retire("depot/dispatch") // The operator says that its keys have changed.
			time.Sleep(enrolment)
			east.stop()
			c.startDispatcher(from.Keys("east/"))
			c.wantAwait(client, arrival(1, ""), "yes at 1")
		})
	}
}

func TestAwaitMissesAWorkerWithoutAnIDAfterOneOfFewerKeys(t *testing.T) {
	var many []string // too many for the roster
	for i := range 200 {
		many = append(many, fmt.Sprintf("%0100d", i))
	}
	const no, yes = "[{depot shared 1}]", "yes at 1"
	for name, test := range map[string]struct {
		first, applies, second []string
		want                   string
	}{
		"fewer":         {nil, nil, []string{"east/"}, no},
		"others":        {[]string{"west/"}, nil, []string{"east/"}, no},
		"more":          {[]string{"west/"}, nil, []string{"w", "east/"}, yes},
		"those applied": {nil, []string{"east/"}, []string{"east/"}, yes},
		"many":          {many, nil, many, yes},
		"fewer of many": {many, nil, many[1:], no},
	} {
		for _, restarts := range []bool{false, true} {
			virtual.Run(t, fmt.Sprint(name, ", restart ", restarts), func(t *testing.T) {
				c := newCluster(t, 1)
				client, depot := c.dial(), c.startDepot("depot", "")
				first, stop := context.WithTimeout(subscribe.Applying(c.ctx, test.applies), enrolment)
				defer stop()
				for _, err := range c.readerAs("ada", depot).Named("dispatch").Keys(test.first...).Subscribe(first, tidewater.From(1)) {
					if first.Err() == nil {
						c.must(err)
					}
				}
				if restarts {
					c.must(depot.Close())
					depot = c.startDepot("depot", "")
				}
				c.startDispatcher(c.readerAs("ada", depot).Keys(test.second...))
				c.submit(client, 1, 10)
				c.wantAwait(client, arrival(1, ""), test.want)
			})
		}
	}
}

func TestACoreThatRestartsKnowsTheKeysOfItsWorker(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		all := c.startDispatcher(c.subscriber(c.addresses...).Reader)
		time.Sleep(enrolment)
		all.stop()
		c.stop(0)
		c.start(0)
		c.awaitReady(0)
		client := c.dial()
		c.startDispatcher(c.subscriber(c.addresses...).Keys("east/"))
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "[{"+c.cores[0].Status().GetName()+" shared 1}]")
	})
}

func TestAnEarlierProcessEndsNoLaterOneAfterTheirDepotRestarts(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var line virtual.Gate
		c := newCluster(t, 1)
		depot := c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
		credentials, ended := c.authority.File(identity.Client, "ada"), make(chan string, 2)
		run := func(which string, network transport.Network) {
			config := tidewater.SubscriberConfig{Credentials: credentials, Addresses: []string{depot.Addr()}}
			subscriber, err := tidewater.NewSubscriber(config, coretest.SubscriberOn(network))
			if err != nil {
				t.Error(err)
				return
			}
			defer func() { _ = subscriber.Close() }()
			for _, err := range subscriber.Named("dispatch").Worker("w").Subscribe(c.ctx, tidewater.From(1)) {
				if err != nil {
					ended <- fmt.Sprint(which, ": ", err)
				}
			}
		}
		go run("earlier", cutNetwork{c.net, true, &line})
		time.Sleep(4 * enrolment)
		line.Shut()
		c.must(depot.Close())
		c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
		go run("later", c.net)
		time.Sleep(enrolment)
		line.Open()
		time.Sleep(4 * enrolment)
		if len(ended) != 1 {
			t.Fatalf("%d processes have ended", len(ended))
		}
		if got := <-ended; got != fmt.Sprint("earlier: ", tidewater.ErrReplaced) {
			t.Errorf("the one that has ended is the %s", got)
		}
	})
}

func TestAYesComesWithinASecondOfANewWorkersStart(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		for i := range 12 {
			from := []tidewater.Reader{depot.Reader, c.readerAs("ada", depot), c.subscriber(c.addresses[0]).Reader}[i%3]
			c.startDispatcher(from.Worker(fmt.Sprint("w", i)))
			time.Sleep(100 * time.Millisecond)
			c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: 900 * time.Millisecond}, "yes")
		}
	})
}

func TestAwaitMissesAWorkerThatHasEndedBesideAnother(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
		c.startDispatcher(c.readerAs("ada", depot).Worker("first"))
		second := c.startDispatcher(c.readerAs("ada", depot).Worker("second"))
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		second.stop()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(2, ""), "[{depot unattended 1}]")

		c.must(depot.Close()) // It has no disk.
		depot = c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
		c.wantAwait(client, arrival(2, ""), "[{depot unattended 0}]")
		second = c.startDispatcher(c.readerAs("ada", depot).Worker("second"))
		c.wantAwait(client, arrival(2, ""), "yes at 1")

		second.stop()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(3, ""), "[{depot unattended 2}]")
		c.retire("depot/dispatch/second")
		c.wantAwait(client, arrival(3, ""), "yes at 1")
		c.expect("depot/dispatch/third")
		c.wantAwait(client, arrival(3, ""), "[{depot unattended")
	})
}

func TestWorkersWithoutIDsGetANoUntilTheyHaveThem(t *testing.T) {
	for _, where := range []string{"inside", "remote", "at a core"} {
		virtual.Run(t, where, func(t *testing.T) {
			c := newCluster(t, 1)
			client, depot, node := c.dial(), c.startDepot("depot", ""), "depot"
			from := map[string]tidewater.Reader{"inside": depot.Reader, "remote": c.readerAs("ada", depot), "at a core": c.subscriber(c.addresses[0]).Reader}[where]
			if where == "at a core" {
				node = c.cores[0].Status().GetName()
			}
			first, second := c.startDispatcher(from), c.startDispatcher(from)
			c.submit(client, 1, 10)
			time.Sleep(enrolment)
			c.wantAwait(client, arrival(1, ""), "[{"+node+" shared 1}]")
			second.stop()
			c.submit(client, 1, 10)
			c.wantAwait(client, arrival(2, ""), "[{"+node+" shared 2}]")
			if depotState, coreState := depot.Status().GetState(), c.cores[0].Status().GetState(); depotState != "unattended" && coreState != "unattended" {
				t.Errorf("the depot is %s, and the core %s", depotState, coreState)
			}

			first.stop()
			c.startDispatcher(from.Worker("first"))
			second = c.startDispatcher(from.Worker("second"))
			c.retire(node + "/dispatch")
			c.wantAwait(client, arrival(2, ""), "yes at 1")
			second.stop()
			c.submit(client, 1, 10)
			c.wantAwait(client, arrival(3, ""), "[{"+node+" unattended 2}]")
		})
	}
}

func TestALaterProcessUnderAnIDEndsTheEarlier(t *testing.T) {
	for _, where := range []string{"inside", "remote", "at a standby"} {
		virtual.Run(t, where, func(t *testing.T) {
			c := newCluster(t, 1)
			client, depot := c.dial(), c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
			from := depot.Reader
			if where != "inside" {
				from = c.subscriber(depot.Addr(), c.addresses[0]).Reader
			}
			ended := make(chan error, 1)
			go func() {
				for _, err := range from.Named("dispatch").Worker("w").Subscribe(c.ctx, tidewater.From(1)) {
					if err != nil {
						ended <- err
					}
				}
			}()
			time.Sleep(enrolment)
			if where == "at a standby" {
				c.must(depot.Close())
				time.Sleep(enrolment)
				c.startDepotWith("depot", tidewater.ReceiverConfig{}, c.net)
				time.Sleep(enrolment)
			}
			c.startDispatcher(from.Worker("w"))
			select {
			case err := <-ended:
				if !errors.Is(err, tidewater.ErrReplaced) {
					t.Errorf("the earlier ends with %v", err)
				}
			case <-time.After(time.Second):
				t.Error("the earlier reads on")
			}
			time.Sleep(enrolment) // The later has begun at the standby, which counts until it is declared.
			c.submit(client, 1, 10)
			c.wantAwait(client, arrival(1, ""), "yes at 1")
		})
	}
}

func TestADepotWithoutRoomForAWorkerPreventsAYes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 1, 10)
		expect := func(names ...string) error {
			return c.operator().ChangeRoster(c.ctx, c.addresses, &v1.ChangeRosterRequest{Expect: names})[0].Err
		}
		var jobs []string
		for i := range metadata.MaxSubscriptions {
			jobs = append(jobs, fmt.Sprint("depot/job-", i))
		}
		c.must(expect(jobs...))
		if err := expect("steady/maps", "depot/dispatch"); !strings.Contains(fmt.Sprint(err), "over 128 subscriptions") {
			t.Errorf("expecting one more gives %v", err)
		}
		c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "maps", Declared: true}, tidewater.ErrNotExpected.Error())
		time.Sleep(enrolment)
		c.startDispatcher(depot.Reader)
		c.wantAwait(client, arrival(1, ""), "[{depot crowded 1}]")
		c.retire(jobs[0])
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}

func TestAwaitCountsAWorkerThatGoesOnAfterHalfAPageOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.submit(client, 2, 10)
		time.Sleep(enrolment)
		for next := range uint64(3) {
			c.readAs(7, depot, next+1) // It takes one command of each page.
		}
		c.wantAwait(client, arrival(2, ""), "yes at 1")
	})
}

func TestAwaitTakesARestartedWorkerForTheSameOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client := c.dial()
		inside, streamed, polled := c.startDepot("inside", ""), c.startDepot("streamed", ""), c.startDepot("polled", "")
		time.Sleep(enrolment)
		for index := uint64(1); index <= 4; index++ {
			own, remote := c.startDispatcher(inside.Reader), c.startDispatcher(c.readerAs("ada", streamed))
			c.submit(client, 1, 10)
			c.readAs(index, polled, index+1)
			for range 3 { // The one before counts until it has been silent for 5 s.
				c.readAs(index, polled, index+1)
			}
			c.wantAwait(client, arrival(index, ""), "yes at 3")
			own.stop()
			remote.stop()
		}
	})
}
