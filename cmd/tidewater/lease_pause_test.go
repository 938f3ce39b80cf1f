package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// Two callers ask for a name near the end of a pause of all cores, which is longer than the
// lease. The cores wake to statuses from before it, and must not date the grant by those.
func TestALeaseAskedForWhileAllCoresPauseLastsItsTime(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	const cores, ttl, pause = 5, lease.MinHoldTTL, lease.MinHoldTTL + time.Second
	ctx := testContext(t)
	f := startFleet(ctx, t, cores, 0)
	for round := range 2 {
		// The leader stops first and wakes first, so that it finds statuses and requests, and nothing newer.
		leader := f.leader(ctx, t)
		callers := []*lease.Client{f.leases(ctx, t, leader), f.leases(ctx, t, leader)}
		for i := range cores {
			if f.pause(t, (leader+i)%cores); i == 0 {
				time.Sleep(20*time.Millisecond + rand.N(130*time.Millisecond)) // some beats, and perhaps the start of an election
			}
		}
		time.Sleep(pause)
		var working atomic.Int32
		var holders sync.WaitGroup
		asked := time.Now()
		for i, caller := range callers {
			holders.Go(func() {
				err := caller.Hold(ctx, "route "+strconv.Itoa(round), strconv.Itoa(i), ttl, func(ctx context.Context, l lease.Lease) error {
					defer working.Add(-1)
					// Later on, the first may only be slow to hear that it has lost the lease.
					if working.Add(1) > 1 && time.Since(asked) < ttl {
						t.Errorf("round %d: two work under one lease, %v after they asked", round, time.Since(asked))
					}
					if early := asked.Add(ttl).Sub(l.Expires); early > ttl/2 {
						t.Errorf("round %d: the grant is dated %v before its request", round, early)
					}
					select {
					case <-ctx.Done():
					case <-time.After(ttl / 2):
					}
					return nil
				})
				if err != nil && !errors.Is(err, lease.ErrEnded) {
					t.Errorf("round %d: %v", round, err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		for i := range cores {
			f.Processes[(leader+i)%cores].Signal(syscall.SIGCONT)
			time.Sleep(20 * time.Millisecond)
		}
		// Any command tells the waiter the present time.
		must(callers[0].Acquire(ctx, "other "+strconv.Itoa(round), "anyone", ttl))(t)
		holders.Wait()
	}
}

// leases returns a client of one core, which has had a verdict already.
func (f fleet) leases(ctx context.Context, t *testing.T, core int) *lease.Client {
	at := []string{f.Nodes[core].Address()}
	source := must(tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: f.credentials(), Addresses: at}))(t)
	client, table := must(tidewater.Dial(ctx, f.credentials(), at))(t), new(lease.Table)
	r := must(replica.Start(table, replica.Config{Source: source, Client: client}))(t)
	t.Cleanup(func() {
		r.Close()
		client.Close()
		_ = source.Close()
	})
	leases := lease.NewClient(r, table)
	must(leases.Acquire(ctx, strconv.FormatUint(client.ID(), 10), "anyone", time.Second))(t)
	return leases
}
