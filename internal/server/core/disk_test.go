package core_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

func TestDeletedMarkIsMadeAgain(t *testing.T) {
	virtual.Test(t, testDeletedMarkIsMadeAgain)
}

func testDeletedMarkIsMadeAgain(t *testing.T) {
	c := newCluster(t, 1)
	c.await(0, "it has a mark", func(*v1.NodeStatus) bool { return len(c.disks[0].Snapshot(markDir)) > 0 })
	c.submit(c.dial(), 1, 1)
	c.disks[0].Replace(markDir, nil)
	c.await(0, "it has a mark again", func(*v1.NodeStatus) bool { return len(c.disks[0].Snapshot(markDir)) > 0 })
}

func TestStartMendsMeta(t *testing.T) {
	virtual.Test(t, testStartMendsMeta)
}

func testStartMendsMeta(t *testing.T) {
	c := newCluster(t, 1)
	c.must(c.cores[0].Close())
	files := c.disks[0].Snapshot(dataDir)
	files["meta"][1000]++
	c.disks[0].Replace(dataDir, files)
	c.start(0)
	c.await(0, "both halves of meta are alike", func(*v1.NodeStatus) bool {
		meta := c.disks[0].Snapshot(dataDir)["meta"]
		return bytes.Equal(meta[:len(meta)/2], meta[len(meta)/2:])
	})
}

func TestFailedStartLeavesNoSegment(t *testing.T) {
	virtual.Test(t, testFailedStartLeavesNoSegment)
}

func testFailedStartLeavesNoSegment(t *testing.T) {
	c := newCluster(t, 1)
	c.must(c.cores[0].Close())
	names := func() []string { return slices.Sorted(maps.Keys(c.disks[0].Snapshot(dataDir))) }
	before := names()
	squatter, err := c.net.Listen(c.addresses[0])
	c.must(err)
	if _, err := core.Start(c.ctx, c.config(0)); err == nil {
		t.Fatal("started on a port that is in use")
	}
	if after := names(); !slices.Equal(before, after) {
		t.Fatalf("the files were %v, and are %v", before, after)
	}
	c.must(squatter.Close())
	c.start(0)
	c.awaitReady(0)
}
