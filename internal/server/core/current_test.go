package core_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/replica"
)

type indexReader interface {
	ReadIndex(context.Context) (tidewater.Position, error)
}

func TestAReadIndexCoversEveryAcknowledgmentAndNeedsAMajority(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, receiver := c.dial(), c.startDepot("depot", "")
		readers := []indexReader{client, receiver, c.subscriber(receiver.Addr()), c.subscriber(c.addresses...)}
		readAll := func(ctx context.Context, want tidewater.Position) {
			var all sync.WaitGroup
			for i := range 3 * len(readers) {
				all.Go(func() {
					got, err := readers[i%len(readers)].ReadIndex(ctx)
					got.Proof = "" // TestAReaderFromAReadIndexUndoesOnlyWhatIsUndone tries that.
					if got != want || (got.Index == 0 && !errors.Is(err, context.DeadlineExceeded)) {
						t.Errorf("reader %d got %+v, %v, want %+v", i%len(readers), got, err, want)
					}
				})
			}
			all.Wait()
		}
		epoch := c.cores[0].Status().GetEpoch()
		for next := uint64(1); next <= 10; next++ {
			if next == 5 {
				c.stop(0)
			}
			readAll(c.ctx, tidewater.Position{Index: next, Epoch: epoch})
			c.submit(client, 1, 10)
		}
		c.stop(1)
		brief, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		readAll(brief, tidewater.Position{})
		c.start(0)
		readAll(c.ctx, tidewater.Position{Index: 11, Epoch: epoch})
	})
}

// lastCommand is a replica's state.
type lastCommand string

func (s *lastCommand) Apply(c tidewater.Command) bool {
	*s = lastCommand(c.Data)
	time.Sleep(50 * time.Millisecond) // so that a read without Sync is stale
	return true
}
func (*lastCommand) Snapshot(io.Writer) error { return nil }
func (*lastCommand) Restore(io.Reader) error  { return nil }

func TestSyncNeverLeavesAReplicaStale(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client, state := c.dial(), new(lastCommand)
		r, err := replica.Start(state, replica.Config{Source: c.startDepot("depot", "")})
		c.must(err)
		defer r.Close()
		c.must(r.Sync(c.ctx))
		c.submit(client, 1, 10)
		backup := c.backUp()
		for range 5 {
			c.submit(client, 2, 10)
			c.must(r.Sync(c.ctx))
			c.must(r.Read(c.ctx, func(replica.Progress) {
				if want := c.committed[uint64(len(c.committed))]; string(*state) != want {
					t.Errorf("read %q, want %q", *state, want)
				}
			}))
		}

		// The replica is past every index of the restored log, and lacks its last command.
		c.stop(0, 1, 2)
		synced := make(chan error)
		go func() { synced <- r.Sync(c.ctx) }()
		c.restore(backup, 0, 1, 2)
		err = <-synced
		if _, undone := errors.AsType[*tidewater.EpochError](err); !undone {
			t.Errorf("after a restore, Sync gave %v", err)
		}
	})
}

func TestSyncPassesNoStateThatIsAheadOfTheLog(t *testing.T) {
	for commands := range 2 {
		virtual.Run(t, fmt.Sprint(commands), func(t *testing.T) {
			c := newCluster(t, 1)
			client := c.dial()
			c.submit(client, commands, 10)
			stored, err := client.ReadIndex(c.ctx)
			c.must(err)
			stored.Index += 5 // as if the cores had been put back since
			r, err := replica.Start(new(lastCommand), replica.Config{Source: c.startDepot("depot", ""), From: stored})
			c.must(err)
			defer r.Close()
			ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
			defer cancel()
			if r.Sync(ctx) == nil {
				t.Errorf("a state at index %d passed for that of %d commands", stored.Index, commands)
			}
		})
	}
}

// switchedSource lets a replica that reads at one node take its read indexes from another.
type switchedSource struct {
	atomic.Pointer[tidewater.Reader]
}

func (s *switchedSource) FromSnapshot(restore tidewater.RestoreFunc) tidewater.Reader {
	return s.Load().FromSnapshot(restore)
}

func TestSyncPassesNoStateThatTakesUndoneCommandsMeanwhile(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var line virtual.Gate
		c := newCluster(t, 1)
		c.advance()
		copied := c.disks[0].Snapshot(dataDir)
		slow, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
			Credentials: c.authority.File(identity.Client, "app"), Addresses: c.addresses,
		}, coretest.SubscriberOn(cutNetwork{c.net, true, &line}))
		c.must(err)
		defer func() { c.must(slow.Close()) }()
		var source switchedSource
		source.Store(&slow.Reader)
		r, err := replica.Start(new(lastCommand), replica.Config{Source: &source})
		c.must(err)
		defer r.Close()
		c.must(r.Sync(c.ctx))

		line.Shut()
		undone := c.advance()
		c.stop(0)
		source.Store(&c.subscriber(c.addresses[0]).Reader)
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		synced := make(chan error, 1)
		go func() { synced <- r.Sync(ctx) }()
		synctest.Wait()
		line.Open()
		c.must(r.Await(ctx, func(p replica.Progress) bool { return p.Next.Index == undone.Index }))
		line.Shut()
		defer line.Open()

		c.blackout(copied)
		if <-synced == nil {
			t.Error("a state with an undone command passed for current")
		}
	})
}

func TestSyncPassesAStateThatHasNoCommandSinceABlackout(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		c.blackout()
		r, err := replica.Start(new(lastCommand), replica.Config{Source: c.startDepot("depot", "")})
		c.must(err)
		defer r.Close()
		c.must(r.Sync(c.ctx))
	})
}
