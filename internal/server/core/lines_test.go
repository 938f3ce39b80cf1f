package core_test

// Lines of snapshots, as publishers and operators meet them at any core.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

// publisher publishes at one core only.
func (c *cluster) publisher(i int) func(application string, index uint64, state string) error {
	p := publish.Publisher{Credentials: c.authority.Credentials(identity.Client, "publisher"), Cores: c.addresses[i : i+1], Network: c.net}
	return func(application string, index uint64, state string) error {
		_, err := p.Publish(c.ctx, application, subscribe.Position(c.after(index)), strings.NewReader(state))
		return err
	}
}

func (c *cluster) lineAdmin(i int, role identity.Role) tidewaterv1connect.SnapshotAdminServiceClient {
	client := transport.HTTPClient(c.authority.Credentials(role, "keeper-of-lines"), c.net, identity.Core)
	c.t.Cleanup(client.CloseIdleConnections)
	return tidewaterv1connect.NewSnapshotAdminServiceClient(client, "https://"+c.addresses[i])
}

// awaitLines waits until every core lists the lines so. A star marks those that hold back trims.
func (c *cluster) awaitLines(want string) {
	c.t.Helper()
	for i := range c.cores {
		c.await(i, "its lines are "+want, func(s *v1.NodeStatus) bool {
			var words []string
			for _, line := range s.GetSnapshotLines() {
				words = append(words, line.GetApplication()+map[bool]string{true: "*"}[line.GetHoldsTrims()])
				for _, kept := range line.GetSnapshots() {
					words = append(words, fmt.Sprint(kept.GetIndex()))
				}
			}
			return strings.Join(words, " ") == want && s.GetWaitingFor() == ""
		})
	}
}

func (c *cluster) wantState(i int, application, want string) {
	c.t.Helper()
	got, _, err := c.firstCommand(c.addresses[i], tidewater.Position{}, func(r tidewater.Reader, restore tidewater.RestoreFunc) tidewater.Reader {
		return r.ForApplication(application).FromSnapshot(restore)
	})
	if c.must(err); string(got) != want {
		c.t.Errorf("core %d gives %s the state %q, want %q", i, application, got, want)
	}
}

func (c *cluster) snapshotFiles(i int) (count int) {
	for name := range c.disks[i].Snapshot(dataDir) {
		if strings.HasSuffix(name, ".snapshot") {
			count++
		}
	}
	return count
}

func TestOneOfTwoStatesAtAnIndexWinsAndTheLoserIsTold(t *testing.T) {
	virtual.Test(t, testOneOfTwoStatesAtAnIndexWinsAndTheLoserIsTold)
}

func testOneOfTwoStatesAtAnIndexWinsAndTheLoserIsTold(t *testing.T) {
	c := newCluster(t, 3)
	c.submit(c.dial(), 9, 1)
	publishers := []func(string, uint64, string) error{c.publisher(0), c.publisher(1)}
	for index := uint64(1); index <= 8; index++ {
		var answers [2]error
		var group sync.WaitGroup
		for i, publish := range publishers {
			group.Go(func() { answers[i] = publish("locks", index, fmt.Sprint("state ", i)) })
		}
		group.Wait()
		winner := slices.Index(answers[:], nil)
		if winner < 0 {
			t.Fatalf("at index %d neither wins: %v", index, answers)
		}
		state := fmt.Sprint("state ", winner)
		if lost, told := errors.AsType[*tidewater.SnapshotConflictError](answers[1-winner]); !told || lost.Winner.Hash != sha256.Sum256([]byte(state)) {
			t.Fatalf("at index %d the answers are %v", index, answers)
		}
		c.awaitSnapshot(index)
		c.wantState(2, "locks", state)
	}
}

func TestATrimAndAFirstSnapshotAreNeverBothGranted(t *testing.T) {
	virtual.Test(t, testATrimAndAFirstSnapshotAreNeverBothGranted)
}

func testATrimAndAFirstSnapshotAreNeverBothGranted(t *testing.T) {
	c := newCluster(t, 3)
	client, publish, admin := c.dial(), c.publisher(0), c.lineAdmin(1, identity.Operator)
	for range 8 {
		c.submitApart(client, 2)
		last := uint64(len(c.committed))
		var published, trimmed error
		var group sync.WaitGroup
		group.Go(func() { published = publish("locks", last-1, "state") })
		group.Go(func() { trimmed = c.trim(last+1, false) })
		group.Wait()
		_, behind := errors.AsType[*tidewater.TrimmedError](published)
		if published == nil && trimmed != nil {
			for i := range c.cores {
				c.check(i, last)
			}
			_, err := admin.RetireLine(c.ctx, connect.NewRequest(&v1.RetireLineRequest{Application: "locks"}))
			c.must(err)
		} else if !behind || trimmed != nil {
			t.Fatalf("the publisher got %v, and the operator %v", published, trimmed)
		}
	}
}

func TestLinesHoldBackTrimsAndOutliveTheirDisks(t *testing.T) {
	virtual.Test(t, testLinesHoldBackTrimsAndOutliveTheirDisks)
}

func testLinesHoldBackTrimsAndOutliveTheirDisks(t *testing.T) {
	c := newCluster(t, 3)
	c.submitApart(c.dial(), 9)
	publish, admin := c.publisher(0), c.lineAdmin(1, identity.Operator)
	c.must(errors.Join(publish("counter", 2, "two"), publish("", 3, "three"), publish("", 4, "four"), publish("", 6, "six"), publish("", 8, "broken")))
	c.awaitLines(" 8 6 counter* 2")
	if err := c.trim(7, false); err == nil || !strings.Contains(err.Error(), `the line "counter"`) {
		t.Fatalf("trimming past a line: %v", err)
	}
	retire := connect.NewRequest(&v1.RetireLineRequest{Application: "counter"})
	if _, err := c.lineAdmin(1, identity.Client).RetireLine(c.ctx, retire); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Fatalf("a client retires a line: %v", err)
	}
	_, retired := admin.RetireLine(c.ctx, connect.NewRequest(&v1.RetireLineRequest{Application: "counter"}))
	_, named := admin.NameLine(c.ctx, connect.NewRequest(&v1.NameLineRequest{Application: "locks"}))
	_, withdrawn := admin.WithdrawSnapshot(c.ctx, connect.NewRequest(&v1.WithdrawSnapshotRequest{Application: "locks", Index: 8}))
	c.must(errors.Join(retired, named, withdrawn, c.trim(7, false)))
	c.awaitLines("locks* 6")
	c.wantState(2, "locks", "six")
	c.await(2, "it has removed the others", func(*v1.NodeStatus) bool { return c.snapshotFiles(2) == 1 })

	c.must(publish("locks", 8, "eight"))
	for i := range c.cores {
		c.stop(i)
		c.disks[i].Replace(dataDir, nil)
		c.start(i)
		c.awaitLines("locks* 8 6")
		if oldest := c.cores[i].Status().GetOldestIndex(); oldest != 7 || c.snapshotFiles(i) != 2 {
			t.Errorf("the replaced core %d is ready with a log from %d and %d snapshots", i, oldest, c.snapshotFiles(i))
		}
	}
	backup := c.backUp()
	c.stop(0, 1, 2)
	c.restore(backup, 0, 1, 2)
	c.awaitLines("locks* 8 6")
	c.wantState(1, "locks", "eight")
}

func TestABackupWithoutItsSnapshotIsRefused(t *testing.T) {
	virtual.Test(t, testABackupWithoutItsSnapshotIsRefused)
}

func testABackupWithoutItsSnapshotIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	c.submit(c.dial(), 3, 1)
	c.must(c.publisher(0)("locks", 2, "state"))
	c.stop(0)
	c.must(c.disks[0].Remove(fmt.Sprintf("%s/2-%x.snapshot", dataDir, sha256.Sum256([]byte("state")))))
	if _, err := restoretest.Backup(c.disks[0], dataDir, "/backup"); err == nil || !strings.Contains(err.Error(), "lacks the snapshot at index 2") {
		t.Errorf("backup says %v", err)
	}
	if report, err := store.Verify(c.disks[0], dataDir); err != nil || !errors.Is(report.Err(), store.ErrDamaged) {
		t.Errorf("verify says %v, %v", report.Err(), err)
	}
}

func TestAPublisherThatReturnsFreesAFullDisk(t *testing.T) {
	long.Test(t)
	virtual.Test(t, testAPublisherThatReturnsFreesAFullDisk)
}

func testAPublisherThatReturnsFreesAFullDisk(t *testing.T) {
	c := newCluster(t, 1)
	client := c.dial()
	c.submit(client, 1, 1)
	c.must(c.publisher(0)("locks", 1, "early"))
	for range 2 { // Each start begins a segment, and the first can go once the second has a checkpoint.
		c.stop(0)
		c.start(0)
		c.submit(client, 66, 1<<19)
	}
	c.backUp() // which waits for the log
	c.disks[0].Replace("/backup", nil)
	c.stop(0)
	config := c.config(0)
	config.Retain = store.Retention{Bytes: 1}
	c.disks[0].SetCapacity((512 + 50) << 20)
	var err error
	c.cores[0], err = core.Start(c.ctx, config)
	c.must(err)
	c.awaitWaiting(0, "too little disk")
	c.await(0, "it names the line", func(s *v1.NodeStatus) bool {
		return strings.Contains(strings.Join(s.GetWarnings(), ""), `the line "locks"`)
	})

	last := uint64(len(c.committed))
	_, err = c.dial().PublishSnapshotFor(c.ctx, "locks", c.after(last), strings.NewReader("late"))
	c.must(err)
	c.await(0, "retention has reached it", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == last+1 })
	c.awaitReady(0)
	c.submit(c.dial(), 1, 1)
}

func TestCommandsLeaveRoomForTheNextSnapshot(t *testing.T) {
	virtual.Test(t, testCommandsLeaveRoomForTheNextSnapshot)
}

func testCommandsLeaveRoomForTheNextSnapshot(t *testing.T) {
	c := newCluster(t, 1)
	client, state := c.dial(), randomState(8<<20)
	c.submit(client, 3, 1)
	c.publish(client, 1, state)
	c.disks[0].SetCapacity((512 + 8 + 5) << 20) // the usual reserve is free, and less than a snapshot more
	c.awaitWaiting(0, "too little disk")
	c.publish(client, 2, state)
}

func TestAnOperatorCannotNameALineAfterTheLeases(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.submit(c.dial(), 1, 1)
		c.must(c.publisher(0)("", 1, "[]"))
		_, err := c.lineAdmin(0, identity.Operator).NameLine(c.ctx, connect.NewRequest(&v1.NameLineRequest{Application: identity.Leases}))
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("got %v", err)
		}
	})
}

func TestANodeThatIsCutOffOffersNoWithdrawnSnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.submitApart(c.dial(), 3)
		c.must(c.publisher(0)("", 2, "wrong"))
		c.awaitLines("* 2")
		nodes := []string{c.addresses[0], c.receiver().Addr()}
		for _, address := range nodes {
			c.wantSnapshot(address, 2, []byte("wrong"))
		}
		c.stop(1, 2) // For all that the first can tell, they go on, and withdraw it.
		time.Sleep(subscribe.OfferLapses)
		nodes = append([]string{c.receiver().Addr()}, nodes...) // it is handed the last tick
		for _, address := range nodes {
			ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
			reader := c.subscriber(address).FromSnapshot(func(tidewater.Snapshot, io.Reader) error {
				return errors.New("it has served a snapshot that no majority has confirmed")
			})
			for _, err := range reader.Subscribe(ctx, tidewater.Position{}) {
				if !errors.Is(err, context.DeadlineExceeded) {
					t.Fatalf("%s: %v", address, err)
				}
			}
			cancel()
		}
		c.start(1)
		for _, address := range nodes {
			c.wantSnapshot(address, 2, []byte("wrong"))
		}
	})
}
