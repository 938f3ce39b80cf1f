package core_test

import (
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestATrimSparesTheLogAfterASnapshotThatOnlyAHungCoreHas(t *testing.T) {
	virtual.Test(t, testATrimSparesTheLogAfterASnapshotThatOnlyAHungCoreHas)
}

func testATrimSparesTheLogAfterASnapshotThatOnlyAHungCoreHas(t *testing.T) {
	c := newCluster(t, 3)
	client, before := c.dial(), randomState(stream.ChunkBytes)
	c.submitApart(client, 5)
	c.publish(client, 2, before)
	c.publishToAll(client, 4, randomState(stream.ChunkBytes))
	c.must(c.trim(3, false))
	for i := range c.cores {
		c.spoilSnapshot(i, 4, 0)
	}
	c.await(2, "it has both snapshots", func(*v1.NodeStatus) bool { return c.snapshotFiles(2) == 2 })
	c.stop(2)
	hung, err := c.net.Listen(c.addresses[2]) // It takes connections, and says nothing.
	c.must(err)
	for i := range 2 {
		c.spoilSnapshot(i, 2, 0)
	}
	for i := range 2 {
		c.cores[i].ScrubSnapshots()
	}
	operator := admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
	err = operator.Trim(c.ctx, c.addresses[:1], 5, false)[0].Err
	c.must(hung.Close())
	if err == nil || !strings.Contains(err.Error(), "new depots need the log from index 3") {
		t.Fatalf("a trim of the only way to the state got %v", err)
	}
	c.start(2)
	c.wantSnapshot(c.addresses[2], 2, before)
}
