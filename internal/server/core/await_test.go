package core_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// enrolment outlasts a poll, and the rest between two changes of the roster.
const enrolment = 7 * time.Second

func (c *cluster) startDepot(name, zone string) *tidewater.Receiver {
	c.t.Helper()
	receiver, err := tidewater.StartReceiver(c.ctx, tidewater.ReceiverConfig{
		Credentials: c.authority.File(identity.Receiver, name), Seeds: c.addresses, Listen: "127.0.0.1:0", Zone: zone,
	}, coretest.ReceiverOn(c.net))
	c.must(err)
	c.t.Cleanup(func() { c.must(receiver.Close()) })
	return receiver
}

func (c *cluster) readerAs(holder string, depot *tidewater.Receiver) tidewater.Reader {
	c.t.Helper()
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: c.authority.File(identity.Client, holder), Addresses: []string{depot.Addr()},
	}, coretest.SubscriberOn(c.net))
	c.must(err)
	c.t.Cleanup(func() { c.must(subscriber.Close()) })
	return subscriber.Reader
}

// dispatcher is a subscription named "dispatch".
type dispatcher struct {
	// stuckAt is an index that it does not get through.
	stuckAt atomic.Uint64
	// hangs keeps a worker that streams from reporting.
	hangs atomic.Bool
	stop  func()
}

func (c *cluster) startDispatcher(from tidewater.Reader) *dispatcher {
	return c.startNamed("dispatch", from)
}

func (c *cluster) startNamed(name string, from tidewater.Reader) *dispatcher {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	d := &dispatcher{stop: func() { cancel(); running.Wait() }}
	running.Go(func() {
		for command, err := range from.Named(name).Subscribe(ctx, tidewater.From(1)) {
			for err == nil && ctx.Err() == nil && command.Index == d.stuckAt.Load() {
				time.Sleep(time.Millisecond)
			}
		}
	})
	c.t.Cleanup(d.stop)
	return d
}

// arrival awaits the declared workers.
func arrival(index uint64, zone string) tidewater.Arrival {
	return tidewater.Arrival{Index: index, Name: "dispatch", Zone: zone, Timeout: 6 * time.Second, Declared: true}
}

// everywhere awaits every depot.
func everywhere(index uint64) tidewater.Arrival {
	return tidewater.Arrival{Index: index, Name: "dispatch", Timeout: 6 * time.Second}
}

// wantAwait compares the start of "yes at N", of the stragglers, or of the error.
func (c *cluster) wantAwait(client *tidewater.Client, a tidewater.Arrival, want string) {
	c.t.Helper()
	depots, err := client.Await(c.ctx, a)
	got := fmt.Sprint("yes at ", depots)
	if late, ok := errors.AsType[*tidewater.StragglersError](err); ok {
		got = fmt.Sprint(late.Stragglers)
	} else if err != nil {
		got = err.Error()
	}
	if !strings.HasPrefix(got, want) {
		c.t.Errorf("awaiting %+v gave %q, want %q", a, got, want)
	}
}

func (c *cluster) retire(name string) {
	c.t.Helper()
	c.must(c.operator().ChangeRoster(c.ctx, c.addresses[:1], &v1.ChangeRosterRequest{Retire: []string{name}})[0].Err)
}

func TestAwaitAnswersSoonAfterTheLastDepotOrNamesIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.startDispatcher(c.startDepot("west-1", "west").Reader)
		remote := c.startDispatcher(c.readerAs("ada", c.startDepot("west-2", "west")))
		east := c.startDispatcher(c.startDepot("east-1", "east").Reader)
		c.startDepot("west-3", "west")
		remote.stuckAt.Store(3)
		east.stuckAt.Store(2)
		c.submit(client, 3, 10)
		time.Sleep(enrolment)

		c.wantAwait(client, arrival(1, ""), "yes at 3")
		c.wantAwait(client, arrival(2, "west"), "yes at 2")
		c.wantAwait(client, arrival(3, ""), "[{east-1 behind 1} {west-2 behind 2}]")
		c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Declared: true}, "yes at 3")
		c.wantAwait(client, tidewater.Arrival{Index: 2, Name: "dispatch", Declared: true}, "[{east-1 behind 1}]")
		c.wantAwait(client, arrival(1, "West"), tidewater.ErrNotExpected.Error())
		c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "despatch", Declared: true}, tidewater.ErrNotExpected.Error())
		c.wantAwait(client, tidewater.Arrival{Index: 1}, "name of a subscription")
		c.wantAwait(client, arrival(0, ""), "no command can have")

		for zone, last := range map[string]*dispatcher{"west": remote, "east": east} {
			applied := time.Now().Add(1234 * time.Millisecond)
			time.AfterFunc(time.Until(applied), func() { last.stuckAt.Store(0) })
			c.wantAwait(client, arrival(3, zone), "yes")
			if after := time.Since(applied); after < 0 || after > 150*time.Millisecond {
				t.Errorf("the answer for the %s came %v of virtual time after its last depot", zone, after)
			}
		}
	})
}

func TestAwaitMissesADepotThatNoRunningCoreHasMet(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, first, second := c.dial(), c.startDepot("west-1", "west"), c.startDepot("west-2", "west")
		c.startDispatcher(first.Reader)
		c.startDispatcher(c.startDepot("east-1", "east").Reader)
		c.submit(client, 1, 10)
		time.Sleep(enrolment)

		// It counts before any poll has shown it, and from then on.
		newcomer := c.startDispatcher(second.Reader)
		time.Sleep(time.Millisecond)
		c.wantAwait(client, arrival(1, "west"), "yes at 2")
		newcomer.stop()
		c.must(second.Close())
		c.stop(0, 1, 2)
		c.disks[0].Replace(dataDir, nil)
		for i := range c.cores {
			c.start(i)
		}
		c.awaitReady(0)
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(2, "west"), "[{west-2 silent 0}]")
		c.wantAwait(client, arrival(2, "east"), "yes at 1")
		c.retire("west-2")
		c.wantAwait(client, arrival(2, "west"), "yes at 1")
	})
}

func TestAwaitMissesADepotThatWentDownBeforeItsNextReport(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, depot := c.dial(), c.startDepot("brief", "west")
		c.startDispatcher(c.startDepot("steady", "west").Reader)
		time.Sleep(enrolment)
		c.startDispatcher(depot.Reader)
		time.Sleep(10 * time.Millisecond)
		c.must(depot.Close())
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, "west"), "[{brief silent 0}]")
	})
}

func TestAwaitOutlastsEachCore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.startDispatcher(c.startDepot("depot", "").Reader)
		time.Sleep(enrolment)
		var waiting sync.WaitGroup
		waiting.Go(func() {
			c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: time.Minute}, "yes at 1")
		})
		for i := range c.cores {
			time.Sleep(time.Second)
			c.stop(i)
			c.start(i)
			c.awaitReady(i)
		}
		c.submit(client, 1, 10)
		waiting.Wait()
	})
}

func TestAwaitTakesNoOtherHoldersWord(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, depot := c.dial(), c.startDepot("depot", "")
		own := c.startDispatcher(c.readerAs("ada", depot))
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		own.stop()
		c.submit(client, 1, 10)
		other := c.startDispatcher(c.readerAs("bob", depot))
		c.wantAwait(client, arrival(2, ""), "[{depot shared 1}]")

		other.stop()
		c.must(depot.Close())
		c.startDispatcher(c.readerAs("bob", c.startDepot("depot", "")))
		c.wantAwait(client, arrival(2, ""), "[{depot shared 0}]")
		c.retire("depot/dispatch")
		time.Sleep(2 * enrolment)
		c.wantAwait(client, arrival(2, ""), "yes at 1")
	})
}

func TestAwaitCountsNothingThatARestoreHasUndone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, depot := c.dial(), c.startDepot("depot", "")
		c.startDispatcher(depot.Reader)
		time.Sleep(enrolment)
		c.submit(client, 2, 10)
		backup := c.backUp()
		c.submit(client, 3, 10)
		lost := arrival(3, "")
		lost.Epoch = c.cores[0].Status().GetEpoch()
		c.wantAwait(client, lost, "yes at 1")

		var waiting sync.WaitGroup
		waiting.Go(func() {
			c.wantAwait(client, tidewater.Arrival{Index: 6, Name: "dispatch", Timeout: time.Minute}, "the cluster was restored")
		})
		time.Sleep(time.Second)
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		c.completeRestore()
		clear(c.committed)
		c.submit(c.dial(), 4, 10)
		time.Sleep(enrolment)
		c.wantAwait(client, arrival(3, ""), "[{depot diverged 5}]")
		c.startDispatcher(depot.Reader)
		c.wantAwait(client, arrival(3, ""), "yes at 1")
		c.wantAwait(client, lost, "the cluster was restored")
		waiting.Wait()
	})
}
