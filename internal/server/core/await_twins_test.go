package core_test

// Two processes of one worker, where no single node has both as its own.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

// startProcess starts one under the id "w", and returns why it has ended.
func (c *cluster) startProcess(from tidewater.Reader) <-chan error {
	ended := make(chan error, 1)
	go func() {
		for _, err := range from.Named("dispatch").Worker("w").Subscribe(c.ctx, tidewater.From(1)) {
			if err != nil {
				ended <- err
			}
		}
	}()
	return ended
}

func TestAStandbyEndsTheEarlierProcessOfADepotThatIsDown(t *testing.T) {
	for _, earlierIs := range []string{"declared", "a stray"} {
		virtual.Run(t, earlierIs, func(t *testing.T) {
			c := newCluster(t, 1)
			client, standby := c.dial(), c.startDepot("standby", "")
			own, other := c.startDepotWith("own", tidewater.ReceiverConfig{}, c.net), c.startDepot("other", "")
			if earlierIs == "a stray" {
				c.must(own.Close())
			}
			earlier := c.startProcess(c.subscriber(own.Addr(), standby.Addr()).Reader)
			bystander := c.startProcess(c.subscriber(other.Addr(), standby.Addr()).Reader)
			time.Sleep(enrolment)
			c.must(own.Close())
			c.must(other.Close())
			time.Sleep(enrolment)
			later := c.startProcess(c.subscriber(own.Addr(), standby.Addr()).Reader)
			time.Sleep(enrolment)
			if len(earlier) == 0 || !errors.Is(<-earlier, tidewater.ErrReplaced) {
				t.Error("the earlier is not told that it is replaced")
			}

			c.startDepotWith("own", tidewater.ReceiverConfig{}, c.net)
			time.Sleep(2 * enrolment)
			c.submit(client, 1, 10)
			c.wantAwait(client, arrival(1, ""), "[{other silent 0}]")
			if len(later)+len(bystander) > 0 {
				t.Errorf("the later has ended %d times, and another depot's worker %d", len(later), len(bystander))
			}
		})
	}
}

// startCopy starts a second process under the name "depot", which reports to the core of the first or to another.
func (c *cluster) startCopy(sameCore bool) *tidewater.Receiver {
	for {
		depot, most := c.startDepot("depot", ""), uint32(0)
		time.Sleep(100 * time.Millisecond)
		for _, core := range c.cores {
			most = max(most, core.Status().GetFleet().GetReporting())
		}
		if (most == 2) == sameCore {
			return depot
		}
		c.must(depot.Close())
		time.Sleep(100 * time.Millisecond)
	}
}

func TestAWorkerThatHasRunAtTwoCopiesOfItsDepotIsShared(t *testing.T) {
	for _, cores := range []int{1, 3} {
		for _, id := range []string{"", "w"} {
			virtual.Run(t, fmt.Sprint(cores, " cores, id ", id), func(t *testing.T) {
				c := newCluster(t, cores)
				c.retainOnAll(store.Retention{Age: 2 * time.Second})
				start := func(depot *tidewater.Receiver) {
					if id == "" {
						c.startDispatcher(depot.Reader)
					} else {
						c.startDispatcher(depot.Worker(id))
					}
				}
				client, original := c.dial(), c.startDepot("depot", "")
				start(original)
				time.Sleep(enrolment)
				start(c.startCopy(cores == 1))
				time.Sleep(2 * enrolment)
				c.must(original.Close())
				c.submitApart(client, 3)
				c.wantAwait(client, arrival(1, ""), "[{depot shared")
				time.Sleep(20 * time.Second)
				c.check(0, 1)
				c.retire("depot/dispatch")
				time.Sleep(enrolment)
				c.wantAwait(client, arrival(3, ""), "yes at 1")
			})
		}
	}
}

func TestWorkersThatMoveToACopyOfTheirDepotOneByOneAreNotShared(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, original := c.dial(), c.startDepot("depot", "")
		north, south := c.startDispatcher(c.readerAs("ada", original).Worker("north")), c.startDispatcher(c.readerAs("ada", original).Worker("south"))
		time.Sleep(enrolment)
		successor := c.startCopy(true)
		for id, worker := range map[string]*dispatcher{"north": north, "south": south} {
			time.Sleep(2 * enrolment)
			worker.stop()
			c.startDispatcher(c.readerAs("ada", successor).Worker(id))
		}
		time.Sleep(2 * enrolment)
		c.must(original.Close())
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), "yes at 1")
	})
}
