package lease

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/replica"
)

// still is a replica whose table only the test changes, while nothing else runs.
type still struct {
	Replica
	mu       sync.Mutex
	progress replica.Progress
}

func (s *still) Await(ctx context.Context, ready func(replica.Progress) bool) error {
	s.mu.Lock()
	done := ready(s.progress)
	if s.mu.Unlock(); !done {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestARequestHasAReplicaLookAtFewOfThoseWhoWait(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const crowd = 300
		table, r := new(Table), &still{progress: replica.Progress{Time: time.Now(), LeaseTime: time.Now()}}
		apply := func(format string, args ...any) {
			r.progress.Next.Index++
			_ = table.Apply(tidewater.Command{ // Most are refused.
				Index: r.progress.Next.Index, Time: time.Now(), LeaseTime: time.Now(), Format: 7, Data: fmt.Appendf(nil, format, args...),
			})
		}
		const wait = `{"lease":"acquire","name":"a","holder":"h","id":"%d","ttl_ms":%d,"turn_ms":2000}`
		for id := range 2 * crowd {
			apply(wait, id, 60_000)
		}
		client := NewClient(r, table)
		held, _ := table.Current("a", r.progress)
		for id := crowd; id < 2*crowd; id++ {
			go func() { _ = client.awaitTurn(t.Context(), "a", fmt.Sprint(id)) }()
			go func() { _ = client.AwaitEnd(t.Context(), held) }()
		}
		synctest.Wait()
		var c cursor
		client.watcher.update(&c, r.progress)
		looks := 0
		for _, wa := range client.watcher.byEvent {
			when := wa.when
			wa.when = func(p replica.Progress) time.Time { looks++; return when(p) }
		}
		for id := 1; id < crowd; id++ {
			looks = 0
			apply(`{"lease":"leave","name":"a","id":"%d"}`, id)
			apply(wait, 0, 60_000+id) // The holder renews.
			if client.watcher.update(&c, r.progress); looks == 0 || looks > 4 {
				t.Fatalf("after waiter %d has left, %d watches are looked at", id, looks)
			}
		}
		if synctest.Wait(); client.watcher.callers != 2*crowd {
			t.Errorf("%d callers still wait", client.watcher.callers)
		}
	})
}
