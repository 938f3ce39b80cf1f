package core_test

// What one core gives up, or cannot answer, costs the others no way to the state.

import (
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// inSegments returns three cores with eight commands, two to a segment.
func inSegments(t *testing.T) *cluster {
	c := newCluster(t, 3)
	client := c.dial()
	for range 4 { // Each start begins a segment.
		c.submitApart(client, 2)
		for i := range c.cores {
			_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
			c.must(err)
			c.retainOn(i, store.Retention{})
			c.awaitReady(i)
		}
	}
	return c
}

func TestOneCoreCannotGiveUpTheFallback(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := inSegments(t)
		client := c.dial()
		c.publish(client, 2, []byte("good"))
		c.publish(client, 6, []byte("wrong"))
		c.retainOnAll(store.Retention{Bytes: 1})
		for i := range c.cores {
			c.awaitOldest(i, 3)
		}
		c.retainPastSnapshots(0)
		c.retainPastSnapshots(1)
		for i := range c.cores {
			c.never(i, "has given up the fallback", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() != 3 })
			c.check(i, 3)
		}
		c.retainPastSnapshots(2)
		c.awaitOldest(0, 9)
	})
}

func TestALostSnapshotStaysLostWhileACoreIsDown(t *testing.T) {
	virtual.Test(t, testALostSnapshotStaysLostWhileACoreIsDown)
}

func testALostSnapshotStaysLostWhileACoreIsDown(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 4)
	c.publish(client, 1, []byte("the one before"))
	c.publishToAll(client, 3, randomState(3*stream.ChunkBytes))
	for i := range c.cores {
		c.spoilSnapshot(i, 3, 1)
	}
	for _, address := range c.addresses {
		c.wantSnapshot(address, 1, []byte("the one before"))
	}
	c.stop(2)
	c.never(0, "has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() > 1 }) // It asks the others again meanwhile.
	operator := admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
	if err := operator.Trim(c.ctx, c.addresses[:1], 4, false)[0].Err; err == nil || !strings.Contains(err.Error(), "no core has a good copy") {
		t.Fatalf("a trim of the only way to the state got %v", err)
	}
	c.wantSnapshot(c.addresses[0], 1, []byte("the one before"))
}

func TestTheFallbackGoesOnlyOnceLowDisksStopTheCommits(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := inSegments(t)
		client := c.dial()
		c.publish(client, 2, []byte("good"))
		c.publish(client, 6, []byte("wrong"))
		c.retainOnAll(store.Retention{Bytes: 1})
		c.awaitOldest(0, 3)
		c.disks[2].SetCapacity(100 << 20)
		c.awaitWaiting(2, "too little disk")
		c.never(0, "has given up the fallback", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() != 3 })
		c.disks[1].SetCapacity(100 << 20)
		c.awaitOldest(0, 7)
	})
}

func TestASnapshotThatOnlyADeadCoreHasHoldsUpNoVoteAndNoRemoval(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		client, state := c.dial(), randomState(stream.ChunkBytes)
		c.submitApart(client, 3)
		c.stop(3, 4)
		c.publish(client, 2, state)
		c.stop(0)
		c.spoilSnapshot(1, 2, 0)
		c.spoilSnapshot(2, 2, 0)
		c.disks[4].PowerCut()
		c.start(3)
		c.start(4)
		c.awaitReady(4)
		c.await(1, "the dead core may be removed", func(*v1.NodeStatus) bool { return c.cores[1].MayRemove(0) == nil })
		c.start(0)
		c.wantSnapshot(c.addresses[4], 2, state)
	})
}

func TestACoreThatReturnsWithTheLastCopyOfASnapshotIsNotRemovedAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, state := c.dial(), randomState(stream.ChunkBytes)
		c.submitApart(client, 3)
		c.stop(2)
		c.publish(client, 2, state)
		c.stop(0)
		c.spoilSnapshot(1, 2, 0)
		var chunks virtual.Gate
		config := c.config(2)
		config.FS = heldChunks{c.disks[2], &chunks}
		var err error
		c.cores[2], err = core.Start(c.ctx, config)
		c.must(err)
		time.Sleep(6 * stream.DeliveryDeadline)
		c.await(1, "the dead core may be removed", func(*v1.NodeStatus) bool { return c.cores[1].MayRemove(0) == nil })
		chunks.Shut()
		c.start(0)
		c.awaitReady(0)
		time.Sleep(stream.DeliveryDeadline)
		if c.cores[1].MayRemove(0) == nil {
			t.Error("it may be removed while its snapshot is being fetched")
		}
		chunks.Open()
		c.await(1, "it may be removed", func(*v1.NodeStatus) bool { return c.cores[1].MayRemove(0) == nil })
	})
}
