package core_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/storage/vfs/faultfs"
	"tidewater.example/tidewater/internal/stream"
)

const disputed = "may hold it"

// formatByMistake has the only founder found an empty history while the added cores are down.
func (g grown) formatByMistake() {
	g.startFounder(func(disk *faultfs.Memory, id store.Identity) error { return store.Format(disk, dataDir, id) })
	g.awaitReady(0)
	g.cores[1], g.cores[2] = g.startAdded(1), g.startAdded(2)
	time.Sleep(5 * stream.Promise)
	for i := 1; i < 3; i++ {
		g.awaitWaiting(i, disputed)
		g.refusesReads(i)
	}
	g.awaitReady(0)
}

func TestAnUnsignedFormatOfTheFounderEndsNoAddedCores(t *testing.T) {
	for name, blackout := range map[string]bool{"after a stop": false, "after a blackout": true} {
		virtual.Run(t, name, func(t *testing.T) {
			g := newGrown(t)
			receiver := g.startReceiverIn("", g.addresses...)
			for range 2 {
				g.stop(0, 1, 2)
				if blackout {
					g.disks[1].PowerCut()
					g.disks[2].PowerCut()
				}
				g.formatByMistake()
				g.stop(0)
				g.startFounder(emptied)
				for i := range g.cores {
					g.awaitReady(i)
				}
				g.submit(g.dial(), 1, 10)
				g.check(0, 1)
				g.checkNode(receiver.Addr(), 1)
			}
		})
	}
}

func TestASignedFormatEndsCoresThatDispute(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0, 1, 2)
		g.formatByMistake()
		g.stop(0)
		g.startFounder(func(disk *faultfs.Memory, id store.Identity) error {
			defer g.sign(0)
			return store.Format(disk, dataDir, id)
		})
		g.awaitWaiting(1, ended)
		g.awaitWaiting(2, ended)
		g.awaitReady(0)
	})
}

func TestAnAbandonedRestoreEndsNoHistoryThatAnEarlierReleaseHasFoundedSince(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, dir := newCluster(t, 3), t.TempDir()
		client := c.dial()
		c.submit(client, 3, 10)
		client.Close()
		backup := c.backUp()
		restoreAll := func() {
			c.stop(0, 1, 2)
			for i := range c.cores {
				c.restore(backup, i)
			}
			for i := range c.cores {
				c.awaitReady(i)
			}
		}
		restoreAll()
		receiver := c.startReceiverIn(dir, c.addresses...)
		c.checkNode(receiver.Addr(), 1)
		c.must(receiver.Close())

		restoreAll()
		c.stop(0, 1, 2)
		for i, disk := range c.disks { // That release knows no manifest.
			id := store.Identity{Cluster: c.authority.Cluster(), Core: record.Core(i), Cores: 3}
			log, _, err := store.Open(store.Config{FS: disk, Dir: dataDir, MarkDir: markDir, Identity: id})
			c.must(err)
			charter := log.Charter()
			charter.Manifest = record.Manifest{}
			c.must(log.SetCharter(charter))
			c.must(log.Close())
		}
		c.start(0)
		c.start(1)
		client = c.dial()
		c.submit(client, 3, 10)

		receiver = c.startReceiverIn(dir, c.addresses...)
		time.Sleep(5 * stream.Promise)
		c.awaitWaiting(0, disputed)
		c.start(2)
		c.submit(client, 3, 10)
		c.checkNode(receiver.Addr(), 1)

		c.must(receiver.Close())
		c.stop(0, 1, 2)
		c.start(0)
		c.start(1)
		c.checkNode(c.startReceiverIn(dir, c.addresses...).Addr(), 1)
	})
}

func TestNoCoreDisputesAFormatThatHasAddedCoresOfItsOwn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0, 1, 2)
		g.formatByMistake()
		g.seat(3)
		g.cores = append(g.cores, g.startAdded(3))
		g.awaitWaiting(1, ended)
		g.awaitWaiting(2, ended)
	})
}

func TestAFounderThatWasEmptyAndHasFallenSilentAllowsNoAppeal(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0, 1, 2)
		g.startFounder(func(disk *faultfs.Memory, id store.Identity) error { return store.Format(disk, dataDir, id) })
		g.awaitReady(0)
		g.cores[1] = g.startAdded(1)
		g.awaitWaiting(1, disputed)
		g.stop(0)
		g.startFounder(emptied)
		g.awaitWaiting(1, "and added-2 may hold it")
		time.Sleep(2 * stream.Promise)
		g.stop(0)
		time.Sleep(2 * stream.Promise)
		g.cores[2] = g.startAdded(2)
		time.Sleep(2 * stream.Promise)
		g.awaitWaiting(1, "core-1 may hold it")
	})
}

func TestADisputeOutlastsARestart(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := grown{cluster: newCluster(t, 1)} // It has no client, which would pass the word on.
		g.seat(1)
		g.cores = append(g.cores, g.startAdded(1))
		g.awaitReady(1)
		g.awaitStored(1)
		g.stop(0, 1)
		g.startFounder(func(disk *faultfs.Memory, id store.Identity) error { return store.Format(disk, dataDir, id) })
		g.awaitReady(0)
		g.cores[1] = g.startAdded(1)
		g.awaitWaiting(1, disputed)
		g.stop(0, 1)
		g.cores[1] = g.startAdded(1)
		time.Sleep(stream.Promise)
		if waiting := g.cores[1].Status().GetWaitingFor(); !strings.Contains(waiting, disputed) {
			t.Errorf("the core waits for %q", waiting)
		}
	})
}
