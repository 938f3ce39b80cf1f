package lease_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/lease"
)

// retryUntil makes attempts with fresh ids and withdraws none. It reports whether one got the name.
func retryUntil(ctx context.Context, client *lease.Client, holder string, patience, deadline time.Duration) bool {
	for run := 0; ctx.Err() == nil; run++ {
		call, cancel := context.WithTimeout(ctx, deadline)
		_, err := client.Claim(call, lease.Claim{Name: "route", Holder: holder, TTL: time.Hour, ID: fmt.Sprint(holder, "/", run), Patience: patience})
		if cancel(); err == nil {
			return true
		}
	}
	return false
}

// Up to eight callers leave up to 120 stale places, whose turns take 11 s.
func TestOneOfManyCallersWhoRetryGetsAFreeName(t *testing.T) {
	for seed := range uint64(200) {
		simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
			random := rand.New(rand.NewPCG(seed, 2))
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
			held := time.Second + upTo(29*time.Second)
			if _, err := client.Acquire(t.Context(), "route", "first", held); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), held+20*time.Second)
			defer cancel()
			granted := make(chan int, 8)
			var all sync.WaitGroup
			for caller := range 1 + random.IntN(cap(granted)) {
				start, patience := upTo(2*time.Second), 2*time.Second
				if seed%2 == 1 {
					patience += upTo(4 * time.Second)
				}
				all.Go(func() {
					if time.Sleep(start); retryUntil(ctx, client, fmt.Sprint("job", caller), patience, time.Hour) {
						granted <- caller
					}
				})
			}
			if all.Wait(); len(granted) != 1 {
				t.Errorf("seed %d: %d callers got the name", seed, len(granted))
			}
		})
	}
}

func TestCallsThatEndBeforeTheirWaitsKeepNoNameFromTheNext(t *testing.T) {
	const starved = "no attempt got the name, which nobody else wants"
	simulateKnownIn6(t, starved, func(t *testing.T, _ *simulated, client *lease.Client) error {
		if _, err := client.Acquire(t.Context(), "route", "first", 30*time.Second); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if !retryUntil(ctx, client, "job", time.Minute, 2100*time.Millisecond) {
			return errors.New(starved)
		}
		return nil
	})
}

// The other caller hangs up and retries with fresh ids. It either says so, or is killed each time.
func TestNoCallerWhoHangsUpStarvesASoundOne(t *testing.T) {
	for _, killed := range []bool{false, true} {
		for hangsUp := 300 * time.Millisecond; hangsUp < 5*time.Second; hangsUp += 450 * time.Millisecond {
			for _, patience := range []time.Duration{4 * time.Second, 5 * time.Second, 7 * time.Second} {
				simulateIn(t, 7, func(t *testing.T, s *simulated, client *lease.Client) {
					if _, err := client.Acquire(t.Context(), "route", "first", 30*time.Second); err != nil {
						t.Fatal(err)
					}
					ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
					defer cancel()
					var other sync.WaitGroup
					other.Go(func() {
						for run := 0; ctx.Err() == nil; run++ {
							if killed {
								s.apply(fmt.Appendf(nil, `{"lease":"acquire","name":"route","holder":"dead","ttl_ms":1,"turn_ms":2000,"id":"%d"}`, run))
								time.Sleep(hangsUp)
								continue
							}
							call, hangUp := context.WithTimeout(ctx, hangsUp)
							_, _ = client.Claim(call, lease.Claim{Name: "route", Holder: "other", TTL: time.Second, ID: fmt.Sprint(run), Patience: time.Minute})
							hangUp()
							time.Sleep(time.Millisecond)
						}
					})
					if !retryUntil(ctx, client, "sound", patience, time.Hour) {
						t.Errorf("waits of %v starve beside calls of %v (killed: %v)", patience, hangsUp, killed)
					}
					other.Wait()
				})
			}
		}
	}
}

func TestARepeatKeepsItsPlaceBetweenCalls(t *testing.T) {
	simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
		if _, err := client.Acquire(t.Context(), "route", "first", 35*time.Second); err != nil {
			t.Fatal(err)
		}
		var later sync.WaitGroup
		defer later.Wait()
		later.Go(func() {
			time.Sleep(time.Second)
			_, _ = client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "later", TTL: time.Hour, Patience: time.Minute})
		})
		var err error
		for range 4 {
			_, err = client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "poller", TTL: time.Hour, ID: "poller", Patience: 10 * time.Second})
		}
		if err != nil {
			t.Error(err)
		}
	})
}

// The format changes before the lease's end, in the turn of a dead waiter, or as the line is served.
func TestLeasesAndLinesOutlastFinalize(t *testing.T) {
	for after := time.Duration(0); after < 20*time.Second; after += 130 * time.Millisecond {
		simulateIn(t, 6, func(t *testing.T, s *simulated, client *lease.Client) {
			time.AfterFunc(after, func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.format = 7
			})
			var order []int
			var all sync.WaitGroup
			began := time.Now()
			for caller := range 4 {
				all.Go(func() {
					err := client.Hold(t.Context(), "route", "ada", 3*time.Second, func(ctx context.Context, l lease.Lease) error {
						order = append(order, caller)
						return s.workFor(4*time.Second)(ctx, l)
					})
					if err != nil {
						t.Errorf("finalized after %v: %v", after, err)
					}
				})
				synctest.Wait()
				if caller < 2 {
					s.queueDeadWaiter(caller)
				}
			}
			all.Wait()
			if !slices.Equal(order, []int{0, 1, 2, 3}) || time.Since(began) > 23*time.Second {
				t.Errorf("finalized after %v: served %v in %v", after, order, time.Since(began))
			}
		})
	}
}

func TestACallerWhoAsksAgainWhenItWasToldToGetsTheName(t *testing.T) {
	for _, patience := range []time.Duration{-1, 0, 100 * time.Millisecond} {
		for after := time.Duration(0); after < time.Second; after += 150 * time.Millisecond {
			simulateIn(t, 7, func(t *testing.T, s *simulated, client *lease.Client) {
				ask := func() (err error) {
					if patience < 0 {
						_, err = client.Acquire(t.Context(), "route", "carl", time.Hour)
					} else {
						_, err = client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "carl", TTL: time.Hour, Patience: patience})
					}
					return err
				}
				held, err := client.Acquire(t.Context(), "route", "ada", time.Hour)
				s.queueDeadWaiter(1)
				if err := errors.Join(err, client.Release(t.Context(), held)); err != nil {
					t.Fatal(err)
				}
				time.Sleep(after)
				kept, refused := errors.AsType[*lease.HeldError](ask())
				if !refused {
					t.Fatal("the name is not kept for the waiter")
				}
				time.Sleep(time.Until(kept.Lease.Expires))
				if err := ask(); err != nil {
					t.Errorf("with a patience of %v, first %v after the release: %v", patience, after, err)
				}
			})
		}
	}
}

func TestACallerWhoDoesNotWaitIsRefusedAsSoonAsTheFirstWaiterHasTheName(t *testing.T) {
	simulateIn(t, 7, func(t *testing.T, s *simulated, client *lease.Client) {
		held, err := client.Acquire(t.Context(), "route", "ada", time.Hour)
		s.queueDeadWaiter(1)
		if err := errors.Join(err, client.Release(t.Context(), held)); err != nil {
			t.Fatal(err)
		}
		const takes = 100 * time.Millisecond
		time.AfterFunc(takes, func() { s.queueDeadWaiter(1) }) // It lives after all.
		began := time.Now()
		_, err = client.Acquire(t.Context(), "route", "carl", time.Hour)
		if _, refused := errors.AsType[*lease.HeldError](err); !refused || time.Since(began) != takes {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
