package lease_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// simulated is a Replica that applies each command at once, by the bubble's clock,
// unless it is cut off.
type simulated struct {
	mu    sync.Mutex
	table lease.Table
	index uint64
	cut   atomic.Bool
}

func (s *simulated) Submit(ctx context.Context, data []byte) (replica.Result[error], error) {
	if s.cut.Load() {
		<-ctx.Done()
		return replica.Result[error]{}, tidewater.ErrUnknown
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index++
	return replica.Result[error]{Index: s.index, Time: time.Now(), Verdict: s.table.Apply(tidewater.Command{Index: s.index, Time: time.Now(), Data: data})}, nil
}

func (s *simulated) Await(context.Context, func(replica.Progress) bool) error {
	return errors.New("nobody else holds the lease")
}

func (s *simulated) lease() (lease.Lease, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Get("route", time.Now())
}

func TestHoldRenewsAndStopsItsWorkInTime(t *testing.T) {
	for name, lose := range map[string]func(*simulated, *lease.Client, lease.Lease){
		"cut off":           func(s *simulated, _ *lease.Client, _ lease.Lease) { s.cut.Store(true) },
		"released by force": func(_ *simulated, c *lease.Client, l lease.Lease) { _ = c.Release(t.Context(), l) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := new(simulated)
			client := lease.NewClient(s, &s.table)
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
	synctest.Test(t, func(t *testing.T) {
		s := new(simulated)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err := lease.NewClient(s, &s.table).Hold(ctx, "route", "ada", 3*time.Second, func(ctx context.Context, _ lease.Lease) error {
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
