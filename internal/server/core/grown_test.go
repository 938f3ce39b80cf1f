package core_test

// Formats and restores that know nothing of the cores which were added.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// grown is a cluster that was founded with one core, and has three.
type grown struct {
	*cluster
	// backup is from before it grew.
	backup faultfs.Snapshot
}

func newGrown(t *testing.T) grown {
	g := grown{cluster: newCluster(t, 1)}
	g.submit(g.dial(), 1, 10)
	g.backup = g.backUp()
	for i := 1; i < 3; i++ {
		g.seat(i)
		g.cores = append(g.cores, g.startAdded(i))
		g.awaitReady(i)
		g.await(0, "the new core votes", func(*v1.NodeStatus) bool { return g.cores[0].Seats().Seats[i].Role == metadata.Voter })
	}
	g.submit(g.dial(), 1, 10)
	for i := range g.cores {
		g.check(i, 1)
	}
	return g
}

// seat puts the next core on the list, and gives it an empty disk.
func (g grown) seat(i int) {
	listener, err := g.net.Listen(fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(250), rand.IntN(250), 1+i))
	g.must(err)
	g.addresses = append(g.addresses, listener.Addr().String())
	g.must(listener.Close())
	g.disks = append(g.disks, faultfs.NewMemory(rand.New(rand.NewPCG(1, uint64(i)))))
	list := g.cores[0].Seats()
	list.Generation++
	list.Seats[i] = metadata.Seat{Name: fmt.Sprint("added-", i), Ticket: uint64(i), Address: g.addresses[i], Role: metadata.Learner}
	g.must(g.cores[0].Decide(g.ctx, metadata.Reseat{Cores: list}))
}

func (g grown) startAdded(i int) *core.Core { return g.startAddedRetaining(i, store.Retention{}) }

func (g grown) startAddedRetaining(i int, retain store.Retention) *core.Core {
	file, err := g.authority.Issue(identity.Request{Name: fmt.Sprint("added-", i), Role: identity.Core, Seat: identity.Seat{Place: record.Core(i), Ticket: uint64(i)}})
	g.must(err)
	credentials, err := identity.Parse(file)
	g.must(err)
	started, err := core.Start(g.ctx, core.Config{
		Node:  node.Config{Credentials: credentials, Advertise: g.addresses[i], Network: g.net, DataDir: g.t.TempDir()},
		Cores: g.addresses, DataDir: dataDir, MarkDir: markDir, FS: g.disks[i], Retain: retain,
	})
	g.must(err)
	return started
}

// startFounder gives the first core, which is down, what fill puts in an empty folder, and starts it.
func (g grown) startFounder(fill func(*faultfs.Memory, store.Identity) error) {
	config := g.config(0)
	config.Cores = g.addresses[:1]
	g.disks[0].Replace(dataDir, nil)
	g.must(fill(g.disks[0], store.Identity{Cluster: config.Node.Credentials.Cluster(), Cores: 1}))
	var err error
	g.cores[0], err = core.Start(g.ctx, config)
	g.must(err)
	g.tryFounding()
}

func (g grown) restored(disk *faultfs.Memory, id store.Identity) error {
	disk.Replace("/backup", g.backup)
	_, err := restoretest.Restore(disk, "/backup", dataDir, id)
	g.founding = true
	return err
}

func emptied(*faultfs.Memory, store.Identity) error { return nil }

func TestAddedCoresThatMissedARestoreStopWhenTheyHearOfIt(t *testing.T) {
	virtual.Test(t, testAddedCoresThatMissedARestoreStopWhenTheyHearOfIt)
}

func testAddedCoresThatMissedARestoreStopWhenTheyHearOfIt(t *testing.T) {
	g := newGrown(t)
	g.stop(0, 1, 2)
	g.startFounder(g.restored)
	g.awaitReady(0)
	for i := 1; i < 3; i++ {
		g.cores[i] = g.startAdded(i)
	}
	for i := 1; i < 3; i++ {
		g.awaitWaiting(i, "goes on without this core")
		g.refusesReads(i)
	}
	g.awaitReady(0)
}

const ended = "goes on without this core"

// startBothAdded returns once the added cores are ready, or have ended. It reports whether both have.
func (g grown) startBothAdded() (bothEnded bool) {
	g.cores[1], g.cores[2] = g.startAdded(1), g.startAdded(2)
	bothEnded = true
	for i := 1; i < 3; i++ {
		g.await(i, "it goes on, or says why not", func(s *v1.NodeStatus) bool {
			return s.GetWaitingFor() == "" || strings.Contains(s.GetWaitingFor(), ended)
		})
		bothEnded = bothEnded && g.cores[i].Status().GetWaitingFor() != ""
	}
	return bothEnded
}

func TestCoresThatMissedARestoreStayStoppedAfterARestart(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0, 1, 2)
		g.startFounder(g.restored)
		g.awaitReady(0)
		g.cores[1] = g.startAdded(1)
		g.awaitWaiting(1, ended)

		// The third core hears of it only from the second, and an empty founder changes nothing.
		g.stop(1, 0)
		g.startFounder(emptied)
		if !g.startBothAdded() {
			t.Fatal("a core of the undone history is ready again")
		}

		// The restore was a mistake, and the others still have all.
		g.stop(0, 1, 2)
		g.backup = g.disks[1].Snapshot(dataDir)
		g.draftFrom(g.backup, 1)
		g.draftFrom(g.backup, 2)
		g.startFounder(g.restored)
		g.cores[1], g.cores[2] = g.startAdded(1), g.startAdded(2)
		for i := range g.cores {
			g.awaitReady(i)
		}
		g.submit(g.dial(), 1, 10)
		g.check(0, 1)
	})
}

// The old side never reaches a core of the new history in these.
func TestWhoeverHasSeenARestoreStopsTheCoresThatMissedIt(t *testing.T) {
	for name, meet := range map[string]func(g grown) (afterwards func()){
		"a receiver": func(g grown) func() {
			receiver := g.startReceiverIn("", g.addresses...)
			g.awaitEpoch(receiver, g.cores[0].Status().GetEpoch())
			return func() {}
		},
		"a receiver that has restarted": func(g grown) func() {
			dir := g.t.TempDir()
			receiver := g.startReceiverIn(dir, g.addresses[0])
			g.awaitEpoch(receiver, g.cores[0].Status().GetEpoch())
			g.must(receiver.Close())
			return func() { g.startReceiverIn(dir, g.addresses[1]) }
		},
		"a client": func(g grown) func() {
			client := g.dial()
			_, err := client.Submit(g.ctx, []byte("in the new history"))
			g.must(err)
			return func() {
				brief, cancel := context.WithTimeout(g.ctx, 5*stream.DeliveryDeadline)
				defer cancel()
				if index, err := client.Submit(brief, []byte("to the old side")); err == nil {
					g.t.Errorf("the old side has acknowledged index %d", index)
				}
			}
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			g := newGrown(t)
			g.stop(0, 1, 2)
			g.startFounder(g.restored)
			g.awaitReady(0)
			afterwards := meet(g)
			g.stop(0)
			g.startBothAdded()
			afterwards()
			for i := 1; i < 3; i++ {
				g.awaitWaiting(i, ended)
				g.refusesReads(i)
			}
		})
	}
}

func TestARestoreThatIsNotFoundedStopsNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0)
		g.backup = g.disks[0].Snapshot(dataDir) // It lists all three.
		g.startFounder(g.restored)
		receiver := g.startReceiverIn("", g.addresses...)
		g.awaitWaiting(0, "empty its data folder")
		time.Sleep(2 * stream.DeliveryDeadline)
		g.submit(g.dial(), 1, 10)
		g.checkNode(receiver.Addr(), 1)

		g.stop(0)
		g.startFounder(emptied)
		g.awaitReady(0)
		g.check(0, 1)
	})
}

func TestAFormatOfTheOnlyFounderWaitsForTheAuthority(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0)
		g.startFounder(func(disk *faultfs.Memory, id store.Identity) error { return store.Format(disk, dataDir, id) })
		g.awaitWaiting(0, "tidewater found")
		time.Sleep(2 * stream.DeliveryDeadline)
		g.submit(g.dial(), 1, 10)
		g.check(1, 1)

		if founded := g.found(g.addresses...); !founded.Signed || !slices.Equal(founded.Ended, []string{"added-1", "added-2"}) {
			t.Errorf("it came to %+v", founded)
		}
		g.awaitReady(0)
	})
}

func TestAnUnsignedFormatOfTheFounderEndsNoAddedCores(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0, 1, 2)
		g.startFounder(func(disk *faultfs.Memory, id store.Identity) error { return store.Format(disk, dataDir, id) })
		time.Sleep(5 * stream.DeliveryDeadline)
		if g.startBothAdded() {
			t.Fatal("the cores that have every command have stopped for good")
		}
		g.submit(g.dial(), 1, 10)
		g.check(1, 1)
	})
}

func TestAFoundingSaysThatALearnersRestoreDoesNotCount(t *testing.T) {
	virtual.Test(t, testAFoundingSaysThatALearnersRestoreDoesNotCount)
}

func testAFoundingSaysThatALearnersRestoreDoesNotCount(t *testing.T) {
	g := grown{cluster: newCluster(t, 1)}
	g.seat(1)
	g.submit(g.dial(), 1, 10)
	g.backup = g.backUp()
	g.stop(0)
	g.startFounder(emptied)
	g.must(g.restored(g.disks[1], store.Identity{Cluster: g.config(0).Node.Credentials.Cluster(), Core: 1, Cores: 1}))
	g.cores = append(g.cores, g.startAdded(1))
	_, err := g.operator().Found(g.ctx, g.authorityFolder(), g.addresses, stream.DeliveryDeadline, refuse)
	if !strings.Contains(fmt.Sprint(err), "the backup has added-1 as a learner") {
		t.Fatalf("got %v", err)
	}

	g.stop(0)
	g.startFounder(g.restored)
	g.awaitReady(1)
	g.check(1, 1)
}
