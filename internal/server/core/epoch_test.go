package core_test

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

func (c *cluster) stop(cores ...int) {
	c.t.Helper()
	for _, i := range cores {
		c.must(c.cores[i].Close())
	}
}

// restore gives cores that are down the log of a backup, and starts them. They are founded once all cores have turned up.
func (c *cluster) restore(backup faultfs.Snapshot, cores ...int) {
	c.t.Helper()
	for _, i := range cores {
		c.draftFrom(backup, i)
		c.founding = true
		c.start(i)
	}
}

// draftFrom gives a core that is down the log of a backup.
func (c *cluster) draftFrom(backup faultfs.Snapshot, i int) {
	c.t.Helper()
	disk, id := c.disks[i], store.Identity{Cluster: c.authority.Cluster(), Core: record.Core(i), Cores: c.authority.Cores()}
	disk.Replace("/backup", backup)
	disk.Replace(dataDir, nil)
	_, err := restoretest.Restore(disk, "/backup", dataDir, id)
	c.must(err)
}

// backUp returns the first core's folder, once that holds all that was committed.
func (c *cluster) backUp() faultfs.Snapshot {
	for c.ctx.Err() == nil {
		c.disks[0].Replace("/backup", nil)
		report, err := restoretest.Backup(c.disks[0], dataDir, "/backup")
		if c.must(err); report.Last.NextIndex() > uint64(len(c.committed)) {
			break
		}
		time.Sleep(time.Millisecond)
	}
	return c.disks[0].Snapshot("/backup")
}

func (c *cluster) read(i int) error { return c.readFrom(i, 1) }

func (c *cluster) readFrom(i int, index uint64) error {
	client := transport.HTTPClient(c.authority.Credentials(identity.Client, "reader"), c.net, identity.Core)
	defer client.CloseIdleConnections()
	service := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+c.addresses[i])
	_, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: index}))
	return err
}

func (c *cluster) refusesReads(i int) {
	c.t.Helper()
	if err := c.read(i); connect.CodeOf(err) != connect.CodeUnavailable {
		c.t.Errorf("reading from core %d gave %v", i, err)
	}
}

func TestACoreThatWasRestoredAloneServesNothing(t *testing.T) {
	virtual.Test(t, testACoreThatWasRestoredAloneServesNothing)
}

func testACoreThatWasRestoredAloneServesNothing(t *testing.T) {
	c := newCluster(t, 3)
	c.submit(c.dial(), 10, 10)
	backup := c.backUp()
	c.stop(2)
	c.restore(backup, 2)
	c.await(0, "it hears of the other history", func(s *v1.NodeStatus) bool { return len(s.GetWarnings()) > 0 })
	c.awaitWaiting(2, "empty its data folder")
	c.submit(c.dial(), 10, 10)
	c.refusesReads(2)
	if epoch := c.cores[2].Status().GetEpoch(); epoch != 0 {
		t.Errorf("the core is in epoch %d", epoch)
	}
	c.check(0, 1) // while it can still learn of the last decisions
	c.stop(1)
	c.check(0, 1)
}

func TestACoreThatMissedARestoreServesNothingAndTeachesNobody(t *testing.T) {
	virtual.Test(t, testACoreThatMissedARestoreServesNothingAndTeachesNobody)
}

func testACoreThatMissedARestoreServesNothingAndTeachesNobody(t *testing.T) {
	c := newCluster(t, 5)
	submit := func() {
		client := c.dial()
		defer client.Close() // or it may tell the old core of the restore before the empty one has heard that core
		c.submit(client, 10, 10)
	}
	submit()
	backup := c.backUp()
	c.stop(0, 1, 2, 3, 4)
	old := c.disks[0].Snapshot(dataDir)
	c.restore(backup, 0, 1, 2, 3, 4)
	submit()
	for i := range 5 {
		c.awaitReady(i)
	}

	// The empty core hears of the undone epoch first.
	c.stop(0, 1, 2, 3, 4)
	c.disks[0].Replace(dataDir, old)
	c.disks[1].Replace(dataDir, nil)
	c.start(0)
	c.start(1)
	c.awaitWaiting(1, "start or reconnect core-3, core-4, core-5,")
	for i := 2; i < 5; i++ {
		c.start(i)
	}
	c.awaitReady(1)
	c.check(1, 1)
	c.awaitWaiting(0, "goes on without this core")
	c.refusesReads(0)
}

func TestADraftThatMissedTheFoundingJoinsLater(t *testing.T) {
	virtual.Test(t, testADraftThatMissedTheFoundingJoinsLater)
}

func testADraftThatMissedTheFoundingJoinsLater(t *testing.T) {
	c := newCluster(t, 3)
	c.submit(c.dial(), 10, 10)
	backup := c.backUp()
	c.stop(0, 1, 2)
	c.restore(backup, 2)
	c.stop(2)
	draft := c.disks[2].Snapshot(dataDir)
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.restore(backup, 0, 1)
	c.submit(c.dial(), 10, 10)
	c.awaitReady(0)
	c.awaitReady(1)
	c.stop(2)
	c.disks[2].Replace(dataDir, draft)
	c.start(2)
	c.awaitReady(2)
	c.check(2, 1)
}

func TestTwoRestoresOfOneBackupShareNoClient(t *testing.T) {
	virtual.Test(t, testTwoRestoresOfOneBackupShareNoClient)
}

func testTwoRestoresOfOneBackupShareNoClient(t *testing.T) {
	c := newCluster(t, 1)
	c.submit(c.dial(), 1, 10)
	backup := c.backUp()
	var clients []*tidewater.Client
	for range 2 {
		c.stop(0)
		c.restore(backup, 0)
		client := c.dial()
		_, err := client.Submit(c.ctx, []byte("first"))
		c.must(err)
		clients = append(clients, client)
	}
	if index, err := clients[0].Submit(c.ctx, []byte("second")); !errors.Is(err, tidewater.ErrForgotten) || clients[1].ID() >= 1<<53 {
		t.Errorf("beside client %d, client %d of the undone epoch got index %d and %v", clients[1].ID(), clients[0].ID(), index, err)
	}
}
