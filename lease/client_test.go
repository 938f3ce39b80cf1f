package lease_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

func join(t testing.TB, cluster *coretest.Cluster) *lease.Client {
	t.Helper()
	table := new(lease.Table)
	r, err := replica.Start(table, replica.Config{Source: cluster.Subscriber(), Client: cluster.Client()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return lease.NewClient(r, table)
}

func TestALeaseExpiresInAnIdleStream(t *testing.T) {
	virtual.Test(t, testALeaseExpiresInAnIdleStream)
}

func testALeaseExpiresInAnIdleStream(t *testing.T) {
	cluster, ctx := coretest.Start(t), t.Context()
	ada, bob := join(t, cluster), join(t, cluster)
	first, err := ada.Acquire(ctx, "route", "ada", time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	_, err = bob.Acquire(ctx, "route", "bob", time.Hour)
	if held, ok := errors.AsType[*lease.HeldError](err); !ok || held.Lease != first {
		t.Fatalf("got %v, want %+v", err, first)
	}
	if first, err = ada.Renew(ctx, first, 100*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	if err := bob.AwaitEnd(ctx, first); err != nil {
		t.Fatal(err)
	}
	second, err := bob.Acquire(ctx, "route", "bob", time.Hour)
	if err != nil || second.Token <= first.Token || second.Expires.Add(-time.Hour).Before(first.Expires) {
		t.Fatalf("got %+v, %v after %+v", second, err, first)
	}
	if err := ada.Release(ctx, first); !errors.Is(err, lease.ErrEnded) {
		t.Errorf("the release of an expired lease: %v", err)
	}
	if _, err := ada.Acquire(ctx, "\xff", "ada", time.Hour); !errors.Is(err, lease.ErrInvalid) {
		t.Errorf("a name that JSON would change: %v", err)
	}
}

func TestHoldersTakeTurns(t *testing.T) {
	virtual.Test(t, testHoldersTakeTurns)
}

func testHoldersTakeTurns(t *testing.T) {
	cluster := coretest.Start(t)
	var guarded sync.Mutex
	var tokens []uint64
	var holders sync.WaitGroup
	for holder := range 3 {
		client := join(t, cluster)
		holders.Go(func() {
			for range 5 {
				err := client.Hold(t.Context(), "route", strconv.Itoa(holder), time.Hour, func(_ context.Context, l lease.Lease) error {
					if !guarded.TryLock() {
						return errors.New("two hold the lease")
					}
					defer guarded.Unlock()
					time.Sleep(5 * time.Millisecond)
					if tokens = append(tokens, l.Token); len(tokens) > 1 && l.Token <= tokens[len(tokens)-2] {
						return errors.New("the token fell")
					}
					return nil
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	if holders.Wait(); len(tokens) != 15 {
		t.Errorf("tokens: %v", tokens)
	}
}

func BenchmarkAcquire(b *testing.B) {
	for _, callers := range []int{1, 1000} {
		b.Run(strconv.Itoa(callers), func(b *testing.B) {
			client := join(b, coretest.Start(b))
			coretest.Share(b, callers, func(number int) error {
				_, err := client.Acquire(b.Context(), strconv.Itoa(number), "ada", time.Hour)
				return err
			})
		})
	}
}

func TestAReplicaOfSomeLeasesHasTheTokensOfAnyOther(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster, table := coretest.Start(t), new(lease.Table)
		r, err := replica.Start(table, replica.Config{Source: cluster.Subscriber().Keys(lease.Key("1"))})
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		client := join(t, cluster)
		var callers sync.WaitGroup
		for i := range 20 { // Grants that share a block differ only by their order.
			callers.Go(func() {
				name := strconv.Itoa(i%2) + "/" + strconv.Itoa(i)
				granted, err := client.Acquire(t.Context(), name, "ada", time.Hour)
				var seen lease.Lease
				look := func(p replica.Progress) { seen, _ = table.Current(name, p) }
				err = errors.Join(err, r.Sync(t.Context()), r.Read(t.Context(), look))
				if err != nil || (i%2 == 1 && seen != granted) {
					t.Errorf("the replica has %+v for %+v: %v", seen, granted, err)
				}
			})
		}
		callers.Wait()
	})
}

func TestACurrentReadShowsNoLeaseThatAnotherSawEnd(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster, table, ctx := coretest.Start(t), new(lease.Table), t.Context()
		first, err := replica.Start(table, replica.Config{Source: cluster.Subscriber(), Client: cluster.Client()})
		if err != nil {
			t.Fatal(err)
		}
		var next tidewater.Position
		granted, err := lease.NewClient(first, table).Acquire(ctx, "route", "ada", 2*time.Second)
		err = errors.Join(err, first.Read(ctx, func(p replica.Progress) { next = p.Next }))
		first.Close()
		if err := errors.Join(err, join(t, cluster).AwaitEnd(ctx, granted)); err != nil {
			t.Fatal(err)
		}
		source := &lateSource{Source: cluster.Subscriber(), opens: make(chan struct{})}
		second, err := replica.Start(table, replica.Config{Source: source, From: next})
		if err != nil {
			t.Fatal(err)
		}
		defer second.Close()
		<-source.opens
		var held bool
		err = errors.Join(second.Sync(ctx), second.Read(ctx, func(p replica.Progress) { _, held = table.Current("route", p) }))
		if err != nil || held {
			t.Errorf("the lease is held: %v, %v", held, err)
		}
	})
}

// lateSource holds a replica's subscription up for a second. A replica first asks it for its keys, and then subscribes.
type lateSource struct {
	replica.Source
	calls atomic.Int64
	opens chan struct{}
}

func (s *lateSource) FromSnapshot(restore tidewater.RestoreFunc) tidewater.Reader {
	if s.calls.Add(1) == 2 {
		close(s.opens)
		time.Sleep(time.Second)
	}
	return s.Source.FromSnapshot(restore)
}

func TestAReplicaThatReadsNoLeasesAsksForNone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster, table := coretest.Start(t), new(lease.Table)
		r, err := replica.Start(table, replica.Config{Source: cluster.Subscriber().Keys("west/"), Client: cluster.Client()})
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		err = lease.NewClient(r, table).Hold(ctx, "route", "ada", lease.MinHoldTTL, func(context.Context, lease.Lease) error { return nil })
		time.Sleep(10 * time.Second) // for the withdrawal in the background
		if next, _ := r.Client().ReadIndex(t.Context()); !errors.Is(err, tidewater.ErrRefused) || next.Index != 1 {
			t.Errorf("Hold returned %v, and the next index is %d", err, next.Index)
		}
	})
}
