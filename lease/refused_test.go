package lease_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// leaping leaps over the first command by a snapshot, and the cores refuse the next.
type leaping struct{ *simulated }

func (l leaping) SubmitKeyed(ctx context.Context, key string, data []byte) (replica.Result[error], error) {
	result, err := l.simulated.SubmitKeyed(ctx, key, data)
	if result.Index == 1 {
		l.refusals.Store(1)
		return replica.Result[error]{Index: 1}, tidewater.ErrUnknown
	}
	return result, err
}

func TestAClaimThatWasGrantedIsNotCalledRefused(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulated, _ *lease.Client) {
		_, err := lease.NewClient(leaping{s}, &s.table).Claim(t.Context(), lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, ID: "ada"})
		if _, held := s.lease(); !held || errors.Is(err, tidewater.ErrRefused) || !errors.Is(err, tidewater.ErrUnknown) {
			t.Errorf("the claim ended with %v, and the name is held: %v", err, held)
		}
	})
}

func TestAWithdrawalOutlastsRefusalsWhileItsClaimMayBeGranted(t *testing.T) {
	const ttl = time.Minute
	for name, ask := range map[string]func(context.Context, *lease.Client) error{
		"Claim": func(ctx context.Context, c *lease.Client) error {
			_, err := c.Claim(ctx, lease.Claim{Name: "route", Holder: "ada", TTL: ttl})
			return err
		},
		"Hold": func(ctx context.Context, c *lease.Client) error { return c.Hold(ctx, "route", "ada", ttl, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, s *simulated, client *lease.Client) {
				s.cut.Store(true)
				time.AfterFunc(time.Second, func() { s.refusals.Store(math.MaxInt64) })
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				if err := ask(ctx, client); !errors.Is(err, tidewater.ErrUnknown) {
					t.Fatalf("got %v", err)
				}
				time.Sleep(10 * ttl)
				s.resume()
				s.refusals.Store(0)
				time.Sleep(ttl / 4)
				if l, held := s.lease(); held {
					t.Errorf("a lease is left behind: %+v", l)
				}
			})
		})
	}
}
