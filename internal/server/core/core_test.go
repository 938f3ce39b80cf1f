package core_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.uber.org/goleak"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestEverySizeCommitsAndRestarts(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5, 7} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			c := newCluster(t, size)
			client := c.dial()
			c.submit(client, 500, 100)
			for i := range size {
				c.must(c.cores[i].Close())
				c.disks[i].PowerCut()
			}
			for i := range size {
				c.start(i)
			}
			c.submit(client, 3, tidewater.MaxCommandBytes-10)
			for i := range size {
				c.check(i, 1)
			}
		})
	}
}

// In virtual time computing takes no time, and the race detector's run has one thread. This judges answers only.
func TestCoresAgreeOnTheRealClockWithSeveralThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	c := newCluster(t, 3)
	client := c.dial()
	for i := range 3 {
		c.submit(client, 200, 1000)
		c.stop(i)
		c.submit(client, 200, 1000)
		c.disks[i].PowerCut()
		c.start(i)
		c.awaitReady(i)
	}
	for i := range 3 {
		c.check(i, 1)
	}
}

func TestPlainRestartNeedsOnlyAMajority(t *testing.T) {
	virtual.Test(t, testPlainRestartNeedsOnlyAMajority)
}

func testPlainRestartNeedsOnlyAMajority(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 10, 10)
	for i := range 3 {
		c.must(c.cores[i].Close())
	}
	c.start(0)
	c.awaitWaiting(0, "start or reconnect core-2, core-3")
	c.start(1)
	c.submit(client, 10, 10)
	c.check(0, 1)
}

func TestEmptyDiskWaitsForEnoughCores(t *testing.T) {
	virtual.Test(t, testEmptyDiskWaitsForEnoughCores)
}

func testEmptyDiskWaitsForEnoughCores(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 10, 10)
	c.must(c.cores[1].Close())
	c.must(c.cores[2].Close())
	c.disks[2].Replace(dataDir, nil)
	c.start(2)
	c.awaitWaiting(2, "start or reconnect core-2,")
	if c.cores[2].Status().GetAgreement().GetVoting() {
		t.Fatal("an empty disk votes on the word of one core")
	}
	c.start(1)
	c.awaitReady(2)
	c.must(c.cores[0].Close())
	c.submit(client, 10, 10)
	c.check(2, 1)
}

func TestEmptyFoldersFoundNothing(t *testing.T) {
	virtual.Test(t, testEmptyFoldersFoundNothing)
}

func testEmptyFoldersFoundNothing(t *testing.T) {
	c := newCluster(t, 3)
	for i := range 3 {
		c.must(c.cores[i].Close())
		c.disks[i].Replace(dataDir, nil)
	}
	for i := range 3 {
		c.start(i)
	}
	c.awaitWaiting(0, "only 0 cores have whole logs")
}

func TestCoreFarBehindFetchesBlocks(t *testing.T) {
	virtual.Test(t, testCoreFarBehindFetchesBlocks)
}

func testCoreFarBehindFetchesBlocks(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 10, 10)
	c.must(c.cores[2].Close())
	c.submit(client, 1200, 64<<10) // more than the others keep in memory
	c.start(2)
	c.must(c.cores[0].Close())
	c.submit(client, 10, 10)
	c.check(2, 1)
}

func TestDamagedHistoryIsRepaired(t *testing.T) {
	virtual.Test(t, testDamagedHistoryIsRepaired)
}

func testDamagedHistoryIsRepaired(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 200, 1000)
	c.check(2, 1)
	c.must(c.cores[2].Close())
	files := c.disks[2].Snapshot(dataDir)
	spoiled := 0
	for _, content := range files {
		if at := bytes.Index(content, c.findable(100)); at >= 0 {
			content[at+10] ^= 1
			spoiled++
		}
	}
	if spoiled == 0 {
		t.Fatal("found nothing to spoil")
	}
	c.disks[2].Replace(dataDir, files)
	c.start(2)
	c.submit(client, 10, 10)
	c.check(2, 1)
}

func TestHangingDiskOfTheLeaderHoldsNothingUp(t *testing.T) {
	virtual.Test(t, testHangingDiskOfTheLeaderHoldsNothingUp)
}

func testHangingDiskOfTheLeaderHoldsNothingUp(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	release := make(chan struct{})
	defer close(release)
	c.disks[c.leader()].SetHook(func(faultfs.Op, string) error { <-release; return nil })
	c.submit(client, 100, 100)
}

func TestFailedSyncStopsTheCore(t *testing.T) {
	virtual.Test(t, testFailedSyncStopsTheCore)
}

func testFailedSyncStopsTheCore(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	victim := c.leader()
	c.disks[victim].SetHook(func(op faultfs.Op, _ string) error {
		if op == faultfs.OpSync {
			return syscall.EIO
		}
		return nil
	})
	c.submit(client, 100, 100)
	if err := c.cores[victim].Wait(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the core ended with %v, want the disk's error", err)
	}
	c.disks[victim].SetHook(nil)
	c.disks[victim].PowerCut()
	c.start(victim)
	c.check(victim, 1)
}

func TestLowDiskRefusesUntilThereIsSpace(t *testing.T) {
	virtual.Test(t, testLowDiskRefusesUntilThereIsSpace)
}

func testLowDiskRefusesUntilThereIsSpace(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 10, 10)
	for i := range 3 {
		c.disks[i].SetCapacity(100 << 20)
		c.awaitWaiting(i, "too little disk")
	}
	if _, err := client.Submit(c.ctx, []byte("refused")); !errors.Is(err, tidewater.ErrRefused) || !strings.Contains(err.Error(), "disk") {
		t.Fatalf("got %v, want a refusal that names the disk", err)
	}
	late := c.dial() // as a publisher must, to free the disks
	if _, err := late.Submit(c.ctx, []byte("refused")); late.ID() == 0 || !errors.Is(err, tidewater.ErrRefused) {
		t.Fatalf("a new client has the id %d, and got %v", late.ID(), err)
	}
	for i := range 3 {
		c.disks[i].SetCapacity(100 << 30)
	}
	for i := range 3 {
		c.awaitReady(i)
	}
	c.submit(c.dial(), 10, 10)
	c.check(0, 1)
}

func TestCloseHandsLeadershipOver(t *testing.T) {
	virtual.Test(t, testCloseHandsLeadershipOver)
}

func testCloseHandsLeadershipOver(t *testing.T) {
	c := newCluster(t, 3)
	c.submit(c.dial(), 10, 10)
	old := c.leader()
	c.must(c.cores[old].Close())
	if last := c.cores[old].Status().GetAgreement(); last.GetLeading() {
		t.Fatalf("the core still led when it stopped: %v", last)
	}
}

func TestBadConfigNamesTheCause(t *testing.T) {
	virtual.Test(t, testBadConfigNamesTheCause)
}

func testBadConfigNamesTheCause(t *testing.T) {
	c := newCluster(t, 3)
	for want, change := range map[string]func(*core.Config){
		"the cluster has 3 cores": func(config *core.Config) { config.Cores, config.DataDir = config.Cores[:2], "/other" },
		"not for a core":          func(config *core.Config) { config.Node.Credentials = c.authority.Credentials(identity.Receiver, "r") },
		"in use":                  func(*core.Config) {},
	} {
		config := c.config(0)
		change(&config)
		if _, err := core.Start(c.ctx, config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}

	c.must(c.cores[0].Close())
	c.addresses = slices.Clone(c.addresses)
	c.addresses[1], c.addresses[2] = c.addresses[2], c.addresses[1]
	c.must(c.cores[2].Close())
	c.start(0)
	c.await(0, "it names the wrong order", func(s *v1.NodeStatus) bool {
		return strings.Contains(s.GetAgreement().GetCores()[2].GetError(), "wrong order")
	})
}
