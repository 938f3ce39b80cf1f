package core_test

// Snapshots, where a core's own log cannot tell which history they belong to.

import (
	"context"
	"errors"
	"io"
	"maps"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// blackout restarts all cores as after a reboot. The first ones get the given folders.
func (c *cluster) blackout(folders ...faultfs.Snapshot) {
	c.t.Helper()
	for i := range c.cores {
		c.stop(i)
		c.disks[i].PowerCut()
	}
	for i, folder := range folders {
		c.disks[i].Replace(dataDir, folder)
	}
	for i := range c.cores {
		c.start(i)
	}
	for i := range c.cores {
		c.await(i, "it votes", func(s *v1.NodeStatus) bool { return s.GetAgreement().GetVoting() })
	}
}

// advance commits a command, and returns the position after it once the first core has that on its disk.
func (c *cluster) advance() tidewater.Position {
	c.t.Helper()
	c.submitApart(c.dial(), 1)
	c.backUp()
	last, err := c.first(c.subscriber(c.addresses[0]).Reader, tidewater.From(uint64(len(c.committed))))
	c.must(err)
	return last.Next()
}

func (c *cluster) publishAt(next tidewater.Position) {
	c.t.Helper()
	_, err := c.dial().PublishSnapshot(c.ctx, next, strings.NewReader("state"))
	c.must(err)
	c.awaitSnapshot(next.Index - 1)
}

// leap returns the position to which a snapshot takes a reader, or the error that it gets first.
func (c *cluster) leap(address string, from tidewater.Position) (to tidewater.Position, err error) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	reader := c.subscriber(address).FromSnapshot(func(s tidewater.Snapshot, state io.Reader) error {
		defer cancel()
		_, err := io.Copy(io.Discard, state)
		if err == nil {
			to = s.Next()
		}
		return err
	})
	for _, err = range reader.Subscribe(ctx, from) {
		break
	}
	if to.Index > 0 {
		return to, nil
	}
	return to, err
}

func (c *cluster) wantLeap(address string, from, want tidewater.Position) {
	c.t.Helper()
	if got, err := c.leap(address, from); got != want {
		c.t.Errorf("from %+v a snapshot led to %+v and the error %v, want %+v", from, got, err, want)
	}
}

// wantNoSnapshot requires that a reader who asks for the newest snapshot gets the first command.
func (c *cluster) wantNoSnapshot(i int) {
	c.t.Helper()
	c.wantSnapshot(c.addresses[i], 0, nil)
}

// cutBack returns a core's folder as damage may leave it: an earlier log, and the present snapshot's bytes.
func (c *cluster) cutBack(i int, earlier faultfs.Snapshot) faultfs.Snapshot {
	files := c.disks[i].Snapshot(dataDir)
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return !strings.Contains(name, "snapshot") })
	maps.Copy(files, earlier)
	return files
}

func TestASnapshotKeepsItsEpochAtACoreWhoseLogWasCutBack(t *testing.T) {
	virtual.Test(t, testASnapshotKeepsItsEpochAtACoreWhoseLogWasCutBack)
}

func testASnapshotKeepsItsEpochAtACoreWhoseLogWasCutBack(t *testing.T) {
	c := newCluster(t, 3)
	c.advance()
	earlier := c.disks[0].Snapshot(dataDir)
	c.blackout()
	next := c.advance()
	c.publishAt(next)
	c.stop(0, 1, 2)
	c.disks[0].Replace(dataDir, c.cutBack(0, earlier))
	c.start(0)
	c.wantNoWordOfSnapshots(0) // its log no longer says whose the bytes are

	// It offers them again once its log has caught up.
	c.start(1)
	c.start(2)
	c.awaitReady(0)
	c.wantLeap(c.addresses[0], tidewater.Position{}, next)
}

func TestASnapshotKeepsItsEpochWhenItsCommandsAreTrimmed(t *testing.T) {
	virtual.Test(t, testASnapshotKeepsItsEpochWhenItsCommandsAreTrimmed)
}

func testASnapshotKeepsItsEpochWhenItsCommandsAreTrimmed(t *testing.T) {
	c := newCluster(t, 3)
	next := c.advance()
	c.publishAt(next)
	for range 2 {
		c.blackout()
		c.advance()
	}
	c.must(c.trim(3, true))
	c.stop(2)
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.awaitSnapshot(1)
	c.blackout()
	for _, address := range c.addresses {
		c.wantLeap(address, tidewater.Position{}, next)
	}
}

func TestASnapshotOfUndoneCommandsIsNotGivenTheNewEpoch(t *testing.T) {
	virtual.Test(t, testASnapshotOfUndoneCommandsIsNotGivenTheNewEpoch)
}

func testASnapshotOfUndoneCommandsIsNotGivenTheNewEpoch(t *testing.T) {
	c := newCluster(t, 1)
	c.advance()
	earlier := c.disks[0].Snapshot(dataDir)
	undone := c.advance()
	c.publishAt(undone)
	c.blackout(c.cutBack(0, earlier))
	delete(c.committed, 2)
	c.submitApart(c.dial(), 1)
	c.blackout()
	c.awaitReady(0)
	c.wantNoSnapshot(0)
}

func TestALeapBySnapshotHidesNoUndo(t *testing.T) {
	virtual.Test(t, testALeapBySnapshotHidesNoUndo)
}

func testALeapBySnapshotHidesNoUndo(t *testing.T) {
	c := newCluster(t, 1)
	kept := c.advance()
	copied := c.disks[0].Snapshot(dataDir)
	inOldEpoch := c.advance()
	c.blackout()
	inLostEpoch := c.advance()
	c.blackout(copied)
	delete(c.committed, 2)
	delete(c.committed, 3)
	c.advance()
	var next tidewater.Position
	for range 2 {
		c.advance()
		c.blackout()
		next = c.advance()
	}
	c.publishAt(next)
	for _, address := range []string{c.addresses[0], c.receiver().Addr()} {
		c.wantLeap(address, kept, next)
		for from, parts := range map[tidewater.Position]uint64{inOldEpoch: 2, inLostEpoch: 2} {
			to, err := c.leap(address, from)
			if e, ok := errors.AsType[*tidewater.EpochError](err); !ok || e.FirstIndex != parts {
				t.Errorf("from the undone %+v a snapshot led to %+v and the error %v", from, to, err)
			}
		}
	}
	c.must(c.trim(next.Index, false))
	c.wantLeap(c.addresses[0], kept, next)
}
