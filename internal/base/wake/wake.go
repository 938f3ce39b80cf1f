// Package wake has the two ways in which a sleeping goroutine is woken: by another,
// which does not wait for it, and by time.
package wake

import (
	"context"
	"time"
)

// After sleeps for d. If ctx ends first, it returns the cause.
func After(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Signal wakes the one goroutine that receives from it. It remembers one call.
type Signal chan struct{}

// New returns a Signal that has not been raised.
func New() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
