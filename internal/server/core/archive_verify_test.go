package core_test

import (
	"maps"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
)

// Its writer registers such a copy as a move, after which the cores recall no report.
func TestTheCoresTellThatACopyLacksWhatTheyHaveDeleted(t *testing.T) {
	for _, way := range []string{"one history", "a restore", "two restores"} {
		virtual.Run(t, way, func(t *testing.T) {
			c, objects := newCluster(t, 1), new(archivetest.Store)
			c.submitApart(c.dial(), 2)
			c.archiveOnce(objects)
			earlier := copyOf(objects)
			if way != "one history" { // The copy then goes further than the trim, in commands that are undone.
				backup := c.backUp()
				c.submitApart(c.dial(), 9)
				c.archiveOnce(objects)
				earlier = copyOf(objects)
				maps.DeleteFunc(c.committed, func(index uint64, _ string) bool { return index > 2 })
				c.stop(0)
				c.restore(backup, 0)
			}
			c.submitApart(c.dial(), 5)
			c.archiveOnce(objects)
			c.trimByWriter(objects, 6)
			if way == "two restores" {
				backup := c.backUp()
				c.stop(0)
				c.restore(backup, 0)
				c.awaitReady(0)
			}
			cores := c.remoteAs(identity.Operator)
			c.must(cores.CheckReach(c.ctx, objects))

			earlier.Before(failPuts("0")) // the epochs
			if _, err := c.archiver(earlier).Once(c.ctx); err == nil {
				t.Fatal("the copy's writer ends well")
			}
			if err := cores.CheckReach(c.ctx, earlier); err == nil || !strings.Contains(err.Error(), "lacks the commands 3 to 5") {
				t.Errorf("the check says %v", err)
			}
		})
	}
}

func TestAnArchiveThatBeganAfterATrimLacksNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		c.submitApart(c.dial(), 5)
		c.must(c.trim(4, true))
		c.archiveOnce(objects)
		c.must(c.remoteAs(identity.Operator).CheckReach(c.ctx, objects))
	})
}

// failPuts is for a store that takes no object whose name has a prefix.
func failPuts(prefix string) func(call, name string) error {
	return func(call, name string) error {
		if call == "put" && strings.HasPrefix(name, prefix) {
			return syscall.EROFS
		}
		return nil
	}
}
