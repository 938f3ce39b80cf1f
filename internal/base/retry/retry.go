// Package retry spaces out the tries of something that keeps failing.
package retry

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"

	"tidewater.example/tidewater/internal/base/wake"
)

// Backoff gives pauses that double from the first to the longest. It is for one goroutine.
type Backoff struct{ pauses backoff.ExponentialBackOff }

// New returns a Backoff with exact pauses.
func New(first, longest time.Duration) *Backoff {
	return &Backoff{backoff.ExponentialBackOff{InitialInterval: first, MaxInterval: longest, Multiplier: 2}}
}

// NewJittered is New for callers that fail by the thousand at one moment.
// Each pause is up to a half shorter or longer, so that they do not return together.
func NewJittered(first, longest time.Duration) *Backoff {
	b := New(first, longest)
	b.pauses.RandomizationFactor = 0.5
	return b
}

// Next returns the pause before the next try.
func (b *Backoff) Next() time.Duration { return b.pauses.NextBackOff() }

// Wait sleeps for the next pause. If ctx ends first, it returns the cause.
func (b *Backoff) Wait(ctx context.Context) error { return wake.After(ctx, b.Next()) }

// Reset goes back to the first pause, after a success.
func (b *Backoff) Reset() { b.pauses.Reset() }
