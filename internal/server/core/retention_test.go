package core_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// retainOn restarts a core with a retention.
func (c *cluster) retainOn(i int, retain store.Retention) {
	c.t.Helper()
	c.must(c.cores[i].Close())
	c.startRetaining(i, retain, false)
}

func (c *cluster) startRetaining(i int, retain store.Retention, pastSnapshot bool) {
	c.t.Helper()
	config := c.config(i)
	config.Retain, config.RetainPastSnapshot = retain, pastSnapshot
	var err error
	c.cores[i], err = core.Start(c.ctx, config)
	c.must(err)
}

// retainOnAll restarts the cores with a retention, one at a time.
func (c *cluster) retainOnAll(retain store.Retention) {
	c.t.Helper()
	for i := range c.cores {
		c.retainOn(i, retain)
		c.awaitReady(i)
	}
}

// retainPastSnapshots has a core ask to delete all that it can.
func (c *cluster) retainPastSnapshots(i int) {
	c.t.Helper()
	c.stop(i)
	c.startRetaining(i, store.Retention{Bytes: 1}, true)
	c.awaitReady(i)
}

// awaitStored returns once a core's log has all that is committed.
func (c *cluster) awaitStored(i int) {
	c.t.Helper()
	_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
	c.must(err)
}

func (c *cluster) awaitOldest(i int, index uint64) {
	c.t.Helper()
	c.await(i, fmt.Sprint("its log begins at ", index), func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == index })
}

func (c *cluster) awaitWarning(i int, text string) {
	c.t.Helper()
	c.await(i, "it warns: "+text, func(s *v1.NodeStatus) bool { return strings.Contains(strings.Join(s.GetWarnings(), ""), text) })
}

func (c *cluster) awaitNote(i int, text string) {
	c.t.Helper()
	c.await(i, "it notes: "+text, func(s *v1.NodeStatus) bool {
		return strings.Contains(strings.Join(s.GetAgreement().GetRetentionNotes(), ""), text)
	})
}

// keepsAll requires that some cores go on serving every command.
func (c *cluster) keepsAll(cores ...int) {
	c.t.Helper()
	time.Sleep(2 * stream.DeliveryDeadline) // A trim would come within this.
	for _, i := range cores {
		c.check(i, 1)
	}
}

func TestRetentionFreesTheDiskWithoutWaitingForMuchStream(t *testing.T) {
	virtual.Test(t, testRetentionFreesTheDiskWithoutWaitingForMuchStream)
}

func testRetentionFreesTheDiskWithoutWaitingForMuchStream(t *testing.T) {
	c := newCluster(t, 1)
	client := c.dial()
	c.submit(client, 1, 99)
	for range 6 { // Each start begins a segment.
		c.retainOn(0, store.Retention{Bytes: 1})
		c.submit(client, 1, 1)
		c.await(0, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex()+2 >= s.GetLastIndex() })
		c.submitApart(client, 2)
	}
	if all := bytes.Join(slices.Collect(maps.Values(c.disks[0].Snapshot(dataDir))), nil); bytes.Contains(all, c.findable(1)) {
		t.Fatal("the first command is still on the disk")
	}
}

func TestTheCoreThatKeepsMostHolds(t *testing.T) {
	long.Test(t)
	for name, most := range map[string]store.Retention{"all": {}, "a size": {Bytes: 1 << 40}, "an age": {Age: time.Hour}} {
		virtual.Run(t, name, func(t *testing.T) {
			c := inSegments(t)
			c.retainOn(2, most)
			for i := range 2 {
				c.retainOn(i, store.Retention{Bytes: 1})
				c.awaitReady(i)
			}
			c.awaitNote(0, "core-1, core-2: 1 B; core-3: ")
			c.keepsAll(0, 1, 2)
			c.must(c.publisher(0)("locks", 1, "a line's first snapshot is taken"))
			c.must(c.publisher(0)("locks", 7, "state"))
			c.must(c.publisher(0)("locks", 8, "state"))

			// It holds while it is away, and after those who have heard it have restarted.
			c.stop(2)
			for i := range 2 {
				c.retainOn(i, store.Retention{Bytes: 1})
				c.awaitReady(i)
			}
			c.keepsAll(0, 1)
			c.startRetaining(2, store.Retention{Bytes: 1}, false)
			for i := range c.cores {
				c.awaitOldest(i, 8)
				c.wantOldest(c.subscriber(c.addresses[i]).Reader, 8)
			}
		})
	}
}

func TestACoreThatIsAwayHoldsNoMoreThanItAskedForAndTakesACheckpoint(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := inSegments(t)
		least, client := store.Retention{Bytes: 1}, c.dial()
		c.retainOnAll(least)
		c.awaitOldest(2, 9)
		c.stop(2)
		for range 4 { // Each start begins a segment.
			c.submit(client, 2, 1)
			for i := range 2 {
				c.awaitStored(i)
				c.retainOn(i, least)
				c.awaitReady(i)
			}
		}
		c.awaitOldest(0, 17)
		c.start(2) // It asks for all now, which brings nothing back.
		c.awaitReady(2)
		c.submitApart(client, 1)
		c.check(2, 17)
		c.wantOldest(c.subscriber(c.addresses[2]).Reader, 17)
		for name := range c.disks[2].Snapshot(dataDir) {
			if strings.HasSuffix(name, ".aside") {
				t.Errorf("it has set its log aside in %s", name)
			}
		}
	})
}

func TestALeadersWrongClockDeletesNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := inSegments(t)
		hour := store.Retention{Age: time.Hour}
		var wrong atomic.Int64
		wrong.Store(-1)
		for i := range c.cores {
			c.stop(i)
			config := c.config(i)
			config.Retain, config.Clock = hour, func() time.Time {
				if wrong.Load() == int64(i) {
					return time.Now().Add(24 * time.Hour)
				}
				return time.Now()
			}
			var err error
			c.cores[i], err = core.Start(c.ctx, config)
			c.must(err)
			c.awaitReady(i)
		}
		wrong.Store(int64(c.leader()))
		c.submitApart(c.dial(), 1)
		c.keepsAll(0, 1, 2)
	})
}

func TestARetentionThatADiskCannotHoldIsWarnedOfAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.disks[1].SetCapacity(2e9)
		c.retainOn(0, store.Retention{Bytes: 3e9})
		c.awaitWarning(1, "the retention of core-1 is 3.0 GB, and the disk of core-2 holds only 1.4 GB")

		c.retainOnAll(store.Retention{Age: 30 * 24 * time.Hour})
		c.submit(c.dial(), 10, 100_000)
		c.awaitNote(1, "the retention of 30d takes")
		if s := c.cores[1].Status(); s.GetAgreement().GetRetention() != "30d" || len(s.GetWarnings()) > 0 {
			t.Errorf("it keeps %q, and warns %q", s.GetAgreement().GetRetention(), s.GetWarnings())
		}
	})
}

func TestARestoredClusterGoesByItsOwnRetentions(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		short := store.Retention{Age: 20 * time.Second}
		c.retainOnAll(short)
		c.submitApart(c.dial(), 2)
		time.Sleep(stream.DeliveryDeadline) // The leader puts the retentions on record.
		backup := c.backUp()
		c.stop(0, 1, 2)
		time.Sleep(2 * short.Age)
		c.restore(backup, 0, 1, 2)
		c.completeRestore()
		c.submitApart(c.dial(), 1)
		c.keepsAll(0, 1, 2)
		c.retainOnAll(short)
		c.awaitOldest(0, 3)
	})
}

func TestARetentionWaitsForANamedSubscriptionWithoutASnapshot(t *testing.T) {
	long.Test(t)
	const needed = 3
	for name, release := range map[string]func(*cluster, *tidewater.Receiver, *dispatcher){
		"until it catches up": func(_ *cluster, _ *tidewater.Receiver, d *dispatcher) { d.stuckAt.Store(0) },
		"until a disk is tight": func(c *cluster, _ *tidewater.Receiver, _ *dispatcher) {
			c.disks[(c.leader()+1)%3].SetCapacity(900 << 20)
		},
		"until a core that refills is low": func(c *cluster, _ *tidewater.Receiver, _ *dispatcher) {
			g := grown{cluster: c}
			g.seat(3)
			c.disks[3].SetCapacity(100 << 20)
			c.cores = append(c.cores, g.startAddedRetaining(3, store.Retention{Age: 2 * time.Second}))
		},
		"until it is retired, though no core recalls its place": func(c *cluster, depot *tidewater.Receiver, d *dispatcher) {
			d.stop()
			c.must(depot.Close())
			c.stop(0, 1, 2)
			for i := range c.cores {
				c.startRetaining(i, store.Retention{Age: time.Second}, false)
			}
			time.Sleep(4 * stream.DeliveryDeadline)
			c.check(0, needed)
			c.retire("depot")
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.retainOnAll(store.Retention{Age: 2 * time.Second})
			depot := c.startDepot("depot", "")
			d := c.startDispatcher(c.readerAs("app", depot))
			d.stuckAt.Store(needed)
			time.Sleep(enrolment)
			c.submitApart(c.dial(), 5)
			time.Sleep(time.Minute)
			if oldest := c.cores[0].Status().GetOldestIndex(); oldest != needed {
				t.Fatalf("the log begins at index %d, and depot/dispatch has not applied %d", oldest, needed)
			}
			c.awaitNote(c.leader(), "beyond its retention for depot/dispatch")
			release(c, depot, d)
			c.awaitOldest(0, 6)
			c.submit(c.dial(), 1, 1)
		})
	}
}

func TestARetentionWaitsForAWorkerThatHasEndedBesideAnother(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.retainOnAll(store.Retention{Age: 20 * time.Second})
		depot := c.startDepot("depot", "")
		c.startDispatcher(c.readerAs("app", depot))
		second := c.startDispatcher(c.readerAs("app", depot).Worker("second"))
		time.Sleep(enrolment)
		second.stop()
		c.submitApart(c.dial(), 3)
		time.Sleep(time.Minute)
		c.check(0, 1)
		c.startDispatcher(c.readerAs("app", depot).Worker("second"))
		c.awaitOldest(0, 4)
	})
}

func TestATrimAsksAboutAWorkerThatItsDepotHasForgotten(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		depot := c.startDepot("depot", "")
		first, second := c.startDispatcher(depot.Reader), c.startDispatcher(depot.Reader)
		time.Sleep(enrolment)
		second.stop()
		c.submitApart(c.dial(), 3)
		time.Sleep(enrolment)
		first.stop()
		c.must(depot.Close())
		c.stop(0)

		// The depot has no data folder, so its first report shows the worker that is back, and no other.
		back := c.startDepot("depot", "")
		go func() {
			for command, err := range back.Named("dispatch").Subscribe(c.ctx, tidewater.From(4)) {
				if err == nil {
					t.Errorf("it got index %d", command.Index)
				}
			}
		}()
		time.Sleep(time.Second)
		c.start(0)
		c.awaitReady(0)
		for range 100 {
			if err := c.callTrim(&v1.TrimRequest{BeforeIndex: 4}); err == nil || !strings.Contains(err.Error(), "depot/dispatch") {
				t.Fatalf("a trim gives %v", err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestACoreThatHasJustStartedClaimsNoPlaceForItsWorkers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		first, second := c.startDispatcher(c.subscriber(c.addresses[0]).Reader), c.startDispatcher(c.subscriber(c.addresses[0]).Reader)
		time.Sleep(enrolment)
		second.stop()
		c.submitApart(c.dial(), 3)
		first.stop()
		c.stop(0, 1, 2)

		c.start(0) // Alone, it cannot know that its roster is current.
		app := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "app"), c.net, identity.Core)
		_, err := tidewaterv1connect.NewSubscribeServiceClient(app, "https://"+c.addresses[0]).Report(c.ctx,
			connect.NewRequest(&v1.ReportRequest{Subscriber: &v1.Subscriber{Name: "dispatch", Instance: 1}, NextIndex: 4}))
		c.must(err)
		if p := c.cores[0].Status().GetProgress()[0]; p.GetNeededIndex() > 1 && !p.GetShort() {
			t.Errorf("the name stands at %v", p)
		}
	})
}

func TestARetentionWaitsForAWorkerThatHasOnlyReadAtItsStandby(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.retainOnAll(store.Retention{Age: 2 * time.Second})
		own, standby := c.startDepot("own", ""), c.startDepot("standby", "")
		c.must(own.Close())
		stray := c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).Reader)
		stray.stuckAt.Store(2)
		time.Sleep(enrolment)
		c.submitApart(c.dial(), 3)
		time.Sleep(time.Minute)
		c.check(0, 2)
		stray.stuckAt.Store(0)
		c.awaitOldest(0, 4)
	})
}

func TestARetentionWaitsForAGuestWhoseStandbyRestarts(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.retainOnAll(store.Retention{Age: 2 * time.Second})
		own, standby := c.startDepot("own", ""), c.startDepot("standby", "")
		c.startDispatcher(c.subscriber(own.Addr(), standby.Addr()).Reader).stuckAt.Store(2)
		time.Sleep(enrolment)
		c.must(own.Close())
		c.submitApart(c.dial(), 3)
		time.Sleep(enrolment)
		c.must(standby.Close())
		time.Sleep(20 * time.Second)
		c.check(0, 2)

		c.startDepot("standby", "") // at another address, so the worker does not get through
		time.Sleep(20 * time.Second)
		c.check(0, 2)
	})
}

func TestARetentionWaitsForADepotThatHasNotReportedSinceARestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		depot := c.startDepot("depot", "")
		time.Sleep(enrolment)
		backup := c.backUp()
		c.must(depot.Close()) // It may have had any subscription by now.
		c.stop(0)
		c.restore(backup, 0)
		c.completeRestore()
		c.retainOnAll(store.Retention{Age: 2 * time.Second})
		c.submitApart(c.dial(), 3)
		time.Sleep(time.Minute)
		c.check(0, 1)
		if err := c.callTrim(&v1.TrimRequest{BeforeIndex: 3}); err == nil || !strings.Contains(err.Error(), "depot/*") {
			t.Errorf("a trim gives %v", err)
		}
		c.startDepot("depot", "") // It has restarted, and so recalls no worker.
		time.Sleep(20 * time.Second)
		c.check(0, 1)
		c.expect("depot")
		c.awaitOldest(0, 4)
	})
}

func TestARetentionWaitsForTheWorkersThatARestoreMayHaveLostAtTheCores(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		backup := c.backUp()
		c.stop(0)
		c.restore(backup, 0)
		c.retainOnAll(store.Retention{Age: 2 * time.Second})
		c.submitApart(c.dial(), 3)
		for _, step := range []func(){c.expectIssued, c.completeRestore} {
			time.Sleep(20 * time.Second)
			c.check(0, 1)
			step()
		}
		c.awaitOldest(0, 4)
	})
}
