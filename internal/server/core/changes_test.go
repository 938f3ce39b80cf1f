package core_test

import (
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestTheRetentionIsShortenedOnlyWithTheOperatorsConsent(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.retainOnAll(store.Retention{Age: time.Minute})
		c.retainOn(2, store.Retention{Age: time.Hour})
		c.awaitReady(2)
		c.awaitReady(0)
		if err := c.cores[0].Remove(c.ctx, "core-3", false); err == nil || !strings.Contains(err.Error(), "core-3 keeps 1h") {
			t.Fatalf("the removal of the core that keeps most got %v", err)
		}
		c.must(c.cores[0].Remove(c.ctx, "core-3", true))
		c.await(0, "the core has left", func(*v1.NodeStatus) bool { return c.cores[0].Seats().Seats[2].Role == "" })
	})
}

func TestAReceiverFollowsALoneCoreThatStopsRightAfterItsMove(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 1))
		receiver := s.receiver()
		s.submit(s.dial(), 1, 10)
		s.checkNode(receiver.Addr(), 1)
		time.Sleep(time.Second)
		changer, err := s.operator().NewChanger(s.ctx, s.addresses)
		s.must(err)
		s.addresses = []string{s.newAddress()}
		s.must(changer.Move(s.ctx, "core-1", s.addresses[0]))
		s.stop(0)
		s.start(0)
		s.submit(s.dial(), 1, 10)
		s.checkNode(receiver.Addr(), 1)
	})
}
