package lease_test

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// simulated is a Replica and its cluster, by the bubble's clock. Its stream tells the time only with commands.
type simulated struct {
	mu       sync.Mutex
	table    lease.Table
	progress replica.Progress
	changed  chan struct{}
	format   int
	// stalled are commands that wait for resume, while cut is set.
	stalled [][]byte
	cut     atomic.Bool
	// lag is how long a verdict takes, and refusals how many commands are refused next.
	lag      time.Duration
	refusals atomic.Int64
}

// simulate runs a test in the format that is in force while an upgrade rolls, and in the one after it.
func simulate(t *testing.T, test func(*testing.T, *simulated, *lease.Client)) {
	for _, format := range []int{6, 7} {
		simulateIn(t, format, test)
	}
}

func simulateIn(t *testing.T, format int, test func(*testing.T, *simulated, *lease.Client)) {
	// The race detector crashes if two processors fire a bubble's timers at once: https://go.dev/issue/78156.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(0)))
		defer func() {
			if t.Failed() {
				t.Log("in format", format)
			}
		}()
		s := &simulated{changed: make(chan struct{}), format: format}
		s.progress.Next.Index = 1
		test(t, s, lease.NewClient(s, &s.table))
		time.Sleep(time.Hour) // for withdrawals in the background
	})
}

func (s *simulated) SubmitKeyed(ctx context.Context, _ string, data []byte) (replica.Result[error], error) {
	if s.refusals.Add(-1) >= 0 {
		return replica.Result[error]{}, tidewater.ErrRefused
	}
	if s.cut.Load() {
		s.mu.Lock()
		s.stalled = append(s.stalled, data)
		s.mu.Unlock()
		<-ctx.Done()
		return replica.Result[error]{}, tidewater.ErrUnknown
	}
	result := s.apply(data)
	select {
	case <-time.After(s.lag):
		return result, nil
	case <-ctx.Done():
		return replica.Result[error]{}, tidewater.ErrUnknown
	}
}

func (s *simulated) apply(data []byte) replica.Result[error] {
	s.mu.Lock()
	defer s.mu.Unlock()
	command := tidewater.Command{Index: s.progress.Next.Index, Time: time.Now(), LeaseTime: time.Now().Add(-time.Hour), Data: data, Format: s.format}
	s.progress = replica.Progress{Next: command.Next(), Time: command.Time, LeaseTime: command.LeaseTime}
	close(s.changed)
	s.changed = make(chan struct{})
	return replica.Result[error]{Index: command.Index, Time: command.Time, LeaseTime: command.LeaseTime, Verdict: s.table.Apply(command)}
}

func (s *simulated) resume() {
	synctest.Wait()
	s.cut.Store(false)
	for _, data := range s.stalled {
		s.apply(data)
	}
}

func (s *simulated) Await(ctx context.Context, ready func(replica.Progress) bool) error {
	for {
		s.mu.Lock()
		done, changed := ready(s.progress), s.changed
		s.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *simulated) lease() (lease.Lease, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Get("route", time.Now())
}

func TestHoldRenewsAndStopsItsWorkInTime(t *testing.T) {
	for name, lose := range map[string]func(*simulated, *lease.Client, lease.Lease){
		"cut off":           func(s *simulated, _ *lease.Client, _ lease.Lease) { s.cut.Store(true) },
		"released by force": func(_ *simulated, c *lease.Client, l lease.Lease) { _ = c.Release(context.Background(), l) },
	} {
		simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
			err := client.Hold(t.Context(), "route", "ada", 3*time.Second, func(ctx context.Context, l lease.Lease) error {
				time.Sleep(time.Minute + time.Millisecond)
				last, ok := s.lease()
				if !ok || last.Token != l.Token || ctx.Err() != nil {
					t.Errorf("%s: after a minute: %+v, %v", name, last, ctx.Err())
				}
				lose(s, client, l)
				if <-ctx.Done(); !time.Now().Before(last.Expires) {
					t.Errorf("%s: work is stopped %v after the lease's end", name, time.Since(last.Expires))
				}
				return nil
			})
			if !errors.Is(err, lease.ErrEnded) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestHoldKeepsTheLeaseUntilItsWorkHasReturned(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err := client.Hold(ctx, "route", "ada", 3*time.Second, func(ctx context.Context, _ lease.Lease) error {
			cancel()
			time.Sleep(time.Minute)
			if _, ok := s.lease(); !ok {
				t.Error("the lease ended while the work wound down")
			}
			return ctx.Err()
		})
		if _, held := s.lease(); held || !errors.Is(err, context.Canceled) || errors.Is(err, lease.ErrEnded) {
			t.Errorf("still held: %v; %v", held, err)
		}
	})
}

// workFor returns work that lasts a while, and fails if it is stopped or has no lease.
func (s *simulated) workFor(d time.Duration) func(context.Context, lease.Lease) error {
	return func(ctx context.Context, l lease.Lease) error {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(d):
		}
		if held, _ := s.lease(); held.Token != l.Token {
			return errors.New("the work had no lease")
		}
		return nil
	}
}

func TestHoldStopsAtOnceWhenAnotherReleasesItsLease(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		err := client.Hold(t.Context(), "route", "ada", time.Minute, func(ctx context.Context, l lease.Lease) error {
			time.Sleep(time.Second)
			err := lease.NewClient(s, &s.table).Release(t.Context(), lease.Lease{Name: "route", Token: l.Token})
			if synctest.Wait(); err != nil || !errors.Is(context.Cause(ctx), lease.ErrEnded) {
				t.Errorf("the release gave %v, and the work was told %v", err, context.Cause(ctx))
			}
			return nil
		})
		if !errors.Is(err, lease.ErrEnded) {
			t.Error(err)
		}
	})
}

// The work returns before anything has told it of the loss, as it does when its process wakes from a stall.
func TestHoldReportsALossThatComesAsItsWorkReturns(t *testing.T) {
	const ttl = 3 * time.Second
	for name, lose := range map[string]func(*simulated, lease.Lease){
		"cut off": func(s *simulated, _ lease.Lease) {
			s.cut.Store(true)
			time.Sleep(lease.SafeFor(ttl))
		},
		"expired while the machine slept": func(s *simulated, l lease.Lease) {
			synctest.Wait()
			s.mu.Lock()
			defer s.mu.Unlock()
			_ = s.table.Apply(tidewater.Command{Time: l.Expires, LeaseTime: l.Deadline}) // and wakes nobody
		},
	} {
		for range 20 {
			simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
				err := client.Hold(t.Context(), "route", "ada", ttl, func(_ context.Context, l lease.Lease) error { lose(s, l); return nil })
				if !errors.Is(err, lease.ErrEnded) {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
	}
}

func TestWorkMayReleaseItsOwnLease(t *testing.T) {
	simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
		if err := client.Hold(t.Context(), "route", "ada", time.Minute, client.Release); err != nil {
			t.Error(err)
		}
	})
}

func TestWorkGetsTheVerdictOnItsOwnRelease(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		s.lag = 100 * time.Millisecond // the replica sees the release sooner
		if err := client.Hold(t.Context(), "route", "ada", time.Minute, client.Release); err != nil {
			t.Error(err)
		}
	})
}

func TestAReleaseAfterALossDoesNotHideIt(t *testing.T) {
	for _, seen := range []bool{true, false} {
		simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
			err := client.Hold(t.Context(), "route", "ada", time.Minute, func(ctx context.Context, l lease.Lease) error {
				defer func() { _ = client.Release(ctx, l) }()
				if synctest.Wait(); seen {
					_ = client.Release(t.Context(), l)
					<-ctx.Done()
					return nil
				}
				s.mu.Lock()
				defer s.mu.Unlock()
				_ = s.table.Apply(tidewater.Command{Time: l.Expires, LeaseTime: l.Deadline}) // it expires, and wakes nobody
				return nil
			})
			if !errors.Is(err, lease.ErrEnded) {
				t.Errorf("with the loss seen: %t, Hold returned %v", seen, err)
			}
		})
	}
}

func TestHoldRidesOutRefusals(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		time.AfterFunc(time.Second, func() { s.refusals.Store(8) })
		time.AfterFunc(time.Minute-time.Millisecond, func() { s.refusals.Store(2) })
		err := client.Hold(t.Context(), "route", "ada", 30*time.Second, s.workFor(time.Minute))
		if _, held := s.lease(); err != nil || held {
			t.Errorf("still held: %v; %v", held, err)
		}
	})
}

func TestHoldCancelledInAStallLeavesNoLease(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		s.cut.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := client.Hold(ctx, "route", "ada", time.Minute, s.workFor(0)); err == nil {
			t.Error("Hold succeeded")
		}
		s.resume()
		if _, err := client.Acquire(t.Context(), "route", "bob", time.Second); err != nil {
			t.Error(err)
		}
	})
}

func TestHoldWithSlowVerdicts(t *testing.T) {
	for lag, want := range map[int]error{700: nil, 1100: nil, 1300: nil, 1600: lease.ErrTooSlow, 5000: lease.ErrTooSlow} {
		simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
			s.lag = time.Duration(lag) * time.Millisecond
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if err := client.Hold(ctx, "route", "ada", 2*time.Second, s.workFor(time.Minute)); !errors.Is(err, want) {
				t.Errorf("with verdicts after %v: got %v, want %v", s.lag, err, want)
			}
		})
	}
}

func TestWaitersAreServedInOrderForThreeCommandsEach(t *testing.T) { serveWaiters(t, 0, 3) }

func TestWaitersBehindTheDeadSendOneCommandMore(t *testing.T) { serveWaiters(t, 20, 4) }

func serveWaiters(t *testing.T, dead int, commandsEach uint64) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		const callers = 200
		if _, err := client.Acquire(t.Context(), "route", "dead", 10*time.Minute); err != nil {
			t.Fatal(err)
		}
		for id := range dead {
			s.queueDeadWaiter(id)
		}
		var order []int
		var all sync.WaitGroup
		began, first := time.Now(), s.progress.Next.Index
		for caller := range callers {
			all.Go(func() {
				err := lease.NewClient(s, &s.table).Hold(t.Context(), "route", "ada", time.Minute, func(ctx context.Context, l lease.Lease) error {
					order = append(order, caller)
					return s.workFor(time.Millisecond)(ctx, l)
				})
				if err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		all.Wait()
		if commands := s.progress.Next.Index - first; len(order) != callers || !slices.IsSorted(order) || commands != commandsEach*callers {
			t.Errorf("%d commands served %v", commands, order)
		}
		if late := time.Since(began) - 10*time.Minute; late > 8*time.Second {
			t.Errorf("the dead cost %v", late)
		}
	})
}

func TestAClaimThatGivesUpLeavesTheLine(t *testing.T) {
	simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
		l, _ := client.Acquire(t.Context(), "route", "ada", time.Hour)
		_, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "bob", TTL: time.Hour, Patience: time.Minute})
		if held, ok := errors.AsType[*lease.HeldError](err); !ok || held.Lease != l {
			t.Errorf("got %v", err)
		}
		_ = client.Release(t.Context(), l)
		if _, err := client.Acquire(t.Context(), "route", "eve", time.Hour); err != nil {
			t.Error(err)
		}
	})
}

// countedLooks counts the calls of the functions that are given to Await.
type countedLooks struct {
	*simulated
	looks *atomic.Int64
}

func (c countedLooks) Await(ctx context.Context, ready func(replica.Progress) bool) error {
	return c.simulated.Await(ctx, func(p replica.Progress) bool { c.looks.Add(1); return ready(p) })
}

func TestWaitingOnManyNamesTakesOneLookForEachChange(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, holder *lease.Client) {
		const names = 500
		var looks, got atomic.Int64
		standby := lease.NewClient(countedLooks{s, &looks}, &s.table)
		for i := range names {
			_, _ = holder.Acquire(t.Context(), strconv.Itoa(i), "ada", time.Minute)
			go func() {
				_ = standby.Hold(t.Context(), strconv.Itoa(i), "bob", time.Minute, func(context.Context, lease.Lease) error { got.Add(1); return nil })
			}()
		}
		synctest.Wait()
		looks.Store(0)
		for range 100 {
			s.apply([]byte("another command"))
			synctest.Wait()
		}
		if looks.Load() != 100 {
			t.Errorf("%d looks at 100 changes", looks.Load())
		}
		if time.Sleep(time.Minute + time.Millisecond); got.Load() != names {
			t.Errorf("the standby got %d names", got.Load())
		}
	})
}

// An application's Restore may replace the whole Table.
func TestHoldSeesAReleaseThatCameInASnapshot(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
		_ = client.Hold(t.Context(), "route", "ada", time.Minute, func(ctx context.Context, _ lease.Lease) error {
			time.Sleep(time.Second)
			s.mu.Lock()
			s.table = lease.Table{}
			s.mu.Unlock()
			s.apply(nil)
			if synctest.Wait(); ctx.Err() == nil {
				t.Error("the work goes on")
			}
			return nil
		})
	})
}

func TestHoldReturnsNilOnlyIfItsReleaseIsGranted(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(*simulated)
		want error
	}{
		"no verdict":     {func(s *simulated) { s.cut.Store(true) }, lease.ErrEnded},
		"refusals":       {func(s *simulated) { s.refusals.Store(1000) }, lease.ErrEnded},
		"a slow verdict": {func(s *simulated) { s.lag = 10 * time.Second }, nil},
		"a few refusals": {func(s *simulated) { s.refusals.Store(6) }, nil},
	} {
		simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
			err := client.Hold(t.Context(), "route", "ada", time.Minute, func(context.Context, lease.Lease) error {
				c.end(s)
				return nil
			})
			if !errors.Is(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
