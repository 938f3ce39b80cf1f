// Package task is for code that waits, and that a simulator must be able to run in an order of its own. Such code
// starts goroutines, waits, reads the clock and draws numbers only through a Scheduler. It never waits
// while it holds a mutex that another task would block on.
package task

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
)

// Scheduler runs tasks.
type Scheduler interface {
	rand.Source
	Now() time.Time
	Go(func())
	// Select receives from one of the channels, and returns its place from 0. A nil one is never ready.
	Select(a, b, c <-chan struct{}) int
	// Sleep is as wake.After.
	Sleep(context.Context, time.Duration) error
	// WithTimeout is as context.WithTimeoutCause.
	WithTimeout(_ context.Context, _ time.Duration, cause error) (context.Context, context.CancelFunc)
}

// System is Go's own scheduler and clock.
var System Scheduler = system{}

type system struct{}

func (system) Uint64() uint64 { return rand.Uint64() }
func (system) Now() time.Time { return time.Now() }
func (system) Go(job func())  { go job() }

func (system) Select(a, b, c <-chan struct{}) int {
	select {
	case <-a:
		return 0
	case <-b:
		return 1
	case <-c:
		return 2
	}
}

func (system) Sleep(ctx context.Context, d time.Duration) error { return wake.After(ctx, d) }

func (system) WithTimeout(ctx context.Context, d time.Duration, cause error) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, d, cause)
}

// Wait receives from a channel. If ctx ends first, it returns the cause.
func Wait(ctx context.Context, s Scheduler, ready <-chan struct{}) error {
	if s.Select(ready, ctx.Done(), nil) == 0 {
		return nil
	}
	return context.Cause(ctx)
}

// Start runs a job beside the caller, and returns what waits for its end.
func Start(s Scheduler, job func()) (wait func()) {
	done := make(chan struct{})
	s.Go(func() {
		job()
		close(done)
	})
	return func() { s.Select(done, nil, nil) }
}

// All runs jobs side by side, until all have returned.
func All(ctx context.Context, s Scheduler, jobs ...func(context.Context)) {
	var waits []func()
	for _, job := range jobs {
		waits = append(waits, Start(s, func() { job(ctx) }))
	}
	for _, wait := range waits {
		wait()
	}
}
