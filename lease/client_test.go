package lease_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"time"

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
