package core_test

// A core that returns to a cluster which has deleted what it still has.

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// segments returns the names of a core's segments, the oldest first.
func (c *cluster) segments(i int) []string {
	names := slices.Sorted(maps.Keys(c.disks[i].Snapshot(dataDir)))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

func TestAMissingSegmentCostsALeftoverNoOtherCommand(t *testing.T) {
	for name, leave := range map[string]func(*testing.T) *cluster{
		"it is level": func(t *testing.T) *cluster {
			c := uneven(t, 0, 1)
			c.stop(2)
			return c
		},
		"it needs a checkpoint": func(t *testing.T) *cluster {
			c := inSegments(t)
			c.stop(2)
			c.goOnAndTrimAlone(c.dial())
			return c
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := leave(t)
			c.deleteFiles(2, isFirstSegment)
			c.start(2)
			c.awaitReady(2)
			time.Sleep(2 * stream.DeliveryDeadline) // A trim would come within this.
			c.stop(2)
			indexes, err := c.exported(2, 3)
			if !slices.Equal(indexes[:min(len(indexes), 6)], []uint64{3, 4, 5, 6, 7, 8}) {
				t.Errorf("from index 3, its folder gives %v, and %v", indexes, err)
			}
		})
	}
}

func TestACoreThatKeptMoreAndLostItsCommandsCatchesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 0, 1)
		client := c.dial()
		c.stop(2)
		c.goOnAndTrimAlone(client)
		names := c.segments(2)
		c.deleteFiles(2, func(name string, _ []byte) bool { return slices.Contains(names[:len(names)-1], name) })
		c.start(2)
		c.awaitReady(2)
		c.submit(client, 1, 1)
		c.check(2, 13)
	})
}

func TestNoRetentionPassesASnapshotWhileACoreThatForbidsItIsAway(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := inSegments(t)
		client := c.dial()
		c.publish(client, 2, []byte("older"))
		c.publish(client, 6, []byte("newer"))
		c.retainOnAll(store.Retention{Bytes: 1})
		c.awaitOldest(2, 3)
		c.stop(2)
		for i := range 2 {
			c.retainPastSnapshots(i)
		}
		time.Sleep(6 * stream.DeliveryDeadline) // The others have long given it up for gone.
		c.startRetaining(2, store.Retention{Bytes: 1}, false)
		c.awaitReady(2)
		for i := range c.cores {
			c.check(i, 3)
		}
	})
}

func TestNoIndexIsCalledTrimmedWhileACoreKeepsIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 0, 1)
		failures := c.readFirstAcrossRestart(2)
		for _, err := range failures {
			if _, trimmed := errors.AsType[*tidewater.TrimmedError](err); !trimmed {
				c.must(err)
			}
		}
		knownbug.Always(t, "No reader gets a leftover from before v0.4.0",
			"index 1 was trimmed: the oldest index left is *", errors.Join(failures...))
	})
}
