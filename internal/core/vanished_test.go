package core_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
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
