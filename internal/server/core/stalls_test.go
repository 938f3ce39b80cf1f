package core_test

import (
	"sync"
	"syscall"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestEveryCoreOwnsUpWhenHungDisksStopTheCommits(t *testing.T) {
	t.Parallel() // in real time, since a hook holds its disk's mutex
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 1, 10)
	hung := make(chan struct{})
	release := sync.OnceFunc(func() { close(hung) })
	defer release()
	for _, disk := range c.disks[1:] {
		disk.SetHook(func(faultfs.Op, string) error { <-hung; return nil })
	}
	committed := make(chan error, 1)
	go func() {
		_, err := client.Submit(c.ctx, []byte("during"))
		committed <- err
	}()
	c.awaitWaiting(0, "with none decided")
	for i := 1; i < 3; i++ {
		c.awaitWaiting(i, "the disk hangs")
		if health.Votes(c.cores[i].Status().GetAgreement()) {
			t.Errorf("core %d counts as voting", i)
		}
	}
	release()
	c.must(<-committed)
	for i := range 3 {
		c.awaitReady(i)
	}
}

func TestDisksThatAreAllSlowStillCommit(t *testing.T) {
	t.Parallel() // in real time, since a hook holds its disk's mutex
	c := newCluster(t, 3)
	client := c.dial()
	for _, disk := range c.disks {
		defer disk.SetHook(nil)
		disk.SetHook(func(op faultfs.Op, _ string) error {
			if op == faultfs.OpSync {
				time.Sleep(stream.DeliveryDeadline * 3 / 2)
			}
			return nil
		})
	}
	c.submit(client, 1, 10)
	c.submit(client, 1, 10)
}

func TestALeaderThatHasLostTheOthersNoLongerClaimsToLead(t *testing.T) {
	virtual.Test(t, testALeaderThatHasLostTheOthersNoLongerClaimsToLead)
}

func testALeaderThatHasLostTheOthersNoLongerClaimsToLead(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.leader()
	for i, disk := range c.disks {
		if i != leader { // a crash, with no handover
			disk.SetHook(func(faultfs.Op, string) error { return syscall.EIO })
		}
	}
	c.await(leader, "it knows no leader", func(s *v1.NodeStatus) bool {
		return s.GetWaitingFor() != "" && !s.GetAgreement().GetLeading() && s.GetAgreement().GetLeader() == ""
	})
}
