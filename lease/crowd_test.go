package lease_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// lockstep is a replica that has every Await look at each command before it takes the next.
type lockstep struct {
	mu       sync.Mutex
	table    lease.Table
	progress replica.Progress
	awaits   map[chan struct{}]func(replica.Progress) bool
}

func (l *lockstep) SubmitKeyed(_ context.Context, _ string, data []byte) (replica.Result[error], error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	command := tidewater.Command{Index: l.progress.Next.Index + 1, Time: at(0), LeaseTime: at(0), Data: data, Format: 7}
	l.progress = replica.Progress{Next: command.Next(), Time: at(0), LeaseTime: at(0)}
	result := replica.Result[error]{Index: command.Index, Verdict: l.table.Apply(command)}
	for done, ready := range l.awaits {
		if ready(l.progress) {
			close(done)
			delete(l.awaits, done)
		}
	}
	return result, nil
}

func (l *lockstep) Await(ctx context.Context, ready func(replica.Progress) bool) error {
	done := make(chan struct{})
	l.mu.Lock()
	if ready(l.progress) {
		close(done)
	} else {
		l.awaits[done] = ready
	}
	l.mu.Unlock()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Each round is one more standby that joins the line of a held name and gives up. All that wait do so at one replica.
func BenchmarkAStandbyGivesUp(b *testing.B) {
	for _, size := range []struct{ gone, waiting int }{{10, 10}, {2500, 2500}, {25_000, 2500}, {25_000, 25_000}} {
		b.Run(fmt.Sprintf("%d gone, %d waiting", size.gone, size.waiting), func(b *testing.B) {
			r := &lockstep{awaits: map[chan struct{}]func(replica.Progress) bool{}}
			submit := func(data string) { _, _ = r.SubmitKeyed(b.Context(), "", []byte(data)) }
			giveUp := func(n int) {
				submit(wait(dated(0, n)))
				submit(fmt.Sprintf(`{"lease":"leave","name":"a","id":%q}`, dated(0, n)))
			}
			submit(`{"lease":"acquire","name":"a","holder":"ada","ttl_ms":3600000}`)
			for n := range size.gone {
				giveUp(n)
			}
			client := lease.NewClient(r, &r.table)
			var waiting sync.WaitGroup
			ctx, stop := context.WithCancel(b.Context())
			for range size.waiting {
				waiting.Go(func() {
					_, _ = client.Claim(ctx, lease.Claim{Name: "a", Holder: "standby", TTL: time.Hour, Patience: lease.Forever})
				})
			}
			time.Sleep(time.Duration(size.waiting) * 400 * time.Microsecond)
			for n := size.gone; b.Loop(); n++ {
				giveUp(n)
				submit(withdraw(dated(0, n)))
			}
			r.mu.Lock()
			clear(r.awaits)
			r.mu.Unlock()
			stop()
			waiting.Wait()
		})
	}
}

// Each round is one attempt, granted and withdrawn, at a table that has seen so many before.
func BenchmarkAnAttemptAfterMany(b *testing.B) {
	ids := map[string]func(n int) string{
		"version 4":          func(int) string { return fmt.Sprintf("%08x-0000-4000-8000-%012x", rand.Uint32(), rand.Int64N(1<<48)) },
		"version 7":          func(n int) string { return dated(n, n) },
		"version 7, delayed": func(n int) string { return dated(n-rand.IntN(lease.MaxEnded/2), n) },
	}
	for kind, id := range ids {
		for _, past := range []int{100, lease.MaxEnded, 10 * lease.MaxEnded} {
			b.Run(fmt.Sprint(kind, "/", past), func(b *testing.B) {
				table, n := new(lease.Table), 0
				for ; n < past; n++ {
					_ = apply7(table, n, withdraw(id(n)))
				}
				for ; b.Loop(); n++ {
					attempt := id(n)
					_ = apply7(table, n, wait(attempt))
					_ = apply7(table, n, withdraw(attempt))
				}
			})
		}
	}
}
