package core_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// lastLease is a state that knows the lease time of its last command.
type lastLease struct{ at time.Time }

func (l *lastLease) Apply(command tidewater.Command) bool { l.at = command.LeaseTime; return true }
func (*lastLease) Snapshot(io.Writer) error               { return nil }
func (*lastLease) Restore(io.Reader) error                { return nil }

func TestARestoreTakesNoLeaseTimeFromAReplicaUnnoticed(t *testing.T) {
	virtual.Test(t, testARestoreTakesNoLeaseTimeFromAReplicaUnnoticed)
}

func testARestoreTakesNoLeaseTimeFromAReplicaUnnoticed(t *testing.T) {
	for _, idle := range []bool{false, true} {
		c := newCluster(t, 1)
		c.submit(c.dial(), 1, 10)
		backup, state := c.backUp(), &lastLease{}
		r, err := replica.Start(state, replica.Config{Source: c.subscriber(c.addresses[0])})
		c.must(err)
		t.Cleanup(r.Close)
		var seen replica.Progress
		await := func(ready func(replica.Progress) bool) error {
			return r.Await(c.ctx, func(p replica.Progress) bool {
				if p.LeaseTime.Before(seen.LeaseTime) {
					t.Errorf("lease time fell by %v", seen.LeaseTime.Sub(p.LeaseTime))
				}
				seen = p
				return ready(p)
			})
		}
		c.must(await(func(p replica.Progress) bool { return p.Next.Index == 2 && p.LeaseTime.Sub(state.at) > 3*time.Second }))
		c.stop(0)
		before := seen
		c.restore(backup, 0)
		if idle {
			c.must(await(func(p replica.Progress) bool {
				return p.Next.Epoch != before.Next.Epoch && p.LeaseTime.After(before.LeaseTime)
			}))
		}
		c.submit(c.dial(), 1, 10)
		err = await(func(p replica.Progress) bool { return p.Next.Index == 3 })
		if undo, is := errors.AsType[*tidewater.EpochError](err); is && !idle && undo.FirstIndex == 2 && undo.Was == before.Next.Epoch {
			continue
		}
		if r.Close(); err != nil || state.at.Before(before.LeaseTime) {
			t.Errorf("after the lease time %v came a command with %v, and the error %v", before.LeaseTime, state.at, err)
		}
	}
}

func TestARestoreTakesNoLeaseTimeFromASubscriptionUnnoticed(t *testing.T) {
	virtual.Test(t, testARestoreTakesNoLeaseTimeFromASubscriptionUnnoticed)
}

func testARestoreTakesNoLeaseTimeFromASubscriptionUnnoticed(t *testing.T) {
	c := newCluster(t, 1)
	c.submit(c.dial(), 1, 10)
	backup, reader := c.backUp(), c.subscriber(c.addresses[0]).Reader
	granted, err := c.first(reader, tidewater.From(1))
	c.must(err)
	seen, restored := granted.LeaseTime, false
	for update, err := range reader.SubscribeUpdates(c.ctx, granted.Next()) {
		if undo, is := errors.AsType[*tidewater.EpochError](err); is && restored && undo.FirstIndex == 2 && undo.Was == granted.Epoch {
			return
		}
		if c.must(err); update.LeaseTime.Before(seen) {
			t.Fatalf("lease time fell by %v", seen.Sub(update.LeaseTime))
		}
		if seen = update.LeaseTime; len(update.Commands) > 0 {
			return // the cluster had caught up
		}
		if !restored && seen.Sub(granted.LeaseTime) > 3*time.Second {
			c.stop(0)
			c.restore(backup, 0)
			c.submit(c.dial(), 1, 10)
			restored = true
		}
	}
}

func TestARestoreRevivesNoExpiredLease(t *testing.T) {
	virtual.Test(t, testARestoreRevivesNoExpiredLease)
}

func testARestoreRevivesNoExpiredLease(t *testing.T) {
	c := newCluster(t, 1)
	startLeases := func() *lease.Client {
		table := new(lease.Table)
		r, err := replica.Start(table, replica.Config{Source: c.subscriber(c.addresses[0]), Client: c.dial()})
		c.must(err)
		t.Cleanup(r.Close)
		return lease.NewClient(r, table)
	}
	const ttl = 10 * time.Second
	leases := startLeases()
	granted, err := leases.Acquire(c.ctx, "dock", "ada", ttl)
	c.must(err)
	backup := c.backUp()
	c.must(leases.AwaitEnd(c.ctx, granted))
	c.stop(0)
	c.restore(backup, 0)

	leases = startLeases()
	if _, err := leases.Renew(c.ctx, granted, ttl); !errors.Is(err, lease.ErrEnded) {
		t.Errorf("renewing the lease that had expired: %v", err)
	}
	// For all that the cores know, it was renewed until the restore.
	_, err = leases.Acquire(c.ctx, "dock", "bob", ttl)
	if _, held := errors.AsType[*lease.HeldError](err); !held {
		t.Errorf("taking the name before that lease's end: %v", err)
	}
	next, err := leases.Claim(c.ctx, lease.Claim{Name: "dock", Holder: "bob", TTL: ttl, Patience: lease.Forever})
	c.must(err)
	_, err = leases.Renew(c.ctx, next.Lease, ttl)
	c.must(err)
}

func TestARestoreEndsALeaseForThoseWhoWatchIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, table := newCluster(t, 1), new(lease.Table)
		r, err := replica.Start(table, replica.Config{Source: c.subscriber(c.addresses[0]), Client: c.dial()})
		c.must(err)
		defer r.Close()
		leases := lease.NewClient(r, table)
		granted, err := leases.Acquire(c.ctx, "dock", "ada", 24*time.Hour)
		c.must(err)
		ended := make(chan error, 1)
		go func() { ended <- leases.AwaitEnd(c.ctx, granted) }()
		c.awaitStored(0)
		backup := c.backUp()
		c.stop(0)
		c.restore(backup, 0)

		c.must(<-ended)
		c.must(r.Read(c.ctx, func(p replica.Progress) {
			if l, held := table.Current("dock", p); held {
				t.Errorf("before any command after the restore, %s holds the name", l.Holder)
			}
		}))
		_, err = c.dial().Submit(c.ctx, nil)
		c.must(err)
		client := transport.HTTPClient(c.authority.Credentials(identity.Client, "reader"), c.net, identity.Core)
		service := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+c.addresses[0])
		defer client.CloseIdleConnections()
		read, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: 2}))
		c.must(err)
		if commands := read.Msg.GetCommands(); len(commands) != 1 || commands[0].GetRestores() != c.cores[0].Status().GetEpoch() {
			t.Errorf("over gRPC, the first command after the restore is %v", commands)
		}
	})
}
