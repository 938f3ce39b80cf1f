package subscriptions

// A write to a reader costs the node far more than a small response does. So all readers that have caught up share a
// fixed number of writes a second. With few readers nobody waits. With many, each write brings several responses.

import (
	"context"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
)

const (
	// turnEvery keeps these writes to about a third of a processor. At the fullest node a reader then waits 50 ms.
	turnEvery = 100 * time.Microsecond
	// spareTurns let one block of a quiet stream go to all readers at once.
	spareTurns = 2 * subscribe.MaxSubscriptions
)

// turns is safe for concurrent use.
type turns struct {
	mu sync.Mutex // guards last
	// last is when the latest turn that was given out is due.
	last time.Time
}

// await follows a write, and returns when the reader may have another.
func (t *turns) await(ctx context.Context) error {
	wait := t.take(time.Now())
	if wait <= 0 {
		return nil
	}
	return wake.After(ctx, wait)
}

func (t *turns) take(now time.Time) (wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if earliest := now.Add(-spareTurns * turnEvery); t.last.Before(earliest) {
		t.last = earliest
	}
	t.last = t.last.Add(turnEvery)
	return t.last.Sub(now)
}
