package core_test

// Formats and restores that know nothing of the cores which were added.

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs/faultfs"
	"tidewater.example/tidewater/internal/virtual"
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
		g.await(0, "the new core votes", func(*v1.NodeStatus) bool { return g.cores[0].Seats().Seats[i].Role == facts.Voter })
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
	list.Seats[i] = facts.Seat{Name: fmt.Sprint("added-", i), Ticket: uint64(i), Address: g.addresses[i], Role: facts.Learner}
	g.must(g.cores[0].Decide(g.ctx, facts.Reseat{Cores: list}))
}

func (g grown) startAdded(i int) *core.Core {
	file, err := g.authority.Issue(identity.Request{Name: fmt.Sprint("added-", i), Role: identity.Core, Seat: identity.Seat{Place: record.Core(i), Ticket: uint64(i)}})
	g.must(err)
	credentials, err := identity.Parse(file)
	g.must(err)
	started, err := core.Start(g.ctx, core.Config{
		Node:  node.Config{Credentials: credentials, Advertise: g.addresses[i], Network: g.net},
		Cores: g.addresses, DataDir: dataDir, MarkDir: markDir, FS: g.disks[i],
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
}

func (g grown) restored(disk *faultfs.Memory, id store.Identity) error {
	disk.Replace("/backup", g.backup)
	_, err := store.Restore(disk, "/backup", dataDir, id)
	return err
}

func emptied(*faultfs.Memory, store.Identity) error { return nil }

func TestAddedCoresThatMissedARestoreStopWhenTheyHearOfIt(t *testing.T) {
	virtual.Test(t, testAddedCoresThatMissedARestoreStopWhenTheyHearOfIt)
}

func testAddedCoresThatMissedARestoreStopWhenTheyHearOfIt(t *testing.T) {
	g := newGrown(t)
	g.stop(0, 1, 2)
	began := time.Now()
	g.startFounder(g.restored)
	if g.awaitReady(0); time.Since(began) < stream.Promise/2 {
		t.Error("the founder has not listened for other cores")
	}
	for i := 1; i < 3; i++ {
		g.cores[i] = g.startAdded(i)
	}
	for i := 1; i < 3; i++ {
		g.awaitWaiting(i, "goes on without this core")
		g.refusesReads(i)
	}
	g.awaitReady(0)

	// The restore was a mistake, and the others still have all.
	g.stop(0)
	g.startFounder(emptied)
	for i := range g.cores {
		g.awaitReady(i)
	}
	g.submit(g.dial(), 1, 10)
	g.check(0, 1)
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
	g.awaitWaiting(1, "the backup has added-1 as a learner")

	g.stop(0)
	g.startFounder(g.restored)
	g.awaitReady(1)
	g.check(1, 1)
}
