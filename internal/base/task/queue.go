package task

import (
	"context"
	"sync"

	"tidewater.example/tidewater/internal/base/wake"
)

// Queue hands items to one task, all that wait at a time.
type Queue[T any] struct {
	mu        sync.Mutex // guards items
	items     []T
	ready     wake.Signal
	scheduler Scheduler
}

// NewQueue returns an empty one.
func NewQueue[T any](s Scheduler) *Queue[T] { return &Queue[T]{scheduler: s, ready: wake.New()} }

// Put never blocks, so whoever calls it must bound what it puts.
func (q *Queue[T]) Put(item T) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
	q.ready.Raise()
}

// Take waits for items. It returns false once the context has ended.
func (q *Queue[T]) Take(ctx context.Context) ([]T, bool) {
	for ctx.Err() == nil {
		q.mu.Lock()
		items := q.items
		q.items = nil
		q.mu.Unlock()
		if len(items) > 0 {
			return items, true
		}
		q.scheduler.Select(q.ready, ctx.Done(), nil)
	}
	return nil, false
}
