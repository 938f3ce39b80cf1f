package core

import (
	"context"
	"sync"

	"tidewater.example/tidewater/internal/base/wake"
)

// queue hands items to one goroutine, all that wait at a time. put never
// blocks, so whoever calls it must bound what it puts.
type queue[T any] struct {
	mu    sync.Mutex // guards items
	items []T
	ready wake.Signal
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: wake.New()} }

func (q *queue[T]) put(item T) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
	q.ready.Raise()
}

// take waits for items. It returns false once the context has ended.
func (q *queue[T]) take(ctx context.Context) ([]T, bool) {
	for ctx.Err() == nil {
		q.mu.Lock()
		items := q.items
		q.items = nil
		q.mu.Unlock()
		if len(items) > 0 {
			return items, true
		}
		select {
		case <-q.ready:
		case <-ctx.Done():
		}
	}
	return nil, false
}
