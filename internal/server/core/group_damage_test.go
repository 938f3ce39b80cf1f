package core_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// groupAt2To4 returns a cluster of one core whose log has a group in a block of its own, and a command on each side.
func groupAt2To4(t *testing.T, data []byte) (*cluster, *tidewater.Client) {
	c := newCluster(t, 1)
	client := c.dial()
	for _, commands := range [][]tidewater.KeyedCommand{{{}}, {{Data: data}, {}, {}}, {{}}} {
		index, err := client.SubmitGroup(c.ctx, tidewater.Group{Commands: commands})
		c.must(err)
		_, err = c.first(c.subscriber(c.addresses[0]).Reader, tidewater.From(index)) // Its block is then closed.
		c.must(err)
	}
	return c, client
}

func TestNoSnapshotEndsWithinAGroupThatCannotBeRead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		data := randomState(findableBytes)
		c, client := groupAt2To4(t, data)
		c.must(c.cores[0].Close())
		c.start(0)
		c.awaitReady(0)
		for name, file := range c.disks[0].Snapshot(dataDir) {
			if at := bytes.Index(file, data); at >= 0 && strings.HasSuffix(name, ".log") {
				c.disks[0].Spoil(dataDir+"/"+name, at)
			}
		}
		for range 2 { // The first try finds the damage.
			ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
			_, err := client.PublishSnapshot(ctx, c.after(3), strings.NewReader("state"))
			if cancel(); err == nil || !strings.Contains(err.Error(), "cannot tell whether the snapshot ends within a group") {
				t.Fatalf("publishing within the damaged group: %v", err)
			}
		}
		c.publish(client, 4, []byte("the state after the damage"))
	})
}

func TestASnapshotMayEndWithATrimmedGroupButNotWithinIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, client := groupAt2To4(t, nil)
		c.must(c.trim(5, true))
		c.await(0, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 5 })
		_, err := client.PublishSnapshot(c.ctx, c.after(3), strings.NewReader("state"))
		if _, ok := errors.AsType[*tidewater.TrimmedError](err); !ok {
			t.Fatalf("publishing within the trimmed group: %v", err)
		}
		c.publish(client, 4, []byte("state"))
	})
}
