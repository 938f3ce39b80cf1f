package core_test

import (
	"errors"
	"iter"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// trimWithout commits six commands, stops a core that has them, and trims five at another.
func (c *cluster) trimWithout(absent int) {
	c.t.Helper()
	c.submitApart(c.dial(), 6)
	c.check(absent, 1)
	c.stop(absent)
	operator := admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
	c.check(0, 1)
	c.must(operator.Trim(c.ctx, c.addresses[:1], 6, false)[0].Err)
}

func (c *cluster) wantTrimmed(i int) {
	c.t.Helper()
	c.await(i, "it knows of the trim", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 6 })
	var err error
	c.await(i, "it answers", func(s *v1.NodeStatus) bool { // It may refuse for one reason, and not once it has called itself ready.
		err = c.read(i)
		return s.GetWaitingFor() == "" || connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "that its history is current")
	})
	if err == nil || !strings.Contains(err.Error(), "the oldest index left is 6") {
		c.t.Fatalf("a reader of index 1 got the error %v", err)
	}
}

func TestAReplacedCoreServesNothingThatWasTrimmed(t *testing.T) {
	virtual.Test(t, testAReplacedCoreServesNothingThatWasTrimmed)
}

func testAReplacedCoreServesNothingThatWasTrimmed(t *testing.T) {
	c := newCluster(t, 3)
	c.trimWithout(2)
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.wantTrimmed(2)
	c.check(2, 6)
}

// trimAsBefore commits eight commands, and has two cores trim five as v0.2.0 did: each by itself. It leaves the third stopped.
func (c *cluster) trimAsBefore() {
	c.t.Helper()
	c.submitApart(c.dial(), 8)
	c.stop(0, 1, 2)
	for i := range 2 {
		c.trimAlone(i, 6)
		c.start(i)
	}
}

// trimAlone trims the log of a stopped core, unknown to the others.
func (c *cluster) trimAlone(i int, before uint64) {
	c.t.Helper()
	id := store.Identity{Cluster: c.authority.Core(i).Cluster(), Core: record.Core(i), Cores: len(c.cores)}
	log, _, err := store.Open(store.Config{FS: c.disks[i], Dir: dataDir, MarkDir: markDir, Identity: id})
	c.must(err)
	c.must(errors.Join(log.Trim(before), log.Close()))
}

func TestNoSnapshotIsTakenBehindTheTrimsOfAnEarlierRelease(t *testing.T) {
	virtual.Test(t, testNoSnapshotIsTakenBehindTheTrimsOfAnEarlierRelease)
}

func testNoSnapshotIsTakenBehindTheTrimsOfAnEarlierRelease(t *testing.T) {
	c := newCluster(t, 3)
	c.trimAsBefore()
	c.start(2)
	c.awaitReady(0)
	err := c.publisher(2)("locks", 2, "state")
	if _, trimmed := errors.AsType[*tidewater.TrimmedError](err); !trimmed {
		t.Errorf("the only core that has the next command answered %v", err)
	}
	c.must(c.publisher(2)("locks", 5, "state"))
}

func TestAReplacedCoreServesNothingThatAnEarlierReleaseTrimmed(t *testing.T) {
	virtual.Test(t, testAReplacedCoreServesNothingThatAnEarlierReleaseTrimmed)
}

func testAReplacedCoreServesNothingThatAnEarlierReleaseTrimmed(t *testing.T) {
	c := newCluster(t, 3)
	c.trimAsBefore()
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.wantTrimmed(2)
	c.check(2, 6)
	c.awaitReady(2)
	c.stop(0, 1, 2)
	for i := range 3 {
		c.start(i)
	}
	c.wantTrimmed(2)
}

func TestTheTrimOfAWrongBackupHidesNothingInTheRestoredHistory(t *testing.T) {
	virtual.Test(t, testTheTrimOfAWrongBackupHidesNothingInTheRestoredHistory)
}

func testTheTrimOfAWrongBackupHidesNothingInTheRestoredHistory(t *testing.T) {
	c := newCluster(t, 3)
	c.submitApart(c.dial(), 3)
	right := c.backUp()
	c.must(c.trim(4, false))
	wrong := c.backUp()
	c.stop(0, 1, 2)
	c.restore(right, 0, 1)
	c.restore(wrong, 2)
	for i := range 2 {
		c.await(i, "it hears of the other backup", func(s *v1.NodeStatus) bool { return len(s.GetWarnings()) > 0 })
		c.never(i, "has taken the other backup's trim", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() > 1 })
	}
	c.stop(2)
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.submitApart(c.dial(), 1)
	for i := range c.cores {
		c.check(i, 1)
	}
}

func TestARefilledCoreGivesUpNothingThatAnAbsentCoreMayKeep(t *testing.T) {
	virtual.Test(t, testARefilledCoreGivesUpNothingThatAnAbsentCoreMayKeep)
}

func testARefilledCoreGivesUpNothingThatAnAbsentCoreMayKeep(t *testing.T) {
	c := newCluster(t, 5)
	c.submitApart(c.dial(), 8)
	c.stop(0, 1, 2, 3, 4)
	for i := range 3 {
		c.trimAlone(i, 6)
		c.start(i)
	}
	c.disks[3].Replace(dataDir, nil)
	c.start(3)
	c.awaitReady(3)
	c.start(4)
	c.awaitReady(4)
	c.check(3, 6)
	time.Sleep(stream.DeliveryDeadline) // A trim would come within this.
	c.stop(4)
	if indexes, err := c.exported(4, 1); err != nil || len(indexes) != 8 {
		t.Errorf("the core that was absent has %v left, and %v", indexes, err)
	}
}

func TestACoreThatMissedATrimHidesItsCommandsBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel() // In real time, since the disk may hang under the store's mutex.
	c := newCluster(t, 3)
	c.trimWithout(2)
	c.stop(0, 1)
	syncs, config := new(virtual.Gate), c.config(2)
	config.FS = heldDisk(c.disks[2], syncs)
	var err error
	c.cores[2], err = core.Start(c.ctx, config)
	c.must(err)
	syncs.Shut()
	defer syncs.Open()
	c.start(0)
	c.start(1)
	c.wantTrimmed(2)
}

func TestAReceiverTakesNoNewReaderForTrimmedCommandsThatItStillHas(t *testing.T) {
	virtual.Test(t, testAReceiverTakesNoNewReaderForTrimmedCommandsThatItStillHas)
}

func testAReceiverTakesNoNewReaderForTrimmedCommandsThatItStillHas(t *testing.T) {
	c := newCluster(t, 3)
	receiver := c.receiver()
	running, stop := iter.Pull2(receiver.Subscribe(c.ctx, tidewater.From(1)))
	defer stop()
	c.submitApart(c.dial(), 6)
	c.checkNode(receiver.Addr(), 1)
	_, err, _ := running()
	c.must(errors.Join(err, c.trim(6, false)))
	for _, source := range []tidewater.Reader{receiver.Reader, c.subscriber(receiver.Addr()).Reader} {
		for err = nil; err == nil; time.Sleep(time.Millisecond) { // until the word has come
			for _, err = range source.Subscribe(c.ctx, tidewater.From(5)) {
				break
			}
		}
		if trimmed, ok := errors.AsType[*tidewater.TrimmedError](err); !ok || trimmed.Oldest != 6 {
			t.Fatalf("a new reader got %v", err)
		}
	}
	c.checkNode(receiver.Addr(), 6)
	for index := uint64(2); index <= 6; index++ {
		if command, err, _ := running(); err != nil || command.Index != index {
			t.Fatalf("a reader that was under way got index %d in place of %d: %v", command.Index, index, err)
		}
	}
}
