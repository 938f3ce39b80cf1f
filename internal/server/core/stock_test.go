package core_test

// Who counts as holding a snapshot, and what a core does not do while it lacks one.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/stream"
)

// startStarved starts a core that takes no snapshot until feed is called.
func (c *cluster) startStarved(i int) (feed func()) {
	c.t.Helper()
	starving, feed := context.WithCancel(c.ctx)
	config := c.config(i)
	config.FS = slowSnapshots{config.FS, starving.Done()}
	var err error
	c.cores[i], err = core.Start(c.ctx, config)
	c.must(err)
	return feed
}

// never watches a core for long enough that it would have done something wrong.
func (c *cluster) never(i int, what string, wrong func(*v1.NodeStatus) bool) {
	c.t.Helper()
	for until := time.Now().Add(stream.DeliveryDeadline / 2); time.Now().Before(until); time.Sleep(5 * time.Millisecond) {
		if status := c.cores[i].Status(); wrong(status) {
			c.t.Fatalf("core %d %s: %v", i, what, status)
		}
	}
}

func isReady(s *v1.NodeStatus) bool { return s.GetWaitingFor() == "" }

func votesOrIsReady(s *v1.NodeStatus) bool { return s.GetAgreement().GetVoting() || isReady(s) }

func (c *cluster) awaitSnapshotWarning(i int) {
	c.t.Helper()
	c.await(i, "it warns of the snapshot", func(s *v1.NodeStatus) bool {
		return strings.Contains(strings.Join(s.GetWarnings(), ""), "no good copy")
	})
}

func refuseSnapshots(_ faultfs.Op, name string) error {
	if strings.Contains(name, ".snapshot") {
		return errors.New("no snapshot today")
	}
	return nil
}

func TestALostDiskCountsAgainOnlyWithItsSnapshots(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"empty", "old copy"} {
		virtual.Run(t, loss, func(t *testing.T) {
			c := newCluster(t, 3)
			next := c.advance()
			c.stop(0)
			folder := map[string]faultfs.Snapshot{"old copy": c.disks[0].Snapshot(dataDir)}[loss]
			c.start(0)
			c.awaitReady(0)
			c.starve(2) // so that the first core is one of the majority
			c.must(c.publisher(0)("", next.Index-1, "state"))
			c.stop(0)
			c.disks[0].PowerCut()
			c.disks[0].Replace(dataDir, folder)
			// No fetch succeeds, before a restart or after it.
			c.disks[0].SetHook(refuseSnapshots)
			for range 2 {
				c.stop(0)
				c.start(0)
				c.awaitSnapshotWarning(0)
				c.never(0, "counts without the snapshot", votesOrIsReady)
			}
			c.disks[0].SetHook(nil)
			if c.await(0, "it votes", votesOrIsReady); c.snapshotFiles(0) != 1 {
				t.Error("it votes, and its disk has no snapshot")
			}
		})
	}
}

func TestARebootedCoreVotesWithoutASnapshotThatAMajorityHasAndIsNotReady(t *testing.T) {
	virtual.Test(t, testARebootedCoreVotesWithoutASnapshotThatAMajorityHasAndIsNotReady)
}

func testARebootedCoreVotesWithoutASnapshotThatAMajorityHasAndIsNotReady(t *testing.T) {
	c := newCluster(t, 3)
	next := c.advance()
	c.stop(2)
	c.must(c.publisher(0)("", next.Index-1, "state"))
	c.disks[2].PowerCut()
	c.disks[2].SetHook(refuseSnapshots)
	c.start(2)
	c.await(2, "it votes", func(s *v1.NodeStatus) bool { return s.GetAgreement().GetVoting() })
	c.never(2, "is ready without the snapshot", isReady)
	c.disks[2].SetHook(nil)
	c.awaitReady(2)
}

func TestACoreThatFetchesASnapshotAfterABlackoutHoldsUpNoCommit(t *testing.T) {
	virtual.Test(t, testACoreThatFetchesASnapshotAfterABlackoutHoldsUpNoCommit)
}

func testACoreThatFetchesASnapshotAfterABlackoutHoldsUpNoCommit(t *testing.T) {
	c := newCluster(t, 3)
	next := c.advance()
	c.stop(2)
	_, err := c.dial().PublishSnapshot(c.ctx, next, strings.NewReader("state"))
	c.must(err)
	c.stop(0, 1)
	for _, disk := range c.disks {
		disk.PowerCut()
	}
	c.start(0)
	c.start(1)
	feed := c.startStarved(2)
	defer feed()
	c.awaitWaiting(2, "fetching the snapshot")
	c.submit(c.dial(), 1, 1)
	feed()
	c.awaitReady(2)
}

func TestNoCoreWaitsForASnapshotThatAllHaveLost(t *testing.T) {
	virtual.Test(t, testNoCoreWaitsForASnapshotThatAllHaveLost)
}

func testNoCoreWaitsForASnapshotThatAllHaveLost(t *testing.T) {
	c := newCluster(t, 3)
	next := c.advance()
	c.publishAt(next)
	c.must(c.trim(next.Index, false))
	c.stop(0, 1, 2)
	for i, disk := range c.disks {
		files := disk.Snapshot(dataDir)
		for name := range files {
			if strings.HasSuffix(name, ".snapshot") {
				delete(files, name)
			}
		}
		disk.PowerCut()
		disk.Replace(dataDir, files)
		c.start(i)
	}
	for i := range c.cores {
		c.awaitReady(i)
		c.awaitSnapshotWarning(i)
	}
	c.must(c.publisher(0)("", next.Index-1, "state"))
	c.wantLeap(c.addresses[0], tidewater.Position{}, next)
}

// awaitSnapshotFile returns the path of a snapshot, once a core has it.
func (c *cluster) awaitSnapshotFile(i int, index uint64) (path string) {
	c.t.Helper()
	c.await(i, "it has the snapshot", func(*v1.NodeStatus) bool {
		for name := range c.disks[i].Snapshot(dataDir) {
			if strings.HasPrefix(name, fmt.Sprint(index, "-")) && strings.HasSuffix(name, ".snapshot") {
				path = dataDir + "/" + name
			}
		}
		return path != ""
	})
	return path
}

// publishToAll also waits for the cores outside the majority, which could not fetch the snapshot once it is spoiled.
func (c *cluster) publishToAll(client *tidewater.Client, index uint64, state []byte) {
	c.t.Helper()
	c.publish(client, index, state)
	for i := range c.cores {
		c.awaitSnapshotFile(i, index)
	}
}

// spoilSnapshot damages one chunk of a running core's snapshot at an index.
func (c *cluster) spoilSnapshot(i int, index uint64, place int) {
	c.t.Helper()
	c.disks[i].Spoil(c.awaitSnapshotFile(i, index), place*stream.ChunkBytes+100)
}

func TestReadersFallBackFromASnapshotThatIsDamagedOnEveryCore(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"core", "receiver"} {
		virtual.Run(t, at, func(t *testing.T) {
			c := newCluster(t, 3)
			client := c.dial()
			c.submitApart(client, 3)
			c.publish(client, 1, []byte("the one before"))
			c.publishToAll(client, 2, randomState(3*stream.ChunkBytes))
			for i := range c.cores {
				c.spoilSnapshot(i, 2, 1)
			}
			address := c.addresses[0]
			if at == "receiver" {
				address = c.receiver().Addr()
			}
			c.wantSnapshot(address, 1, []byte("the one before"))
		})
	}
}

func TestATrimStopsAtTheNewestSnapshotThatIsNotLost(t *testing.T) {
	virtual.Test(t, testATrimStopsAtTheNewestSnapshotThatIsNotLost)
}

func testATrimStopsAtTheNewestSnapshotThatIsNotLost(t *testing.T) {
	c := newCluster(t, 3)
	client, state := c.dial(), randomState(3*stream.ChunkBytes)
	c.submitApart(client, 4)
	c.publish(client, 1, []byte("the one before"))
	c.publishToAll(client, 3, state)
	for i := range c.cores {
		c.spoilSnapshot(i, 3, 1)
	}
	for _, address := range c.addresses {
		c.wantSnapshot(address, 1, []byte("the one before"))
	}
	if err := c.trim(4, false); err == nil || !strings.Contains(err.Error(), "no core has a good copy") {
		t.Fatalf("a trim of the only way to the state got %v", err)
	}
	c.must(c.trim(2, false))
	c.wantSnapshot(c.addresses[0], 1, []byte("the one before"))
	c.publish(client, 3, state)
	c.awaitSnapshot(3)
	c.must(c.trim(4, false))
}

func TestTwoCoresMendASnapshotFromWhatEachHasLeft(t *testing.T) {
	virtual.Test(t, testTwoCoresMendASnapshotFromWhatEachHasLeft)
}

func testTwoCoresMendASnapshotFromWhatEachHasLeft(t *testing.T) {
	c := newCluster(t, 3)
	client, state := c.dial(), randomState(3*stream.ChunkBytes)
	c.submitApart(client, 2)
	c.publishToAll(client, 1, state)
	for i := range 2 {
		c.spoilSnapshot(i, 1, i)
	}
	c.stop(2)
	c.wantSnapshot(c.addresses[0], 1, state)
}

// publishBehind publishes at the first core, and returns a channel for the answer.
func (c *cluster) publishBehind(index uint64) <-chan error {
	answer, publish := make(chan error, 1), c.publisher(0)
	go func() { answer <- publish("", index, "state") }()
	return answer
}

func (c *cluster) wantNoAnswer(answer <-chan error) {
	c.t.Helper()
	select {
	case err := <-answer:
		c.t.Fatalf("with the snapshot on two disks of five, the publisher got the answer %v", err)
	case <-time.After(stream.DeliveryDeadline):
	}
}

// starve restarts some cores so that they take no snapshot, and returns what ends that for each.
func (c *cluster) starve(cores ...int) (feeds []func()) {
	for _, i := range cores {
		c.stop(i)
		feed := c.startStarved(i)
		c.t.Cleanup(feed)
		c.awaitReady(i)
		feeds = append(feeds, feed)
	}
	return feeds
}

func TestAWrongAddressMakesNoCoreCountTwiceForASnapshot(t *testing.T) {
	virtual.Test(t, testAWrongAddressMakesNoCoreCountTwiceForASnapshot)
}

func testAWrongAddressMakesNoCoreCountTwiceForASnapshot(t *testing.T) {
	c := newCluster(t, 5)
	c.advance()
	feeds := c.starve(2, 3, 4)
	c.stop(0)
	config := c.config(0)
	config.Cores = slices.Clone(c.addresses)
	config.Cores[4] = "second-name:1"
	config.Node.Network = aliasNetwork{Network: c.net, alias: config.Cores[4], address: c.addresses[1]}
	var err error
	c.cores[0], err = core.Start(c.ctx, config)
	c.must(err)
	c.awaitReady(0)
	answer := c.publishBehind(1)
	c.wantNoAnswer(answer)
	feeds[0]()
	c.must(<-answer)
}

// aliasNetwork has a second name for one address.
type aliasNetwork struct {
	transport.Network
	alias, address string
}

func (n aliasNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.Network.Dial(ctx, strings.Replace(address, n.alias, n.address, 1))
}

func TestADiskThatIsLostWhileASnapshotTravelsDoesNotCountForIt(t *testing.T) {
	virtual.Test(t, testADiskThatIsLostWhileASnapshotTravelsDoesNotCountForIt)
}

func testADiskThatIsLostWhileASnapshotTravelsDoesNotCountForIt(t *testing.T) {
	c := newCluster(t, 5)
	c.advance()
	feeds := c.starve(2, 3, 4)
	answer := c.publishBehind(1)
	c.await(1, "it has the bytes", func(*v1.NodeStatus) bool { return c.snapshotFiles(1) > 0 })
	c.wantNoAnswer(answer)
	c.stop(1)
	c.disks[1].Replace(dataDir, nil)
	feed := c.startStarved(1)
	defer feed()
	c.awaitReady(1)
	feeds[0]()
	c.wantNoAnswer(answer)
	feed()
	c.must(<-answer)
}

func TestACoreIsNotReadyWhileItsLogGoesOnFromASnapshotThatItLacks(t *testing.T) {
	virtual.Test(t, testACoreIsNotReadyWhileItsLogGoesOnFromASnapshotThatItLacks)
}

func testACoreIsNotReadyWhileItsLogGoesOnFromASnapshotThatItLacks(t *testing.T) {
	c := newCluster(t, 3)
	c.publishAt(c.advance())
	feed := c.starve(2)[0]
	c.advance()
	next := c.advance()
	c.must(c.publisher(0)("", next.Index-1, "state"))
	c.awaitSnapshot(next.Index - 1)
	c.awaitReady(2) // with the snapshot before, and the log after that
	c.must(c.trim(next.Index, false))
	c.never(2, "is ready with a gap before its log", isReady)
	feed()
	c.awaitReady(2)
	c.wantLeap(c.addresses[2], tidewater.Position{}, next)
}

// wantNoWordOfSnapshots requires that a core neither offers one, nor says that there is none.
func (c *cluster) wantNoWordOfSnapshots(i int) {
	c.t.Helper()
	client := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "reader"), c.net, identity.Core)
	answer, err := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+c.addresses[i]).
		NewestSnapshot(c.ctx, connect.NewRequest(&v1.NewestSnapshotRequest{}))
	if err == nil {
		c.t.Errorf("core %d says that the snapshots are {%v}", i, answer.Msg)
	}
}

func TestARecoveringCoreDoesNotSayThatThereIsNoSnapshot(t *testing.T) {
	virtual.Test(t, testARecoveringCoreDoesNotSayThatThereIsNoSnapshot)
}

func testARecoveringCoreDoesNotSayThatThereIsNoSnapshot(t *testing.T) {
	c := newCluster(t, 3)
	c.advance()
	c.stop(2)
	folder := c.disks[2].Snapshot(dataDir)
	c.start(2)
	next := c.advance()
	c.publishAt(next)
	c.stop(0, 1, 2)
	c.disks[2].PowerCut()
	c.disks[2].Replace(dataDir, folder)
	c.start(2)
	c.wantNoWordOfSnapshots(2)
	c.start(0)
	c.start(1)
	c.wantLeap(c.addresses[2], tidewater.Position{}, next)
}

func TestCoresPassOnSnapshotsAfterAnyNumberOfRestores(t *testing.T) {
	virtual.Test(t, testCoresPassOnSnapshotsAfterAnyNumberOfRestores)
}

func testCoresPassOnSnapshotsAfterAnyNumberOfRestores(t *testing.T) {
	c := newCluster(t, 3)
	c.advance()
	var next tidewater.Position
	for range 3 {
		backup := c.backUp()
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		next = c.advance()
		c.publishAt(next)
	}
	c.stop(2)
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.awaitReady(2)
	c.wantLeap(c.addresses[2], tidewater.Position{}, next)
}
