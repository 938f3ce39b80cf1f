package core_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// awaitOnDisk waits until a core's folder has every command from an index on.
func (c *cluster) awaitOnDisk(i int, from uint64) {
	c.t.Helper()
	c.await(i, "its folder has every command", func(*v1.NodeStatus) bool {
		all := bytes.Join(slices.Collect(maps.Values(c.disks[i].Snapshot(dataDir))), nil)
		for index, command := range c.committed {
			if index >= from && !bytes.Contains(all, []byte(command)) {
				return false
			}
		}
		return true
	})
}

func TestSegmentsDeletedUnderARunningCoreComeBack(t *testing.T) {
	virtual.Test(t, testSegmentsDeletedUnderARunningCoreComeBack)
}

func testSegmentsDeletedUnderARunningCoreComeBack(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	for range 5 {
		c.submit(client, 1, 50)
	}
	c.awaitOnDisk(0, 1)
	c.must(c.cores[0].Close())
	c.start(0)
	c.awaitReady(0)
	c.submit(client, 1, 50)
	for name := range c.disks[0].Snapshot(dataDir) {
		if strings.HasSuffix(name, ".log") {
			c.must(c.disks[0].Remove(dataDir + "/" + name))
		}
	}
	c.submit(client, 1, 50)
	c.awaitOnDisk(0, 1)
}

// deleteFiles deletes the files of a core that a test picks.
func (c *cluster) deleteFiles(i int, picks func(name string, data []byte) bool) {
	c.t.Helper()
	for name, data := range c.disks[i].Snapshot(dataDir) {
		if picks(name, data) {
			c.must(c.disks[i].Remove(dataDir + "/" + name))
		}
	}
}

func isFirstSegment(name string, _ []byte) bool { return strings.HasSuffix(name, "-1-1.log") }

func warns(s *v1.NodeStatus, text string) bool {
	return strings.Contains(strings.Join(s.GetWarnings(), ""), text)
}

func TestMendingGoesOnPastAnEarlierPatch(t *testing.T) {
	virtual.Test(t, testMendingGoesOnPastAnEarlierPatch)
}

func testMendingGoesOnPastAnEarlierPatch(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	for index := uint64(1); index <= 6; index++ { // Each is read, and so in a block, before the next.
		c.submit(client, 1, 77+int(index))
		c.check(0, index)
	}
	c.awaitOnDisk(0, 1)
	c.spoilCommand(0, 3, false)
	c.await(0, "it has repaired the block", func(*v1.NodeStatus) bool {
		c.cores[0].ReadHistory()
		return slices.ContainsFunc(slices.Collect(maps.Keys(c.disks[0].Snapshot(dataDir))), func(name string) bool { return strings.HasSuffix(name, ".fill") })
	})
	c.deleteFiles(0, isFirstSegment)
	c.awaitOnDisk(0, 1)
	c.await(0, "it is mended", func(s *v1.NodeStatus) bool { return !warns(s, "damaged") })
}

func TestASnapshotDeletedUnderARunningCoreComesBack(t *testing.T) {
	virtual.Test(t, testASnapshotDeletedUnderARunningCoreComesBack)
}

func testASnapshotDeletedUnderARunningCoreComesBack(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 1, 1)
	state := randomState(100)
	c.publish(client, 1, state)
	isSnapshot := func(name string, data []byte) bool {
		return strings.HasSuffix(name, ".snapshot") && bytes.Contains(data, state)
	}
	stored := func(*v1.NodeStatus) bool {
		for name, data := range c.disks[0].Snapshot(dataDir) {
			if isSnapshot(name, data) {
				return true
			}
		}
		return false
	}
	c.awaitSnapshot(1)
	c.await(0, "it has stored the snapshot", stored)
	c.deleteFiles(0, isSnapshot)
	c.await(0, "it has the snapshot again", stored)
	c.await(0, "it is mended", func(s *v1.NodeStatus) bool { return !warns(s, "snapshot") })
}

func TestACoreThatStartsWithoutASegmentSaysSoAtOnce(t *testing.T) {
	virtual.Test(t, testACoreThatStartsWithoutASegmentSaysSoAtOnce)
}

func testACoreThatStartsWithoutASegmentSaysSoAtOnce(t *testing.T) {
	c := newCluster(t, 3)
	c.submit(c.dial(), 1, 77)
	c.check(0, 1)
	c.must(c.cores[0].Outlive(c.ctx))
	c.stop(0, 1, 2)
	c.deleteFiles(0, isFirstSegment)
	c.start(0)
	if !c.cores[0].MissesBlocks() {
		t.Error("the core has started, and misses no block")
	}
	c.start(1)
	c.start(2)
	c.await(0, "it is mended", func(*v1.NodeStatus) bool { return !c.cores[0].MissesBlocks() })
	c.awaitOnDisk(0, 1)
}
