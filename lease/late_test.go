package lease_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater"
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

func TestAWithdrawnClaimFailsAfterManyOtherWithdrawals(t *testing.T) {
	simulateIn(t, 6, func(t *testing.T, s *simulated, client *lease.Client) {
		for i := range 4200 {
			s.apply([]byte(`{"lease":"withdraw","name":"route","id":"` + fmt.Sprint(i) + `"}`))
		}
		text, err := s.table.Clone().MarshalJSON()
		if err := errors.Join(err, s.table.UnmarshalJSON(text)); err != nil {
			t.Fatal(err)
		}
		_, err = client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "bob", TTL: time.Hour, ID: "0"})
		if l, held := s.lease(); held || !errors.Is(err, lease.ErrEnded) {
			t.Errorf("the claim ended with %v, and left %+v", err, l)
		}
		time.Sleep(25 * time.Hour)
		s.apply([]byte(`{"lease":"withdraw","name":"route","id":"next day"}`))
		if later, err := s.table.MarshalJSON(); err != nil || len(later) >= len(text) {
			t.Errorf("a day later the table has %d bytes, after %d: %v", len(later), len(text), err)
		}
	})
}

func TestAClaimWithAnotherHoldersIDGetsNoLease(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		claim := lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, ID: "1", Patience: lease.Forever}
		first, err := client.Claim(t.Context(), claim)
		if err != nil {
			t.Fatal(err)
		}
		claim.Holder, claim.TTL = "bob", 2*time.Hour
		second, err := client.Claim(t.Context(), claim)
		if held, _ := s.lease(); held != first.Lease || second.Token != 0 || !errors.Is(err, lease.ErrInvalid) {
			t.Errorf("bob got %+v and %v, and the table has %+v", second, err, held)
		}
	})
}

func TestOnlyALastingLagLengthensADeadWaitersTurn(t *testing.T) {
	type slow struct {
		rounds int
		still  bool // as bob joins the line
	}
	for lag, want := range map[slow]time.Duration{{1, false}: 2 * time.Second, {1, true}: 2 * time.Second, {2, false}: 2 * time.Second, {2, true}: 40 * time.Second} {
		simulate(t, func(t *testing.T, s *simulated, ada *lease.Client) {
			bob := lease.NewClient(s, &s.table)
			s.lag = 20 * time.Second
			for range lag.rounds {
				var calls sync.WaitGroup
				for range 3 {
					calls.Go(func() { _ = bob.Withdraw(t.Context(), "other", "1") })
				}
				calls.Wait()
			}
			s.lag = 0
			held, err := ada.Acquire(t.Context(), "route", "ada", time.Hour)
			if lag.still {
				s.lag = 20 * time.Second
			}
			time.AfterFunc(50*time.Second, func() { s.refusals.Store(math.MaxInt64) }) // so bob cannot say that his call ends
			_, _ = bob.Claim(t.Context(), lease.Claim{Name: "route", Holder: "bob", TTL: time.Hour, ID: "stays", Patience: time.Minute})
			time.Sleep(time.Minute)
			s.lag = 0
			s.refusals.Store(0)
			err = errors.Join(err, ada.Release(t.Context(), held))
			freed := time.Now()
			_, claimErr := ada.Claim(t.Context(), lease.Claim{Name: "route", Holder: "carl", TTL: time.Hour, Patience: lease.Forever})
			if err := errors.Join(err, claimErr); err != nil || time.Since(freed) != want {
				t.Errorf("after a lag of %+v the next waited %v, want %v: %v", lag, time.Since(freed), want, err)
			}
		})
	}
}

func TestAWithdrawalIsNeverForgotten(t *testing.T) {
	simulateKnownIn6(t, "the withdrawn claim ends with a grant", func(t *testing.T, s *simulated, client *lease.Client) error {
		for i := range 4200 {
			time.Sleep(time.Hour)
			s.apply([]byte(`{"lease":"withdraw","name":"route","id":"` + fmt.Sprint(i) + `"}`))
		}
		if _, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "bob", TTL: time.Hour, ID: "0"}); !errors.Is(err, lease.ErrEnded) {
			return fmt.Errorf("the withdrawn claim ends with %w", cmp.Or(err, errors.New("a grant")))
		}
		return nil
	})
}

func TestALateRepeatTakesNoNameAfterItsRelease(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster := coretest.Start(t)
		client, claim := join(t, cluster), lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, ID: "1"}
		grant, err := client.Claim(t.Context(), claim)
		if err := errors.Join(err, client.Release(t.Context(), grant.Lease)); err != nil {
			t.Fatal(err)
		}
		if _, err := join(t, cluster).Claim(t.Context(), claim); !errors.Is(err, lease.ErrEnded) {
			t.Errorf("the repeat ended with %v", err)
		}
		if _, err := client.Acquire(t.Context(), "route", "bob", time.Hour); err != nil {
			t.Errorf("the next caller got %v", err)
		}
	})
}

func TestEachRequestIsJudgedByItsOwnFormat(t *testing.T) {
	const release = `{"lease":"release","name":"a","token":"1800000000000000"}`
	manyWithdrawals := []string{withdraw("ada")}
	for i := range 4096 {
		manyWithdrawals = append(manyWithdrawals, withdraw(fmt.Sprint(i)))
	}
	for name, c := range map[string]struct {
		before    []string
		last      string
		inFormat6 error
	}{
		"released":       {[]string{wait("ada"), release}, wait("ada"), lease.ErrEnded},
		"withdrawn":      {manyWithdrawals, wait("ada"), lease.ErrEnded},
		"another holder": {[]string{wait("ada")}, `{"lease":"acquire","name":"a","holder":"bob","id":"ada","ttl_ms":9000}`, lease.ErrInvalid},
	} {
		for format, want := range map[int]error{5: nil, 6: c.inFormat6, 7: c.inFormat6} {
			var table, loaded lease.Table
			command := tidewater.Command{Time: at(0), LeaseTime: at(0), Format: format}
			for _, data := range c.before {
				command.Index, command.Data = command.Index+1, []byte(data)
				if err := table.Apply(command); err != nil {
					t.Fatal(name, err)
				}
			}
			text, err := table.Clone().MarshalJSON()
			if err := errors.Join(err, loaded.UnmarshalJSON(text)); err != nil {
				t.Fatal(err)
			}
			command.Index, command.Data = command.Index+1, []byte(c.last)
			if a, b := table.Apply(command), loaded.Apply(command); !errors.Is(a, want) || !errors.Is(b, want) {
				t.Errorf("%s, in format %d: got %v, and %v after a snapshot; want %v", name, format, a, b, want)
			}
		}
	}
}

func TestAClientsOwnAttemptsLeaveNothingInTheTable(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		l, err := client.Acquire(t.Context(), "route", "ada", time.Hour)
		err = errors.Join(err, client.Release(t.Context(), l))
		if text, _ := s.table.MarshalJSON(); err != nil || bytes.Contains(text, []byte("attempts")) {
			t.Errorf("the table is %s: %v", text, err)
		}
	})
}

// An acknowledgement says that a command is ordered. Only its verdict says what it did to a lease.
func TestACommandWithoutTheKeyGetsTheVerdictThatItIsNoRequest(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster := coretest.Start(t)
		r, err := replica.Start(new(lease.Table), replica.Config{Source: cluster.Subscriber(), Client: cluster.Client()})
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		result, err := r.Submit(t.Context(), []byte(`{"lease":"acquire","name":"route","holder":"ada","ttl_ms":60000}`))
		if err != nil || !errors.Is(result.Verdict, lease.ErrNotLease) {
			t.Errorf("got %+v, %v", result, err)
		}
	})
}

func TestAnIndexAsAStringRenewsALease(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster := coretest.Start(t)
		client, key := cluster.Client(), lease.Key("route")
		index, err := client.SubmitKeyed(t.Context(), key, []byte(`{"lease":"acquire","name":"route","holder":"ada","ttl_ms":2000}`))
		_, renewErr := client.SubmitKeyed(t.Context(), key, fmt.Appendf(nil, `{"lease":"renew","name":"route","token":"%d","ttl_ms":600000}`, index))
		if err := errors.Join(err, renewErr); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second)
		_, err = join(t, cluster).Acquire(t.Context(), "route", "bob", time.Hour)
		if held, ok := errors.AsType[*lease.HeldError](err); !ok || held.Lease.Holder != "ada" {
			t.Errorf("the next caller got %v", err)
		}
	})
}

func TestALateRepeatTakesNoNameAfterALateRelease(t *testing.T) {
	simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
		claim := lease.Claim{Name: "route", Holder: "ada", TTL: time.Second, ID: "1"}
		grant, err := client.Claim(t.Context(), claim)
		if time.Sleep(time.Minute); err != nil || !errors.Is(client.Release(t.Context(), grant.Lease), lease.ErrEnded) {
			t.Fatal("the lease was not granted, or did not expire:", err)
		}
		if _, err := client.Claim(t.Context(), claim); !errors.Is(err, lease.ErrEnded) {
			t.Errorf("the repeat ended with %v", err)
		}
	})
}

// repeatAfterALateRelease returns an error if a lease of format 5 is granted again after its release in a later one.
func repeatAfterALateRelease(t *testing.T, renewed bool, later int) error {
	var table lease.Table
	var index uint64
	apply := func(ms, format int, data string) error {
		index++
		return table.Apply(tidewater.Command{Index: index, Time: at(ms), LeaseTime: at(ms), Format: format, Data: []byte(data)})
	}
	err := apply(0, 5, wait("ada"))
	l, _ := table.Get("a", at(0))
	if renewed {
		err = errors.Join(err, apply(1, later, fmt.Sprintf(`{"lease":"extend","name":"a","token":%d,"ttl_ms":1000}`, l.Token)))
	} else { // The table learns of the format from any request.
		err = errors.Join(err, apply(1, later, withdraw("another")))
	}
	if late := apply(600_000, later, fmt.Sprintf(`{"lease":"release","name":"a","token":%d}`, l.Token)); err != nil || !errors.Is(late, lease.ErrEnded) {
		t.Fatal("the lease was not granted, or did not expire:", err, late)
	}
	if err := apply(600_001, later, wait("ada")); !errors.Is(err, lease.ErrEnded) {
		return fmt.Errorf("the repeat is not ended, and its verdict is %w", cmp.Or(err, errors.New("a grant")))
	}
	return nil
}

func TestALateReleaseEndsTheAttemptOfALeaseOfFormat5(t *testing.T) {
	for _, later := range []int{6, 7} {
		if err := repeatAfterALateRelease(t, true, later); err != nil {
			t.Errorf("after a renewal in format %d: %v", later, err)
		}
	}
	onlyInFormat6(t, "the repeat is not ended, and its verdict is a grant", func(later int) error { return repeatAfterALateRelease(t, false, later) })
}
