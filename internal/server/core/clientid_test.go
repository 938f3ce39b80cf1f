package core_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestNoClientIDIsHandedOutAgainByAnotherHistory(t *testing.T) {
	t.Parallel()
	// Each prepares a loss of all that is committed next, and returns it.
	copies := func(c *cluster) func() {
		c.stop(0)
		files := c.disks[0].Snapshot(dataDir)
		c.start(0)
		return func() { c.blackout(files) }
	}
	for name, prepare := range map[string]func(*cluster) func(){
		"a format": func(c *cluster) func() {
			return func() {
				c.stop(0)
				c.disks[0].Replace(dataDir, nil)
				c.must(store.Format(c.disks[0], dataDir, store.Identity{Cluster: c.authority.Core(0).Cluster(), Core: record.Core(0), Cores: 1}))
				c.founding = true
				c.start(0)
			}
		},
		"copies": copies,
		"copies of a restored cluster": func(c *cluster) func() {
			c.submit(c.dial(), 1, 1)
			backup := c.backUp()
			c.stop(0)
			c.restore(backup, 0)
			c.awaitReady(0)
			return copies(c)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 1)
			lose := prepare(c)
			old := c.dial()
			_, err := old.Submit(c.ctx, []byte("add a truck"))
			c.must(err)
			lose()
			fresh := c.dial()
			for range 2 {
				_, err = fresh.Submit(c.ctx, []byte("add a truck"))
				c.must(err)
			}
			if index, err := old.Submit(c.ctx, []byte("add a truck")); !errors.Is(err, tidewater.ErrForgotten) || fresh.ID() <= old.ID() || fresh.ID() >= 1<<53 {
				t.Errorf("beside client %d, client %d of the lost history got index %d and %v", fresh.ID(), old.ID(), index, err)
			}
		})
	}
}
