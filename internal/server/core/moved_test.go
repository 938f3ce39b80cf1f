package core_test

// Cores whose addresses the log and the configuration disagree on.

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

// listAddresses has the log name the cores' addresses, as after any change of them.
func (c *cluster) listAddresses() {
	list := c.cores[0].Seats()
	list.Generation++
	for i, address := range c.addresses {
		list.Seats[i].Address = address
	}
	c.must(c.cores[0].Decide(c.ctx, metadata.Reseat{Cores: list}))
	c.submit(c.dial(), 1, 10)
}

// firstLine is a log that tells when it is first written to.
type firstLine chan struct{}

func (l firstLine) Write(line []byte) (int, error) {
	select {
	case l <- struct{}{}:
	default:
	}
	return len(line), nil
}

func TestAnEmptiedFounderWaitsToBeToldItsAddress(t *testing.T) {
	virtual.Test(t, testAnEmptiedFounderWaitsToBeToldItsAddress)
}

func testAnEmptiedFounderWaitsToBeToldItsAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.listAddresses()
	for i := range c.cores {
		c.check(i, 1)
	}
	c.stop(0, 1, 2)
	c.disks[2].Replace(dataDir, nil)
	c.startUnplaced(2, 0, 1)
}

func TestAnEmptiedFounderTakesNoEmptyCoresWordThatTheListIsUnchanged(t *testing.T) {
	virtual.Test(t, testAnEmptiedFounderTakesNoEmptyCoresWordThatTheListIsUnchanged)
}

func testAnEmptiedFounderTakesNoEmptyCoresWordThatTheListIsUnchanged(t *testing.T) {
	c := newCluster(t, 5)
	c.listAddresses()
	for i := range c.cores {
		c.check(i, 1)
	}
	c.stop(0, 1, 2, 3, 4)
	c.disks[0].Replace(dataDir, nil)
	c.disks[4].Replace(dataDir, nil)
	c.start(0)
	c.startUnplaced(4, 1, 2, 3)
}

func TestAFounderThatMissedTheFirstChangeAsksForItsAddress(t *testing.T) {
	virtual.Test(t, testAFounderThatMissedTheFirstChangeAsksForItsAddress)
}

func testAFounderThatMissedTheFirstChangeAsksForItsAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.stop(2)
	c.listAddresses()
	c.check(0, 1)
	c.check(1, 1)
	c.stop(0, 1)
	c.startUnplaced(2, 0, 1)
}

// startUnplaced starts a founder with only two addresses, and once that waits, the others.
func (c *cluster) startUnplaced(i int, others ...int) {
	config, logged, started := c.config(i), make(firstLine, 1), make(chan error, 1)
	config.Cores, config.Node.Logger = c.addresses[:2], slog.New(slog.NewTextHandler(logged, nil))
	var unplaced *core.Core
	go func() {
		var err error
		unplaced, err = core.Start(c.ctx, config)
		started <- err
	}()
	select {
	case err := <-started:
		c.t.Fatalf("before any core could tell its address, its start has ended with %v", err)
	case <-logged:
	}
	for _, other := range others {
		c.start(other)
	}
	c.must(<-started)
	c.cores[i] = unplaced
	c.awaitReady(i)
	c.check(i, 1)
}

func TestARestoreFindsCoresThatWereMovedSinceTheBackup(t *testing.T) {
	virtual.Test(t, testARestoreFindsCoresThatWereMovedSinceTheBackup)
}

func testARestoreFindsCoresThatWereMovedSinceTheBackup(t *testing.T) {
	c := newCluster(t, 3)
	c.listAddresses()
	backup := c.backUp()
	// One has a new address, and another has taken over its former one.
	host, _, _ := net.SplitHostPort(c.addresses[1])
	listener, err := c.net.Listen(net.JoinHostPort(host, "0"))
	c.must(err)
	c.stop(0, 1, 2)
	c.addresses = []string{c.addresses[0], listener.Addr().String(), c.addresses[1]}
	c.must(listener.Close())
	for i := range c.disks {
		config := c.config(i)
		config.Node.Listen, config.Node.Advertise = c.addresses[i], c.addresses[i]
		c.draftFrom(backup, i)
		c.cores[i], err = core.Start(c.ctx, config)
		c.must(err)
	}
	c.found(c.addresses...)
	for i := range c.cores {
		c.awaitReady(i)
	}
	c.submit(c.dial(), 1, 10)
	for i := range c.cores {
		c.check(i, 1)
	}
	c.publish(c.dial(), uint64(len(c.committed)), []byte("state"))
	c.awaitSnapshot(uint64(len(c.committed)))

	// The addresses outlast a change of the list, and a refill.
	list := c.cores[0].Seats()
	list.Generation++
	c.must(c.cores[0].Decide(c.ctx, metadata.Reseat{Cores: list}))
	c.stop(1)
	c.disks[1].Replace(dataDir, nil)
	c.start(1)
	c.awaitReady(1)
	for i, address := range c.addresses {
		if listed := c.cores[1].Seats().Seats[i].Address; listed != address {
			t.Errorf("core %d is at %s, and listed at %s", i, address, listed)
		}
	}
}

func TestAFounderThatMissedASwapTakesItsOwnAddress(t *testing.T) {
	virtual.Test(t, testAFounderThatMissedASwapTakesItsOwnAddress)
}

func testAFounderThatMissedASwapTakesItsOwnAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.stop(2)
	c.listAddresses()
	c.check(0, 1)
	c.check(1, 1)
	// The address at its place is in use, so it can start only once it has been told its own.
	config := c.config(2)
	config.Cores = []string{c.addresses[2], c.addresses[1], c.addresses[0]}
	started, err := core.Start(c.ctx, config)
	for ; err != nil && c.ctx.Err() == nil; started, err = core.Start(c.ctx, config) {
		time.Sleep(50 * time.Millisecond)
	}
	c.must(err)
	c.cores[2] = started
	c.awaitReady(2)
	c.check(2, 1)
}

func TestAnEmptiedFounderTakesNoOtherCoresAddress(t *testing.T) {
	virtual.Test(t, testAnEmptiedFounderTakesNoOtherCoresAddress)
}

func testAnEmptiedFounderTakesNoOtherCoresAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.listAddresses()
	for i := range c.cores {
		c.check(i, 1)
	}
	c.stop(0, 1, 2)
	c.disks[1].Replace(dataDir, nil)
	// Once the list is in the log, the order of the configured addresses means nothing.
	config := c.config(1)
	config.Cores = []string{c.addresses[1], c.addresses[2], c.addresses[0]}
	starting, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	var failure error
	if emptied, err := core.Start(starting, config); err == nil {
		if got := emptied.Status().GetAddress(); got != c.addresses[1] {
			failure = fmt.Errorf("it listens at %s, and its address is %s", got, c.addresses[1])
		}
		c.must(emptied.Close())
	}
	c.must(failure)
	c.start(0)
	c.start(2)
	emptied, err := core.Start(c.ctx, config)
	c.must(err)
	c.cores[1] = emptied
	c.awaitReady(1)
}
