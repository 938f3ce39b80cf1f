package core_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestACoreOutlastsAFullDiskAndMakesTheTrimThatFreesIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.submit(client, 40, 50_000)
		c.awaitStored(2)
		c.restartAll()
		c.must(c.cores[2].Checkpoint(c.ctx))
		c.disks[2].SetCapacity(sizeOf(c.disks[2].Snapshot(dataDir)) + 300_000)
		c.awaitWaiting(2, "too little disk")
		client = c.dial()
		for range 10 {
			c.submit(client, 1, 50_000)
		}
		time.Sleep(2 * stream.DeliveryDeadline)
		c.stop(2)
		c.start(2)
		c.must(c.cores[0].Decide(c.ctx, metadata.Trim{Before: 41}))
		c.awaitStored(2)
		c.check(2, 41)
	})
}

func TestADiskThatHangsCountsAsNoRoom(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		syncs := &virtual.Gate{}
		c.restartOn(2, heldDisk(c.disks[2], syncs))
		c.awaitReady(2)
		client := c.dial()
		syncs.Shut()
		defer syncs.Open()
		c.submit(client, 1, 10)
		c.await(2, "its disk hangs", func(s *v1.NodeStatus) bool { return s.GetAgreement().GetDiskHangs() })
		c.disks[1].SetCapacity(100 << 20)
		time.Sleep(stream.DeliveryDeadline)
		if _, err := client.Submit(c.ctx, []byte("refused")); !errors.Is(err, tidewater.ErrRefused) {
			t.Fatalf("got %v, want a refusal", err)
		}
	})
}

func TestACoreOnAFullDiskSaysSoAfterABlackout(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.disks[2].SetCapacity(sizeOf(c.disks[2].Snapshot(dataDir)) + 300_000)
		c.awaitWaiting(2, "too little disk")
		client := c.dial()
		for range 10 {
			c.submit(client, 1, 50_000)
		}
		for i := range c.cores {
			c.stop(i)
			c.disks[i].PowerCut()
		}
		for i := range c.cores {
			c.start(i)
		}
		c.awaitWaiting(2, "no space is left")
		c.disks[2].SetCapacity(1 << 40)
		c.awaitReady(2)
		c.submit(c.dial(), 1, 10)
	})
}

func TestACoreWhoseDiskHangsOffersNoWithdrawnSnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		syncs := &virtual.Gate{}
		c.restartOn(2, heldDisk(c.disks[2], syncs))
		c.awaitReady(2)
		c.submitApart(c.dial(), 3)
		c.must(c.publisher(0)("", 2, "wrong"))
		c.awaitLines("* 2")
		c.wantSnapshot(c.addresses[2], 2, []byte("wrong"))
		syncs.Shut()
		defer syncs.Open()
		c.must(c.cores[0].Decide(c.ctx, metadata.Withdraw{Index: 2}))
		time.Sleep(subscribe.OfferLapses)
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		defer cancel()
		reader := c.subscriber(c.addresses[2]).FromSnapshot(func(tidewater.Snapshot, io.Reader) error {
			return errors.New("it has served the withdrawn snapshot")
		})
		for _, err := range reader.Subscribe(ctx, tidewater.Position{}) {
			if err != nil && !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
		}
	})
}
