package lease_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/knownbug"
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
	simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
		if _, err := client.Acquire(t.Context(), "route", "first", 30*time.Second); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		var starved error
		if !retryUntil(ctx, client, "job", time.Minute, 2100*time.Millisecond) {
			starved = fmt.Errorf("no attempt got the name, which nobody else wants: %w", ctx.Err())
		}
		knownbug.Always(t, "Calls that end before their `wait` can keep a free name from each other", starved)
	})
}
