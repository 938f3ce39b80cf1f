package lease_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

func TestALateRepeatCutsNoLeaseShort(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		claim := lease.Claim{Name: "route", Holder: "ada", TTL: 3 * time.Second, ID: "first"}
		grant, err := client.Claim(t.Context(), claim)
		if err != nil {
			t.Fatal(err)
		}
		long, err := client.Extend(t.Context(), grant.Lease, time.Minute)
		if err != nil || long.Expires.Sub(grant.Expires) != time.Minute-claim.TTL {
			t.Fatalf("got %+v, %v", long, err)
		}
		again, claimErr := client.Claim(t.Context(), claim)
		short, extendErr := client.Extend(t.Context(), grant.Lease, time.Second)
		if held, _ := s.lease(); held != long || again.Lease != long || short != long {
			t.Errorf("want %+v; the table has %+v after the answers %+v and %+v: %v", long, held, again.Lease, short, errors.Join(claimErr, extendErr))
		}
	})
}

func TestAWithdrawnClaimIsNeverGranted(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		held, err := client.Acquire(t.Context(), "route", "ada", time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		waited := make(chan error)
		go func() {
			_, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "bob", TTL: time.Hour, ID: "bob", Patience: lease.Forever})
			waited <- err
		}()
		synctest.Wait()
		if err := client.Withdraw(t.Context(), "route", "bob"); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if err := client.Release(t.Context(), held); err != nil {
			t.Fatal(err)
		}
		if err := <-waited; !errors.Is(err, lease.ErrEnded) {
			t.Errorf("the claim ended with %v", err)
		}
		if l, held := s.lease(); held {
			t.Errorf("the name is held: %+v", l)
		}
	})
}

func TestWithdrawalsAreBoundedAndOutlastASnapshot(t *testing.T) {
	const kept = 4096
	var table, loaded lease.Table
	for i := range kept + 1 {
		play(t, &table, uint64(1+i), 0, []step{{0, withdraw(fmt.Sprint(i)), nil}})
	}
	text, err := table.Clone().MarshalJSON()
	if err := errors.Join(err, loaded.UnmarshalJSON(text)); err != nil {
		t.Fatal(err)
	}
	play(t, &loaded, kept+2, 0, []step{{0, wait("1"), lease.ErrEnded}, {0, wait(fmt.Sprint(kept)), lease.ErrEnded}, {0, wait("0"), nil}})
}

func TestHoldReleasesItsLeaseWhenItsReplicaEnds(t *testing.T) {
	virtual.Test(t, testHoldReleasesItsLeaseWhenItsReplicaEnds)
}

func testHoldReleasesItsLeaseWhenItsReplicaEnds(t *testing.T) {
	cluster, table := coretest.Start(t), new(lease.Table)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r, err := replica.Start(table, replica.Config{Source: cluster.Subscriber(), Client: cluster.Client()})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	err = lease.NewClient(r, table).Hold(ctx, "route", "ada", time.Hour, func(ctx context.Context, _ lease.Lease) error {
		r.Close()
		<-ctx.Done()
		return nil
	})
	if !errors.Is(err, lease.ErrEnded) {
		t.Errorf("Hold returned %v", err)
	}
	if _, err := join(t, cluster).Claim(ctx, lease.Claim{Name: "route", Holder: "bob", TTL: time.Hour, Patience: lease.Forever}); err != nil {
		t.Errorf("the next caller got %v", err)
	}
}
